package gateway_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/testing/instantbank"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/launch/consortium"
)

func readDeployFile(c *consortium.Consortium, name string) string {
	content, err := os.ReadFile("../../deploy/" + name)
	c.Must(err)
	return string(content)
}

// installGateway follows docs/bank/running-a-gateway.md and peers.md, with the shipped configuration file in the member's directory.
func installGateway(c *consortium.Consortium, member *consortium.Member) instantbank.Bank {
	name, node, port, token := member.Name, member.Nodes[0], c.ReservePort(), rand.Text()+rand.Text()
	publicKey := strings.TrimSpace(c.Run("keys generate " + name + "/gateway.key"))
	c.Run(fmt.Sprintf("credential issue gateway --public-key %s --network-dir network --member-key %s --output %s/gateway.credential",
		publicKey, member.KeyPath, name))
	c.WriteFile("network/gateways/"+name+".csv", fmt.Sprintf("member,url\n%d,https://127.0.0.1:%d\n", member.Index, port+1))
	c.Must(os.WriteFile(c.GetPath(name+"/caller.tokens"), []byte(token+" read,pay,receive\n"), 0o600))
	c.WriteFile(name+"/mapping.csv", instantbank.FormatMapping(2))
	c.WriteFile(name+"/policy.yaml", readDeployFile(c, "gateway/policy.yaml"))
	configuration, err := nodeconfig.SetKeys([]byte(readDeployFile(c, "gateway/gateway.yaml")), map[string]any{
		"member": member.Index, "network-dir": "../network", "node": node.GetURL(), "own-nodes": 1, "outbox": "outbox.db",
		"listen": fmt.Sprint("127.0.0.1:", port), "peer-listen": fmt.Sprint("127.0.0.1:", port+1), "balance-floor": fmt.Sprintf("%d=1", member.Index),
		"tls-cert": "nodes/0/" + nodeconfig.CertificateFileName, "tls-key": "nodes/0/" + nodeconfig.CertificateKeyFileName,
	})
	c.Must(err)
	c.WriteFile(name+"/gateway.yaml", string(configuration))
	c.Start(name+"/gateway", "puddlewick gateway --config-file "+name+"/gateway.yaml")

	options, err := sdk.ReadOptions("", c.GetPath(member.CAPath))
	c.Must(err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: options.RootCAs}}}
	bank := instantbank.Bank{GatewayURLs: []string{fmt.Sprint("https://127.0.0.1:", port)}, Token: token, Client: client}
	c.WaitUntil("the gateway of "+name+" has its balances", func() bool {
		_, _, err := bank.Call(c.Ctx, "GET /v1/position", "")
		return err == nil
	})
	return bank
}

func TestGatewaysOfARealNetworkStopAtARevocation(t *testing.T) {
	c := consortium.Launch(t, consortium.Options{NodeCounts: []int{1, 1}})
	c.Must(os.Mkdir(c.GetPath("network/gateways"), 0o755))
	payee, payer := installGateway(c, c.Members[1]), installGateway(c, c.Members[0])
	var offerCount atomic.Int64
	var inbox sync.WaitGroup
	ctx, cancel := context.WithCancel(c.Ctx)
	defer inbox.Wait()
	defer cancel()
	inbox.Go(func() {
		payee.AnswerItems(ctx, func(item gatewayapi.InboxItem) gatewayapi.InboxDecision {
			if strings.Contains(item.Message, "Second") {
				offerCount.Add(1)
			}
			return gatewayapi.InboxDecision{Decision: "accept"}
		})
	})
	checkPayment := func(creditor string, age time.Duration, expected string) {
		t.Helper()
		outcome, err := payer.Pay(c.Ctx, instantbank.Payment{UETR: sdk.NewUETR(), Recipient: 1, Amount: 5, Creditor: creditor, StartedAt: time.Now().Add(-age)})
		if err != nil || outcome.Status != expected {
			t.Fatalf("outcome=%+v error=%v, expected %s", outcome, err, expected)
		}
	}
	checkPayment("First", 0, "ACSC")

	_, metrics, err := payer.Call(c.Ctx, "GET /metrics", "")
	c.Must(err)
	for _, name := range regexp.MustCompile(`puddlewick_gateway_\w+`).FindAllString(readDeployFile(c, "prometheus/alerts.yaml"), -1) {
		if !strings.Contains(string(metrics), "# TYPE "+name+" ") {
			t.Errorf("an alert uses metric=%s, which the gateway lacks", name)
		}
	}

	c.Run("credential revoke birch/gateway.credential --member-key birch/member.key --submit " + c.Members[1].GetOnlineFlags())
	c.WaitUntil("the payer's gateway knows the revocation", func() bool {
		const message = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03"><FIToFIPmtStsReq/></Document>`
		attempt, cancelAttempt := context.WithTimeout(c.Ctx, time.Second)
		defer cancelAttempt()
		_, _, _ = payer.Call(attempt, "POST /v1/messages?member=1", message) // The log tells the result.
		return strings.Contains(c.ReadFile("alder/gateway.log"), "CRED-5")
	})
	checkPayment("Second", 5*time.Second, "RJCT")
	if count := offerCount.Load(); count != 0 {
		t.Errorf("the revoked gateway got %d offers, expected none", count)
	}
}
