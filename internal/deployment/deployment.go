// Package deployment spreads a development network over several hosts. Each host gets a devnet
// directory of its own, which package devnet runs there.
package deployment

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"time"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/nodeconfig"
)

const certificateLifetime = 10 * 365 * 24 * time.Hour

// GetHostPath returns the directory to copy to host.
func GetHostPath(directory *devnetdir.Directory, host string) string {
	return filepath.Join(directory.Path, "hosts", host)
}

// Create writes a deployment into path, which must be empty or absent. path itself is a devnet
// directory without local nodes, through which tools reach the running network. The node count and
// the placements of options come from hosts.
func Create(ctx context.Context, path string, hosts []Host, basePort int, options devnet.Options) (*devnetdir.Directory, error) {
	var err error
	options.Placements, err = placeNodes(hosts, basePort)
	if err != nil {
		return nil, err
	}
	options.NodeCount = len(options.Placements)
	network, err := devnet.Create(ctx, path, options, devnet.RunOptions{})
	if err != nil {
		return nil, err
	}
	directory := network.GetDirectory()

	access, certificates := apiAccess{}, make([]credential.Certificate, len(hosts))
	for member := range directory.MemberCount {
		// Nodes and signers take their serials from the low end.
		access.tokens = append(access.tokens, devnet.NewIssuer(directory, member).IssueToken(math.MaxUint32))
	}
	for index, host := range hosts {
		certificates[index], err = credential.NewCertificate(host.Name, time.Now().Add(certificateLifetime))
		if err != nil {
			return nil, err
		}
		access.certificatesPEM = append(access.certificatesPEM, certificates[index].CertificatePEM...)
	}
	for index, host := range hosts {
		if err := writeHost(directory, host.Name, certificates[index], access); err != nil {
			return nil, err
		}
	}
	return directory, errors.Join(access.writeFiles(directory), os.Remove(filepath.Dir(directory.GetNodePath(0))))
}

// apiAccess is what a tool needs to call any node: each member's token and each host's certificate.
type apiAccess struct {
	tokens          []string
	certificatesPEM []byte
}

func (a apiAccess) writeFiles(directory *devnetdir.Directory) error {
	if err := os.MkdirAll(filepath.Dir(directory.GetTokenPath(0)), 0o700); err != nil {
		return err
	}
	for member, token := range a.tokens {
		if err := os.WriteFile(directory.GetTokenPath(uint64(member)), []byte(token+"\n"), 0o600); err != nil {
			return err
		}
	}
	return os.WriteFile(directory.GetAuthorityPath(), a.certificatesPEM, 0o644)
}

// writeHost moves a host's node directories into a devnet directory of its own.
func writeHost(directory *devnetdir.Directory, host string, certificate credential.Certificate, access apiAccess) error {
	hostDirectory := directory.Clone()
	hostDirectory.Path, hostDirectory.Host = GetHostPath(directory, host), host
	if err := os.MkdirAll(filepath.Dir(hostDirectory.GetNodePath(0)), 0o700); err != nil {
		return err
	}
	for _, node := range hostDirectory.Nodes {
		if !hostDirectory.IsLocal(node) {
			continue
		}
		nodePath := hostDirectory.GetNodePath(node.Index)
		err := errors.Join(
			os.Rename(directory.GetNodePath(node.Index), nodePath),
			os.WriteFile(filepath.Join(nodePath, nodeconfig.CertificateFileName), certificate.CertificatePEM, 0o644),
			os.WriteFile(filepath.Join(nodePath, nodeconfig.CertificateKeyFileName), certificate.KeyPEM, 0o600),
		)
		if err != nil {
			return err
		}
	}
	return errors.Join(directory.Network.CopyTo(hostDirectory.GetNetworkPath()), access.writeFiles(hostDirectory), devnet.WriteManifest(hostDirectory))
}
