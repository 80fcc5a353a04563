package deployment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/nodeconfig"
)

// Host is one machine of a deployment.
type Host struct {
	// Name is the DNS name or IP address at which the other hosts reach it.
	Name string `yaml:"host"`
	// Site is optional. A signer prefers nodes of its own site.
	Site      string `yaml:"site"`
	NodeCount int    `yaml:"nodes"`
}

// ReadHosts reads a host list: a YAML sequence of {host, site, nodes}.
func ReadHosts(path string) ([]Host, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	hosts, err := parseHosts(content)
	if err != nil {
		return nil, fmt.Errorf("host list %s: %w", path, err)
	}
	return hosts, nil
}

func parseHosts(content []byte) (hosts []Host, err error) {
	const example = `lines such as "- {host: 192.0.2.1, site: east, nodes: 3}"`
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	decodeErr := decoder.Decode(&hosts)
	if decodeErr != nil && !errors.Is(decodeErr, io.EOF) {
		return nil, fmt.Errorf("expected %s: %w", example, decodeErr)
	}
	if len(hosts) == 0 {
		return nil, fmt.Errorf("host count=0, expected %s", example)
	}
	nextDocumentErr := decoder.Decode(new([]Host))
	if !errors.Is(nextDocumentErr, io.EOF) {
		return nil, errors.New("the file has a second YAML document, expected one list")
	}
	isListed, siteSpellings := map[string]bool{}, map[string]string{}
	for index, host := range hosts {
		err := nodeconfig.CheckHost(host.Name)
		if host.NodeCount < 1 {
			err = fmt.Errorf("nodes=%d, expected at least 1", host.NodeCount)
		} else if isListed[strings.ToLower(host.Name)] {
			err = fmt.Errorf("host=%s is listed twice", host.Name)
		} else if earlier, exists := siteSpellings[strings.ToLower(host.Site)]; exists && earlier != host.Site {
			err = fmt.Errorf("site=%q differs from the earlier site=%q only in letter case, expected one spelling", host.Site, earlier)
		}
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", index+1, err)
		}
		isListed[strings.ToLower(host.Name)] = true
		siteSpellings[strings.ToLower(host.Site)] = host.Site
	}
	return hosts, nil
}

// placeNodes numbers the nodes host by host, so that an index range is a set of whole hosts.
func placeNodes(hosts []Host, basePort int) (placements []devnet.Placement, err error) {
	for _, host := range hosts {
		if basePort < 1 || basePort > 65535 || host.NodeCount > (65536-basePort)/nodeconfig.PortsPerNode {
			return nil, fmt.Errorf("base-port=%d with nodes=%d on %s, expected %d ports for each node within 1..65535",
				basePort, host.NodeCount, host.Name, nodeconfig.PortsPerNode)
		}
		for position := range host.NodeCount {
			placements = append(placements, devnet.Placement{Host: host.Name, Site: host.Site, FirstPort: basePort + position*nodeconfig.PortsPerNode})
		}
	}
	return placements, nil
}
