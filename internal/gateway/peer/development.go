package peer

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

// IssueIdentity returns a new key with a credential by issuer, for a development network, whose member keys are at hand.
func IssueIdentity(issuer credential.Issuer) Identity {
	_, key, _ := ed25519.GenerateKey(nil) // crypto/rand never fails.
	credentials := []types.SignedCredential{issuer.Issue(types.RoleGateway, keys.GetPublicKey(key), 0)}
	return Identity{issuer.Member, key, func() ([]types.SignedCredential, error) { return credentials, nil }}
}

// AnnounceGateway writes PORT.csv in directoryPath, with a row for each of members. The caller removes that file at its exit.
func AnnounceGateway(directoryPath string, address net.Addr, members []uint64) (filePath string, err error) {
	content := []byte("member,url\n")
	for _, member := range members {
		content = fmt.Appendf(content, "%d,https://%s\n", member, address)
	}
	_, port, err := net.SplitHostPort(address.String())
	if err == nil {
		err = os.MkdirAll(directoryPath, 0o755)
	}
	if err != nil {
		return "", err
	}
	filePath = filepath.Join(directoryPath, port+".csv")
	return filePath, durable.UpdateFile(filePath, content, 0o644)
}
