//go:build interop

package gateway_test

import (
	"crypto/rand"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/internal/testing/softhsm"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/keys/keyloader"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/launch/consortium"
)

const (
	jobCount      = 400
	jobIntervalMs = 25
	unfundedIndex = 7
	slotDuration  = time.Second
)

// job is Job of client/src/main.ts. Every payment is from account 0 to account 1.
type job struct {
	OffsetMs        int              `json:"offsetMs"`
	UETR            string           `json:"uetr"`
	Order           gatewayapi.Order `json:"order"`
	Message         string           `json:"message"`
	IsSentAsMessage bool             `json:"isSentAsMessage"`
}

const messageFormat = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M%[1]d</MsgId><CreDtTm>%[2]s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>E%[1]d</EndToEndId><UETR>%[3]s</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">%[4]s</IntrBkSttlmAmt><ChrgBr>SHAR</ChrgBr>
<Dbtr><Nm>Debtor</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>BBBBDEFF</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Customer %[1]d</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`

func generateJobs() (jobs []job) {
	for index := range jobCount {
		uetr, order := sdk.NewUETR().String(), gatewayapi.Order{Sender: 0, Recipient: 1, Amount: uint64(100 + index)}
		if index == unfundedIndex {
			order.Amount = 2 * consortium.InitialBalance
		}
		message := fmt.Sprintf(messageFormat, index, time.Now().Format(time.RFC3339), uetr, paymentfile.FormatAmount(order.Amount, 2))
		jobs = append(jobs, job{index * jobIntervalMs, uetr, order, message, index%4 == 0})
	}
	return jobs
}

// businessDay is a real network on which sender pays receiver's customers.
type businessDay struct {
	*consortium.Consortium
	sender, receiver *consortium.Member
	jobs             []job
}

func TestBanksPayThroughFailoverAndReconcile(t *testing.T) {
	c := consortium.Launch(t, consortium.Options{NodeCounts: []int{2, 1, 1}, SlotDuration: slotDuration})
	d := &businessDay{c, c.Members[0], c.Members[1], generateJobs()}
	d.writeBankFiles(t)
	firstURL, killFirst := d.startGateway("first", d.sender, d.sender.Nodes[0], d.sender.AccountKeysPath)
	secondURL, _ := d.startGateway("second", d.sender, d.sender.Nodes[1], "device.key")
	receiverURL, _ := d.startGateway("receiver", d.receiver, d.receiver.Nodes[0], d.receiver.AccountKeysPath)

	var report senderReport
	paying, ctx := errgroup.WithContext(c.Ctx)
	paying.Go(func() error { return d.runClient("pay", d.sender, &report, firstURL, secondURL) })
	c.WaitUntil("some payments are final", func() bool { return ctx.Err() != nil || d.getSenderNonce() >= jobCount/10 })
	time.Sleep(slotDuration / 2) // Just after a block, few payments would be pending at its node.
	killFirst()
	c.Must(paying.Wait())
	if report.FailoverCount == 0 {
		t.Fatal("failover count=0, expected requests in progress at the killed gateway")
	}
	delayCounts := d.checkSenderReport(report)
	t.Logf("%d requests failed over; payments by slots from the request to the block: %v", report.FailoverCount, delayCounts)

	// The first gateway returns with an empty disk, and is given the whole day again.
	c.Must(os.Remove(c.GetPath("first.outbox")))
	firstURL, _ = d.startGateway("first", d.sender, d.sender.Nodes[0], d.sender.AccountKeysPath)
	c.Must(d.runClient("pay", d.sender, &report, firstURL))
	d.checkSenderReport(report)
	if nonce := d.getSenderNonce(); nonce != jobCount {
		t.Errorf("sender's nonce=%d, expected one transfer for each of %d payments", nonce, jobCount)
	}

	d.checkReceiver(receiverURL)
	d.checkStatement(d.sender, "DBIT")
	d.checkStatement(d.receiver, "CRDT")
}

// writeBankFiles leaves the sender no plain account key: one copy is in a PKCS#11 token, and one is encrypted.
func (d *businessDay) writeBankFiles(t *testing.T) {
	writeSecret := func(name, content string) { d.Must(os.WriteFile(d.GetPath(name), []byte(content), 0o600)) }
	keyPath := d.sender.AccountKeysPath + "/0.key"
	key, err := keys.ReadEd25519File(d.GetPath(keyPath))
	d.Must(err)
	writeSecret("device.key", softhsm.CreateToken(t).ImportKey("account", key))
	writeSecret("key.password", rand.Text())
	t.Setenv(keyloader.PasswordFileVariable, d.GetPath("key.password"))
	d.Run("keys encrypt " + keyPath)
	for _, member := range d.Members {
		writeSecret(member.Name+"/caller.token", rand.Text()+rand.Text())
	}
	d.WriteFile("mapping.csv", "identifier,account\nAAAADEFF,0\nBBBBDEFF,1\n")
	content, err := json.Marshal(d.jobs)
	d.Must(err)
	d.WriteFile("jobs.json", string(content))
}

// startGateway runs a gateway on the host of node, with that host's certificate.
func (d *businessDay) startGateway(name string, member *consortium.Member, node *consortium.Node, keyPath string) (url string, kill func()) {
	address, logName := fmt.Sprint("127.0.0.1:", d.ReservePort()), name+"-gateway"
	kill = d.Start(logName, fmt.Sprintf("puddlewick gateway %s --member %d --key %s --outbox %s.outbox --mapping mapping.csv --listen %s "+
		"--caller-token-file %s/caller.token --tls-cert %s --tls-key %s",
		member.GetOnlineFlags(node), member.Index, keyPath, name, address, member.Name,
		filepath.Join(node.Path, nodeconfig.CertificateFileName), filepath.Join(node.Path, nodeconfig.CertificateKeyFileName)))
	d.WaitUntil(logName+" listens", func() bool { return strings.Contains(d.ReadFile(logName+".log"), "address="+address) })
	return "https://" + address, kill
}

// runClient runs the TypeScript program, which `make test-interop` builds.
func (d *businessDay) runClient(action string, member *consortium.Member, report any, urls ...string) error {
	command := exec.CommandContext(d.Ctx, "node",
		append([]string{"client/build/main.js", action, d.GetPath("jobs.json"), d.GetPath(member.Name + "/caller.token")}, urls...)...)
	command.Env, command.Stderr = append(os.Environ(), "NODE_EXTRA_CA_CERTS="+d.GetPath(member.CAPath)), d.Output()
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("run the TypeScript client: %w", err)
	}
	return json.Unmarshal(output, report)
}

func (d *businessDay) getSenderNonce() uint64 {
	account, err := d.sender.Nodes[0].Client.GetAccount(d.Ctx, 0)
	d.Must(err)
	return account.Nonce
}

type senderReport struct {
	Results []struct {
		Answer      json.RawMessage // A payment, or a pacs.002 as a string.
		StartedAtMs int64
	}
	FailoverCount int
}

// checkSenderReport also counts the payments by their delay in slots.
func (d *businessDay) checkSenderReport(report senderReport) map[int64]int {
	network, err := sdk.OpenNetwork(d.GetPath(consortium.NetworkPath))
	d.Must(err)
	delayCounts := map[int64]int{}
	for index, job := range d.jobs {
		var actual struct {
			UETR      string `xml:"FIToFIPmtStsRpt>TxInfAndSts>OrgnlUETR"`
			Status    string `xml:"FIToFIPmtStsRpt>TxInfAndSts>TxSts"`
			BlockSlot int64  `xml:"FIToFIPmtStsRpt>TxInfAndSts>ClrSysRef" json:"block_slot,string"`
		}
		result, expectedStatus := report.Results[index], "settled"
		if job.IsSentAsMessage {
			var document string
			d.Must(json.Unmarshal(result.Answer, &document))
			d.Must(xml.Unmarshal([]byte(document), &actual))
			expectedStatus = "ACSC"
		} else {
			d.Must(json.Unmarshal(result.Answer, &actual))
		}
		if index == unfundedIndex {
			expectedStatus = "rejected"
		}
		if actual.UETR != job.UETR || actual.Status != expectedStatus {
			d.Fatalf("payment %d: answer=%s, expected uetr=%s status=%s", index, result.Answer, job.UETR, expectedStatus)
		}
		delayCounts[actual.BlockSlot-network.Config.SlotAt(result.StartedAtMs)]++
	}
	return delayCounts
}

func (d *businessDay) checkReceiver(url string) {
	d.WaitUntil("the receiver's node has finalized all payments", func() bool {
		account, err := d.receiver.Nodes[0].Client.GetAccount(d.Ctx, 0)
		return err == nil && account.Nonce >= jobCount
	})
	var report struct {
		Credits []gatewayapi.Credit
		Matches []gatewayapi.Match
	}
	d.Must(d.runClient("receive", d.receiver, &report, url))
	var credits []ledgerEntry
	for _, credit := range report.Credits {
		credits = append(credits, ledgerEntry{credit.UETR.String(), paymentfile.FormatAmount(credit.Amount, 2), "CRDT"})
	}
	d.checkEntries("the stream", credits, "CRDT")
	for index, job := range d.jobs {
		expected := gatewayapi.MatchSettled
		if index == unfundedIndex {
			expected = gatewayapi.MatchRejected
		}
		if match := report.Matches[index]; match.Outcome != expected || match.UETR.String() != job.UETR {
			d.Fatalf("message %d: match=%+v, expected %s for uetr=%s", index, match, expected, job.UETR)
		}
	}
	lookup := fmt.Sprintf("%s %s --sender 0 --gateway %s --caller-token-file %s/caller.token --gateway-ca-file %s",
		d.jobs[1].UETR, d.receiver.GetOnlineFlags(), url, d.receiver.Name, d.receiver.CAPath)
	d.Run("receipt get --output payment.receipt " + lookup)
	for _, line := range []string{"transfer status " + lookup, "receipt verify payment.receipt --network-dir " + consortium.NetworkPath} {
		if output := d.Run(line); !strings.Contains(output, "settled") || !strings.Contains(output, d.jobs[1].UETR) {
			d.Errorf("%s: output=%q, expected the settled payment", line, output)
		}
	}
}

type ledgerEntry struct {
	UETR      string `xml:"NtryDtls>TxDtls>Refs>UETR"`
	Amount    string `xml:"Amt"`
	Direction string `xml:"CdtDbtInd"`
}

// checkEntries expects exactly one entry for each funded payment, and returns their total.
func (d *businessDay) checkEntries(source string, entries []ledgerEntry, direction string) (total uint64) {
	counts := map[ledgerEntry]int{}
	for _, entry := range entries {
		counts[entry]++
	}
	for index, job := range d.jobs {
		if index == unfundedIndex {
			continue
		}
		total += job.Order.Amount
		if expected := (ledgerEntry{job.UETR, paymentfile.FormatAmount(job.Order.Amount, 2), direction}); counts[expected] != 1 || len(entries) != jobCount-1 {
			d.Fatalf("%s has %v %d times among %d entries, expected once among %d", source, expected, counts[expected], len(entries), jobCount-1)
		}
	}
	return total
}

func (d *businessDay) checkStatement(member *consortium.Member, direction string) {
	var statement struct {
		Balances []string      `xml:"BkToCstmrStmt>Stmt>Bal>Amt"`
		Entries  []ledgerEntry `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	d.Must(xml.Unmarshal([]byte(d.Run(fmt.Sprintf("statement --account %d --format camt.053 %s", member.Index, member.GetOnlineFlags()))), &statement))
	total := d.checkEntries(member.Name+"'s statement", statement.Entries, direction)
	closingBalance := consortium.InitialBalance + total
	if direction == "DBIT" {
		closingBalance = consortium.InitialBalance - total
	}
	if expected := paymentfile.FormatAmount(closingBalance, 2); statement.Balances[1] != expected {
		d.Errorf("%s: closing balance=%s, expected %s", member.Name, statement.Balances[1], expected)
	}
}
