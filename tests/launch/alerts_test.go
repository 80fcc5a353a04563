//go:build alerts

package launch_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/tests/launch/consortium"
)

// alert is a firing alert in Prometheus's API.
type alert struct {
	State               string
	Labels, Annotations map[string]string
}

// monitoredNetwork has a Prometheus server with the shipped configuration and rules, which scrapes only alder.
type monitoredNetwork struct {
	*network
	prometheusAddress string
}

func startPrometheus(c *network) monitoredNetwork {
	member := c.Members[alder]
	var nodeTargets, signerTargets []string
	for _, node := range member.Nodes {
		nodeTargets = append(nodeTargets, strconv.Quote(node.APIAddress))
		signerTargets = append(signerTargets, fmt.Sprintf(`"127.0.0.1:%d"`, node.SignerMetricsPort))
	}
	c.Must(os.CopyFS(c.GetPath(member.Name), os.DirFS("../../deploy/prometheus")))
	configuration := strings.NewReplacer(
		`"n1.alder.example:9002", "n2.alder.example:9002"`, strings.Join(nodeTargets, ", "),
		`"n1.alder.example:19000", "n2.alder.example:19000"`, strings.Join(signerTargets, ", "),
		`"g1.alder.example:5080", "g2.alder.example:5080"`, "", `"a1.alder.example:19100"`, "",
		`"n1.alder.example:9100", "n2.alder.example:9100", "g1.alder.example:9100", "g2.alder.example:9100"`, "",
	).Replace(c.ReadFile("alder/prometheus.yaml"))
	if strings.Contains(configuration, ".example") {
		c.Fatalf("configuration=%s, expected every target to be replaced", configuration)
	}
	c.WriteFile("alder/prometheus.yaml", configuration)

	address := fmt.Sprint("127.0.0.1:", c.ReservePort())
	server := exec.CommandContext(c.Context(), "prometheus", "--config.file=alder/prometheus.yaml",
		"--storage.tsdb.path=prometheus-data", "--web.listen-address="+address)
	server.Dir = c.Directory
	c.Must(server.Start())
	c.Cleanup(func() { _ = server.Wait() }) // The test's context has killed it.
	return monitoredNetwork{c, address}
}

// fetchAlerts returns one line for each firing alert, with its name and annotations. It fails while Prometheus starts.
func (c monitoredNetwork) fetchAlerts() (string, error) {
	response, err := http.Get("http://" + c.prometheusAddress + "/api/v1/alerts")
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var body struct{ Data struct{ Alerts []alert } }
	err = json.NewDecoder(response.Body).Decode(&body)
	var lines strings.Builder
	for _, found := range body.Data.Alerts {
		if found.State == "firing" {
			fmt.Fprintf(&lines, "%s: %s [%s]\n", found.Labels["alertname"], found.Annotations["summary"], found.Annotations["absent_members"])
		}
	}
	return lines.String(), err
}

// waitForSignals waits until each pattern has matched a line of the alerts or of `doctor`, and logs each delay.
func (c monitoredNetwork) waitForSignals(patterns ...string) {
	c.Helper()
	startTime := time.Now()
	var signals string
	defer func() {
		if len(patterns) > 0 {
			c.Logf("unmatched patterns=%q in:\n%s", patterns, signals)
		}
	}()
	c.WaitUntil("the alerts and doctor match", func() bool {
		findings, _ := c.Try("doctor alder/nodes/0 --token-file alder/api.token") // It exits 1 for some expected findings.
		alerts, _ := c.fetchAlerts()
		signals = alerts + findings
		patterns = slices.DeleteFunc(patterns, func(pattern string) bool {
			isMatched := regexp.MustCompile("(?m)" + pattern).MatchString(signals)
			if isMatched {
				c.Logf("after %.1f s: %s", time.Since(startTime).Seconds(), pattern)
			}
			return isMatched
		})
		return len(patterns) == 0
	})
}

func (c monitoredNetwork) waitUntilNoAlertFires() {
	c.Helper()
	var alerts string
	defer func() { c.Logf("firing alerts=%q", alerts) }()
	c.WaitUntil("no alert fires", func() bool {
		var err error
		alerts, err = c.fetchAlerts()
		return err == nil && alerts == ""
	})
}

func TestAlertsNameStoppedSigners(t *testing.T) {
	c := startPrometheus(launchNetwork(t, consortium.Options{}))
	const renewal = "credential renew alder/nodes --network-dir network --member-key alder/member.key"
	ownNodes, birchNode, cedarNode := c.Members[alder].Nodes, c.Members[birch].Nodes[0], c.Members[cedar].Nodes[0]
	c.Run(renewal + " --valid-for 240h")
	for _, node := range ownNodes {
		c.waitForSignals("CredentialExpiring: .*"+node.APIAddress,
			fmt.Sprint("CredentialExpiring: .*:", node.SignerMetricsPort), `^warning +node credential +expires soon`)
	}
	c.Run(renewal)
	c.waitUntilNoAlertFires()

	ownNodes[0].KillSigner()
	c.waitForSignals(`GroupsNotVoting: 1 .* alder`, `SignerDown`, `^failure +votes +91.7%.* of "alder"$`,
		`^failure +key group +group 0 is not voting`, `^failure +signer +`)
	ownNodes[0].StartSigner()
	c.waitUntilNoAlertFires()

	birchNode.KillSigner()
	c.waitForSignals(`GroupsNotVoting: 1 .* birch`, `MarginLow: Only 75%.*\[birch\]`, `^warning +votes +75.0%.* only 8.3 points.* of "birch"$`)
	cedarNode.KillSigner()
	c.waitForSignals(`FinalityLate`, `FinalityStalled.*\[birch, cedar\]`, `^failure +finality +stalled`, `^failure +votes +50.0%.* of "birch", "cedar"$`)
	for _, node := range ownNodes {
		c.WaitUntil(node.ClientName+" logs the stall with a name", func() bool {
			return regexp.MustCompile(`finality has stalled.*cedar`).MatchString(c.ReadFile(node.Path + "/node.log"))
		})
	}
	birchNode.StartSigner()
	cedarNode.StartSigner()
	c.waitUntilNoAlertFires()

	// A signer that runs, but has only one of the two clients that it requires.
	ownNodes[1].Kill()
	ownNodes[2].Kill()
	c.waitForSignals(`SignerNotVoting: .* group 0 `, `GroupsNotVoting: 3 .* alder`, `^failure +signer +it is not voting`)
}
