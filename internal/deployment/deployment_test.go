package deployment

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/sdk"
)

const sampleHosts = "- {host: a.example, site: east, nodes: 2}\n- {host: '2001:db8::1', nodes: 1}\n"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestHostDirectoryIsSelfContained(t *testing.T) {
	hosts, err := parseHosts([]byte(sampleHosts))
	requireNoError(t, err)
	options := devnet.NewOptions()
	options.ValidatorCount, options.AccountCount, options.MemberCount = 3, 2, 2
	directory, err := Create(t.Context(), t.TempDir(), hosts, 9000, options)
	requireNoError(t, err)
	access, err := sdk.ReadOptions(directory.GetTokenPath(1), directory.GetAuthorityPath())
	requireNoError(t, err)
	token, err := hex.DecodeString(access.Token)
	requireNoError(t, err)
	credentials, err := credential.ReadFile(directory.GetTokenPath(1))
	requireNoError(t, err)
	if signed := credentials[0]; !devnet.NewIssuer(directory, 1).HasSigned(signed) || signed.Credential.Subject != sha256.Sum256(token[len(token)-32:]) {
		t.Errorf("API-AUTH-1: credential=%+v, expected member 1's signature of the secret's hash", signed.Credential)
	}

	for index, expected := range []struct{ url, listenAddress string }{{"https://a.example:9002", "0.0.0.0"},
		{"https://a.example:9005", "0.0.0.0"}, {"https://[2001:db8::1]:9002", "::"}} {
		node, movedPath := directory.Nodes[index], filepath.Join(t.TempDir(), "moved")
		requireNoError(t, os.CopyFS(movedPath, os.DirFS(GetHostPath(directory, node.Host))))
		moved, err := devnetdir.Open(movedPath)
		requireNoError(t, err)
		config, err := nodeconfig.ReadNode(moved.GetNodePath(index))
		requireNoError(t, err)
		if node.APIURL != expected.url || config.HTTPAddress != expected.listenAddress ||
			config.AdvertiseAddress != node.Host || config.NetworkDirectory != moved.GetNetworkPath() {
			t.Errorf("node=%+v with configuration=%+v, expected %+v and the moved network directory", node, config, expected)
		}
		pair, err := tls.LoadX509KeyPair(config.TLSCertificate, config.TLSKey)
		requireNoError(t, err)
		_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: access.RootCAs, DNSName: node.Host})
		requireNoError(t, err)
	}
}

func TestHostListErrorsNameTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                  "host count=0",
		"a.example,east,3":                  "expected lines such as",
		"- {host: a, node: 3}":              "field node not found",
		"- {host: a}":                       "entry 1: nodes=0",
		"- {host: ../a, nodes: 1}":          `host="../a"`,
		sampleHosts + "---\n" + sampleHosts: "second YAML document",
		sampleHosts + "- {host: A.example, nodes: 1}":     "entry 3: host=A.example is listed twice",
		sampleHosts + "- {host: b, site: East, nodes: 1}": `entry 3: site="East" differs`,
	} {
		if _, err := parseHosts([]byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content=%q: error=%v, expected %q", content, err, expected)
		}
	}
	if _, err := placeNodes([]Host{{Name: "a", NodeCount: 2}}, 65531); err == nil {
		t.Error("placeNodes accepted port 65536, expected an error")
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add([]byte(sampleHosts))
	f.Fuzz(func(t *testing.T, content []byte) {
		hosts, _ := parseHosts(content)
		for _, host := range hosts {
			if host.NodeCount < 1 || !filepath.IsLocal(host.Name) || filepath.Base(host.Name) != host.Name {
				t.Errorf("host=%+v, expected nodes and a name that is one path element", host)
			}
		}
	})
}
