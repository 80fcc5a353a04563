package consortium

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Member is a bank. Name is also its directory.
type Member struct {
	consortium *Consortium
	Index      int
	Name       string
	// AccountKeysPath is the directory for --key, and CAPath has the certificates of all Nodes.
	ContributionPath, KeyPath, AccountKeysPath, TokenPath, CAPath string
	Nodes                                                         []*Node
}

// Node is a node with its signer.
type Node struct {
	consortium        *Consortium
	ClientName        string
	Path              string
	APIAddress        string
	SignerMetricsPort int
	// Client is set by SetUpAPI, Kill by Start, and KillSigner by StartSigner.
	Client           *sdk.Client
	Kill, KillSigner func()
}

// InitMember generates the keys of the next member. After the launch, it is not admitted yet.
func (c *Consortium) InitMember(nodeCount int) *Member {
	name := memberNames[len(c.Members)]
	member := &Member{
		consortium: c, Index: len(c.Members), Name: name, ContributionPath: name + "/contribution.json", KeyPath: name + "/member.key",
		AccountKeysPath: name + "/accounts", TokenPath: name + "/api.token", CAPath: name + "/api-ca.pem",
	}
	line := fmt.Sprintf("member init --dir %s --name %[1]s --validators %d --initial-balance %d", name, validatorsPerMember/nodeCount, InitialBalance)
	if min(nodeCount, len(c.Clients)) < genesis.ExpectedClientCount {
		line += " --allow-fewer-clients"
	}
	for index := range nodeCount {
		peerPort := c.ReservePort()
		node := &Node{
			consortium: c, ClientName: c.Clients[(member.Index+index)%len(c.Clients)], Path: fmt.Sprintf("%s/nodes/%d", name, index),
			APIAddress: fmt.Sprintf("127.0.0.1:%d", peerPort+2), SignerMetricsPort: c.ReservePort(),
		}
		line += fmt.Sprintf(" %s@127.0.0.1:%d", node.ClientName, peerPort)
		member.Nodes = append(member.Nodes, node)
	}
	c.Run(line)
	c.Members = append(c.Members, member)
	return member
}

// Configure runs `member configure` with flags, and moves the signers' metrics to reserved ports.
func (m *Member) Configure(flags string) {
	m.consortium.Run(m.getConfigureLine(flags))
	m.setSignerMetricsPorts()
}

// ConfigureDuringPossibleStall is Configure, and also accepts the exit status of a registry without a current proof.
func (m *Member) ConfigureDuringPossibleStall(flags string) {
	const exitNotCurrent = 6
	output, err := m.consortium.Try(m.getConfigureLine(flags))
	if exit, isExit := errors.AsType[*exec.ExitError](err); err != nil && (!isExit || exit.ExitCode() != exitNotCurrent) {
		m.consortium.Fatalf("member configure: error=%v, expected exit status 0 or %d\n%s", err, exitNotCurrent, output)
	}
	m.setSignerMetricsPorts()
}

func (m *Member) getConfigureLine(flags string) string {
	return "member configure --dir " + m.Name + " " + flags
}

func (m *Member) setSignerMetricsPorts() {
	c := m.consortium
	for _, node := range m.Nodes {
		path := node.Path + "/" + nodeconfig.SignerFileName
		content, err := os.ReadFile(c.GetPath(path))
		if errors.Is(err, fs.ErrNotExist) { // Its group is not registered yet.
			continue
		}
		c.Must(err)
		content, err = nodeconfig.SetKeys(content, map[string]any{"metrics-port": node.SignerMetricsPort})
		c.Must(err)
		c.WriteFile(path, string(content))
	}
}

// SetUpAPI switches TLS on for each node, and writes TokenPath and CAPath.
func (m *Member) SetUpAPI() {
	c := m.consortium
	c.Run(fmt.Sprintf("credential setup-api %s --member-key %s --member %d --token-output %s", m.Nodes[0].Path, m.KeyPath, m.Index, m.TokenPath))
	var certificates strings.Builder
	for _, node := range m.Nodes {
		c.Run("credential setup-api " + node.Path)
		certificates.WriteString(c.ReadFile(node.Path + "/" + nodeconfig.CertificateFileName))
	}
	c.WriteFile(m.CAPath, certificates.String())
	m.OpenClients()
}

// OpenClients sets each node's Client, with the token that TokenPath has now.
func (m *Member) OpenClients() {
	c := m.consortium
	options, err := sdk.ReadOptions(c.GetPath(m.TokenPath), c.GetPath(m.CAPath))
	c.Must(err)
	for _, node := range m.Nodes {
		node.Client, err = sdk.NewClient(node.GetURL(), options)
		c.Must(err)
	}
}

// GetOnlineFlags returns the manual's $ONLINE for the given nodes, or else for all of the member's.
func (m *Member) GetOnlineFlags(nodes ...*Node) string {
	if len(nodes) == 0 {
		nodes = m.Nodes
	}
	flags := fmt.Sprintf("--network-dir %s --ca-file %s --token-file %s", NetworkPath, m.CAPath, m.TokenPath)
	for _, node := range nodes {
		flags += " --node " + node.GetURL()
	}
	return flags
}

// GetURL returns the URL of the node's API.
func (n *Node) GetURL() string { return "https://" + n.APIAddress }

// Start runs the node, which logs to node.log in its directory.
func (n *Node) Start(flags ...string) {
	n.Kill = n.consortium.Start(n.Path+"/node", fmt.Sprintf("%s --config-file %s/node.yaml %s", n.ClientName, n.Path, strings.Join(flags, " ")))
}

// StartSigner runs the signer, which logs to signer.log in its directory.
func (n *Node) StartSigner() {
	n.KillSigner = n.consortium.Start(n.Path+"/signer", fmt.Sprintf("puddlewick-signer --config-file %s/signer.yaml", n.Path))
}

// WaitForState waits until isReached accepts the node's finalized state.
func (n *Node) WaitForState(description string, isReached func(*types.StateCore) bool) {
	c := n.consortium
	c.Helper()
	c.WaitUntil(description+" on "+n.Path, func() bool {
		manifest, err := n.Client.GetManifest(c.Ctx, sdk.Finalized)
		return err == nil && isReached(&manifest.Core)
	})
}

// WaitUntilReady waits until the node's health is 200.
func (n *Node) WaitUntilReady() {
	c := n.consortium
	c.Helper()
	c.WaitUntil(n.Path+" is ready", func() bool {
		state, err := n.Client.GetHealth(c.Ctx)
		return err == nil && state == sdk.NodeReady
	})
}
