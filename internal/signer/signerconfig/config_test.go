package signerconfig

import (
	"strings"
	"testing"
)

var validYAML = `network-dir: ../network
datadir: data
group-id: 0
keystore: group.json
password-file: group.password
signer-key: signer.key
credential: signer.credential
nodes:
  - {client: heron, address: "127.0.0.1:9001", public-key: "0x` + strings.Repeat("aa", 32) + `"}
  - {client: coot, address: "[::1]:9002", public-key: 0x` + strings.Repeat("bb", 32) + `}
`

func checkContent(content []byte) (*File, error) {
	file, err := parseFile(content)
	if err != nil {
		return nil, err
	}
	return file, file.Validate()
}

func TestFileValidation(t *testing.T) {
	if file, err := checkContent([]byte(validYAML)); err != nil || file.RequiredClients != 2 || file.Nodes[1].PublicKey[31] != 0xbb {
		t.Fatalf("file=%+v err=%v, expected required-clients 2 by default and both keys", file, err)
	}
	for _, test := range []struct{ old, new, expectedText string }{
		{"datadir", "data-dir", "line 2: field data-dir not found"},
		{"nodes:", "format-version: 3\nnodes:", "format-version=3"},
		{"group-id: 0", "", "group-id is required"},
		{"group-id: 0", "group-id: 32768", "group-id=32768"},
		{"keystore: group.json", "", "keystore is required"},
		{"client: coot", "client: heron", "required-clients=2"},
		{"nodes:", "required-clients: 0\nnodes:", "required-clients=0"},
		{"client: coot", "client: coot/0.1.0", "nodes[1]: client"},
		{":9001", "", "nodes[0]: address"},
		{":9001", ":65536", "nodes[0]: address"},
		{strings.Repeat("bb", 32), strings.Repeat("aa", 32), "repeats nodes[0]"},
		{", public-key: 0x" + strings.Repeat("bb", 32), "", "nodes[1]: public-key is required"},
	} {
		if _, err := checkContent([]byte(strings.Replace(validYAML, test.old, test.new, 1))); err == nil || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("err=%v, expected it to contain %q", err, test.expectedText)
		}
	}
}

func FuzzParseFile(f *testing.F) {
	f.Add([]byte(validYAML))
	f.Fuzz(func(t *testing.T, content []byte) {
		if file, err := checkContent(content); err == nil && (file.RequiredClients < 1 || len(file.Nodes) < file.RequiredClients) {
			t.Fatalf("accepted %+v", file)
		}
	})
}

func TestRealNetworkAcceptsOnlyOwnNodes(t *testing.T) {
	current := "format-version: 2\nmember: 0\n" + strings.ReplaceAll(validYAML, "{client", "{member: 0, client")
	for content, expectedText := range map[string]string{
		current:   "",
		validYAML: "format-version=1",
		strings.Replace(current, "member: 0\n", "", 1):                    "member is required",
		strings.Replace(current, "{member: 0, ", "{", 1):                  "nodes[0]: member is required",
		strings.Replace(current, "0, client: coot", "4, client: coot", 1): "nodes[1]: member=4",
	} {
		file, err := checkContent([]byte(content))
		if err != nil || file.CheckTrust(true) != nil {
			t.Fatalf("err=%v, expected a development network to accept %q", err, content)
		}
		err = file.CheckTrust(false)
		if (err == nil) != (expectedText == "") ||
			err != nil && (!strings.Contains(err.Error(), expectedText) || !strings.Contains(err.Error(), "puddlewick member configure")) {
			t.Errorf("err=%v, expected %q and the command that rewrites the file", err, expectedText)
		}
	}
}

func TestRealNetworkRefusesOneRequiredClientOfSeveral(t *testing.T) {
	content := "format-version: 2\nmember: 0\nrequired-clients: 1\n" + strings.ReplaceAll(validYAML, "{client", "{member: 0, client")
	for secondClient, isValid := range map[string]bool{"heron": true, "coot": false} {
		file, err := checkContent([]byte(strings.Replace(content, "coot", secondClient, 1)))
		if err != nil {
			t.Fatal(err)
		}
		if err := file.CheckTrust(false); (err == nil) != isValid {
			t.Errorf("SIGNER-AGREE-1: err=%v for heron and %s, expected valid=%t", err, secondClient, isValid)
		}
	}
}
