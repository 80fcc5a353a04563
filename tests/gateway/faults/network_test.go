//go:build gatewayfaults && linux

// Package faults_test checks instant payments on a network with TLS and real credentials (docs/promises.md).
package faults_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/launch/consortium"
)

const (
	// memberCount members have the account with their index, a node of each client, three signers and two gateways.
	memberCount  = 3
	gatewayCount = 2
	relayHost    = "127.0.0.2"
	testTimeout  = 15 * time.Minute
)

// process is a node, a signer or a gateway. Only processes with the same partition reach each other.
type process struct {
	name, line                string
	command                   *exec.Cmd
	partition, heldWriteCount atomic.Int64
}

type gateway struct {
	process
	url, peerURL, outboxPath, policyPath string
}

type network struct {
	*consortium.Consortium
	nodes, signers [memberCount][3]process
	gateways       [memberCount][gatewayCount]gateway
	testProcess    process
	banks          [memberCount]*bank
	recorder       recorder
}

// startNetwork passes flags to every gateway. All connections between its processes go through relays.
func startNetwork(t *testing.T, flags string) *network {
	n := &network{Consortium: consortium.Launch(t, consortium.Options{NodeCounts: slices.Repeat([]int{3}, memberCount), SlotDuration: time.Second})}
	var cancel context.CancelFunc
	n.Ctx, cancel = context.WithTimeout(context.Background(), testTimeout)
	n.testProcess.name = "test"
	n.WriteFile("test.pid", fmt.Sprint(os.Getpid()))
	t.Cleanup(func() {
		cancel()
		for _, p := range n.listProcesses() {
			p.killProcess()
		}
	})
	n.Must(os.Mkdir(n.GetPath("network/gateways"), 0o755))
	n.WriteFile("mapping.csv", fmt.Sprintf("identifier,account\n%s,0\n%s,1\n%s,2\n", bics[0], bics[1], bics[2]))
	for _, member := range n.Members {
		n.configureGateways(member, flags+n.moveNodesBehindRelays(member))
	}
	for _, p := range n.listProcesses() {
		n.startProcess(p)
	}
	n.waitUntilHealthy()
	return n
}

// moveNodesBehindRelays stops the member's processes, and returns the --node flags for its gateways.
func (n *network) moveNodesBehindRelays(member *consortium.Member) (flags string) {
	bootNodes := regexp.MustCompile(`0x[0-9a-f]+@127.0.0.1:\d+`).FindAllString(n.ReadFile("network/network.yaml"), -1)
	relayedBootNodes := strings.ReplaceAll(strings.Join(bootNodes, ","), "127.0.0.1", relayHost)
	for index, node := range member.Nodes {
		node.Kill()
		node.KillSigner()
		p, signer, signerPath := &n.nodes[member.Index][index], &n.signers[member.Index][index], node.Path+"/"+nodeconfig.SignerFileName
		p.name, p.line = node.Path+"/node",
			fmt.Sprintf("%s --config-file %s/node.yaml --advertise-address %s --boot-nodes %s", node.ClientName, node.Path, relayHost, relayedBootNodes)
		signer.name, signer.line = node.Path+"/signer", "puddlewick-signer --config-file "+signerPath
		n.WriteFile(signerPath, regexp.MustCompile(`127\.0\.0\.1(:\d+)`).ReplaceAllString(n.ReadFile(signerPath), relayHost+"$1"))
		config, err := nodeconfig.ReadNode(n.GetPath(node.Path))
		n.Must(err)
		for _, port := range []int{config.PeerPort, config.DirectPort} {
			n.startRelay(fmt.Sprint(relayHost, ":", port), p, fmt.Sprint("127.0.0.1:", port))
		}
		flags += " --node https://" + n.startRelay("127.0.0.1:0", p, node.APIAddress)
	}
	return flags
}

// configureGateways follows docs/bank/peers.md.
func (n *network) configureGateways(member *consortium.Member, flags string) {
	options, err := sdk.ReadOptions("", n.GetPath(member.CAPath))
	n.Must(err)
	b := newBank(n, member.Index, &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: options.RootCAs}, ForceAttemptHTTP2: true}})
	n.banks[member.Index], b.token, b.readToken = b, rand.Text()+rand.Text(), rand.Text()+rand.Text()
	n.Must(os.WriteFile(n.GetPath(member.Name+"/caller.tokens"), []byte(b.token+"\n"+b.readToken+" read\n"), 0o600))
	directory := "member,url\n"
	for index := range gatewayCount {
		g, port := &n.gateways[member.Index][index], n.ReservePort()
		g.name = fmt.Sprintf("%s/gateway-%d", member.Name, index)
		g.url, g.outboxPath, g.policyPath = fmt.Sprint("https://127.0.0.1:", port), g.name+".outbox", g.name+"-policy.yaml"
		publicKey := strings.TrimSpace(n.Run("keys generate " + g.name + ".key"))
		n.Run(fmt.Sprintf("credential issue gateway --public-key %s --network-dir network --member-key %s --output %s.credential", publicKey, member.KeyPath, g.name))
		n.writePolicy(g, openPolicy)
		g.peerURL = "https://" + n.startRelay("127.0.0.1:0", &g.process, fmt.Sprint("127.0.0.1:", port+1))
		directory += fmt.Sprintf("%d,%s\n", member.Index, g.peerURL)
		g.line = fmt.Sprintf("puddlewick gateway --member %d --network-dir network --own-nodes 3 --mapping mapping.csv --listen 127.0.0.1:%d "+
			"--peer-listen 127.0.0.1:%d", member.Index, port, port+1) +
			fmt.Sprintf(" --token-file %s --ca-file %s --key %s --outbox %s --policy %s",
				member.TokenPath, member.CAPath, member.AccountKeysPath, g.outboxPath, g.policyPath) +
			fmt.Sprintf(" --caller-token-file %s/caller.tokens --peer-key %[2]s.key --peer-credential %[2]s.credential", member.Name, g.name) +
			fmt.Sprintf(" --tls-cert %[1]s/%[2]s --tls-key %[1]s/%[3]s %[4]s",
				member.Nodes[0].Path, nodeconfig.CertificateFileName, nodeconfig.CertificateKeyFileName, flags)
	}
	n.WriteFile("network/gateways/"+member.Name+".csv", directory)
}

const openPolicy = "blocked_senders: []\n"

func (n *network) writePolicy(g *gateway, content string) {
	n.WriteFile(g.policyPath+".next", content)
	n.Must(os.Rename(n.GetPath(g.policyPath+".next"), n.GetPath(g.policyPath)))
}

func (n *network) listProcesses() (processes []*process) {
	for member := range memberCount {
		processes = append(processes, n.listMemberProcesses(member)...)
	}
	return processes
}

func (n *network) listMemberProcesses(member int) (processes []*process) {
	for index := range n.nodes[member] {
		processes = append(processes, &n.nodes[member][index], &n.signers[member][index])
	}
	for index := range gatewayCount {
		processes = append(processes, &n.gateways[member][index].process)
	}
	return processes
}

// listBlockingSigners returns signers with over a third of the stake, without which finality stalls.
func (n *network) listBlockingSigners() []*process {
	return []*process{&n.signers[0][0], &n.signers[1][1], &n.signers[2][0], &n.signers[2][2]}
}

func (n *network) startProcess(p *process) {
	logFile, err := os.OpenFile(n.GetPath(p.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	n.Must(err)
	defer logFile.Close()
	p.command = n.NewCommand(p.line)
	p.command.Stdout, p.command.Stderr = logFile, logFile
	n.Must(p.command.Start())
	n.WriteFile(p.name+".pid", fmt.Sprint(p.command.Process.Pid))
}

// killProcess reports whether p was still running.
func (p *process) killProcess() bool {
	if p.command == nil {
		return false
	}
	_ = p.command.Process.Kill() // The exit status tells whether it had exited.
	_ = p.command.Wait()
	return !p.command.ProcessState.Exited()
}

func (n *network) waitUntilHealthy() {
	for member, b := range n.banks {
		for _, node := range n.Members[member].Nodes {
			node.WaitUntilReady()
		}
		for index := range gatewayCount {
			n.WaitUntil(n.gateways[member][index].name+" is healthy", func() bool {
				answer := b.sendRequest(n.Ctx, index, "GET /v1/health", "")
				return answer.HTTPStatus == http.StatusOK && regexp.MustCompile(`"finality_lag_slots":"[01]"`).MatchString(answer.Response)
			})
		}
	}
}
