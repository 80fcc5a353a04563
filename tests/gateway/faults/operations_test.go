//go:build gatewayfaults && linux

package faults_test

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

const (
	peerRate = 50
	// reloadTimeout is above the second in which a gateway applies its policy file.
	reloadTimeout = 2 * time.Second
)

// operations is a healthy network whose beneficiary can be made to wait before it accepts an item.
type operations struct {
	*faultyPayer
	payer, beneficiary *bank
	holds              sync.Map // The message to its *hold.
}

type hold struct{ offered, released chan struct{} }

func TestOperationsAndBadInput(t *testing.T) {
	n := startNetwork(t, fmt.Sprint("--peer-rate ", peerRate))
	o := &operations{faultyPayer: n.startFaultyPayer(), payer: n.banks[payerMember], beneficiary: n.banks[beneficiaryMember]}
	o.beneficiary.beforeAnswer = func(offered item) {
		if value, exists := o.holds.Load(offered.Message); exists {
			select {
			case value.(*hold).offered <- struct{}{}:
			default:
			}
			<-value.(*hold).released
		}
	}
	stopBanks := n.startBanks()
	o.checkScopes()
	o.checkInvalidMessages()
	o.checkMarkup()
	o.checkPolicyEdits()
	o.checkQuota()
	o.checkKeyRotation()
	stopBanks()
	n.checkNoCustomerData()
}

// payAfter calls action between the offer of p and its acceptance.
func (o *operations) payAfter(p payment, action func()) outcome {
	h, result := &hold{make(chan struct{}, 1), make(chan struct{})}, make(chan outcome, 1)
	o.holds.Store(p.formatMessage(), h)
	go func() { result <- o.payer.repeatRequest(0, 0, payLine, p.formatMessage()).parseOutcome() }()
	select {
	case <-h.offered:
	case early := <-result:
		o.Fatalf("outcome=%+v, expected an offer first", early)
	}
	action()
	close(h.released)
	return <-result
}

func (o *operations) checkScopes() {
	p := newPayment(payerMember, beneficiaryMember, 1)
	for line, body := range map[string]string{
		payLine: p.formatMessage(), "POST /v1/payment-files": p.formatMessage(), "POST /v1/matches": p.formatMessage(), p.formatCancelLine(): "",
		"PUT /v1/payments/" + p.uetr.String(): `{"sender":"0","recipient":"1","amount":"1"}`, p.formatReturnLine(1): p.formatReturn(1),
		pollLine: "", "HEAD /v1/inbox": "", decideLine + o.buildRequest(p).id.String(): acceptance, outcomeLine: "{}", "POST /v1/messages?member=1": "<Document/>",
	} {
		for token, expected := range map[string]int{o.payer.readToken: http.StatusForbidden, o.beneficiary.token: http.StatusUnauthorized} {
			if e := o.payer.sendUnrecorded(o.Ctx, 0, token, line, body); e.HTTPStatus != expected {
				o.Errorf("%s has status=%d, expected %d", line, e.HTTPStatus, expected)
			}
		}
	}
	for line, expected := range map[string]int{
		"GET /metrics": http.StatusOK, "GET /v1/position": http.StatusOK, "GET /v1/accounts/0": http.StatusOK,
		"GET /v1/incoming": http.StatusOK, "GET /v1/payments/" + p.uetr.String(): http.StatusNotFound,
	} {
		if e := o.payer.sendUnrecorded(o.Ctx, 0, o.payer.readToken, line, ""); e.HTTPStatus != expected {
			o.Errorf("%s with the scope read has status=%d and response=%s, expected %d", line, e.HTTPStatus, e.Response, expected)
		}
	}
}

// checkInvalidMessages sends each one as a bank to its own gateway, and as another member's gateway.
func (o *operations) checkInvalidMessages() {
	const nestingDepth = 5000
	for name, change := range map[string]struct{ old, replacement, cause string }{
		"oversized":          {"<RmtInf>", "<!--" + strings.Repeat("x", 64<<10) + "--><RmtInf>", "65536"},
		"deeply nested":      {"<RmtInf>", strings.Repeat("<a>", nestingDepth) + strings.Repeat("</a>", nestingDepth) + "<RmtInf>", "64"},
		"entity":             {"<Document", `<!DOCTYPE Document [<!ENTITY a "aaaaaaaa"><!ENTITY b "&a;&a;&a;&a;">]><Document`, "DOCTYPE"},
		"invalid UTF-8":      {"Debtor", "\xff", "UTF-8"},
		"control character":  {"Debtor", "\x1b[2J", "character"},
		"second amount":      {"<AccptncDtTm>", `<IntrBkSttlmAmt Ccy="EUR">9.00</IntrBkSttlmAmt><AccptncDtTm>`, "IntrBkSttlmAmt"},
		"second document":    {"</Document>", "</Document>" + newPayment(payerMember, beneficiaryMember, 2).formatMessage(), "expected"},
		"another currency":   {"EUR", "USD", "USD"},
		"markup as currency": {"EUR", "&lt;/a&gt;", "currency"},
	} {
		message := strings.Replace(newPayment(payerMember, beneficiaryMember, 1).formatMessage(), change.old, change.replacement, 1)
		if e := o.payer.sendRequest(o.Ctx, 0, payLine, message); e.HTTPStatus != http.StatusBadRequest &&
			e.HTTPStatus != http.StatusRequestEntityTooLarge || !strings.Contains(e.Response, change.cause) {
			o.Errorf("case=%q has status=%d and response=%.300s, expected 400 or 413 with %q", name, e.HTTPStatus, e.Response, change.cause)
		}
		r := o.buildRequest(newPayment(faultyMember, beneficiaryMember, 1))
		answer := o.sendPeerRequest(0, r.formatItem(""), strings.Replace(r.formatMessage(), change.old, change.replacement, 1))
		if answer.httpStatus != http.StatusRequestEntityTooLarge && (answer.Refusal.Reason != "FF01" || !strings.Contains(answer.Refusal.Cause, change.cause)) {
			o.Errorf("case=%q has the peer's answer=%+v, expected 413, or FF01 with %q", name, answer, change.cause)
		}
	}
}

func (o *operations) checkMarkup() {
	const text = `</a><TxSts>RJCT</TxSts>"&']]>`
	var escaped strings.Builder
	o.Must(xml.EscapeText(&escaped, []byte(text)))
	p := newPayment(payerMember, beneficiaryMember, 1)
	p.creditor += "<![CDATA[<script>\"\\\u2028]]>"
	message := strings.Replace(p.formatMessage(), "<EndToEndId>"+customerMarker, "<EndToEndId>"+escaped.String(), 1)
	message += strings.Repeat("\n", 64<<10-len(message)) // JSON escapes each of these.
	paid := o.payer.repeatRequest(0, 0, payLine, message)
	received := o.beneficiary.repeatRequest(1, 0, outcomeLine, o.beneficiary.findItem(p.uetr))
	for _, e := range []exchange{paid, received} {
		var report struct {
			ID string `xml:"FIToFIPmtStsRpt>TxInfAndSts>OrgnlEndToEndId"`
		}
		if err := xml.Unmarshal([]byte(e.Response), &report); err != nil || report.ID != text || e.parseOutcome().Status != statusSettled {
			o.Errorf("%s has response=%s and error=%v, expected ACSC with OrgnlEndToEndId=%s", e.Line, e.Response, err, text)
		}
	}
}

func (o *operations) checkPolicyEdits() {
	g := &o.gateways[payerMember][0]
	setPolicy := func(target *gateway, content string) {
		o.writePolicy(target, content)
		time.Sleep(reloadTimeout)
	}
	requireOutcome(o.T, "blocked during the request",
		o.payAfter(newPayment(payerMember, beneficiaryMember, 1), func() { setPolicy(g, "blocked_recipients: [1]\n") }), statusRejected, "AC06")
	setPolicy(g, openPolicy)

	o.checkQueuedPayments(func() { setPolicy(g, "max_amount: 1000\n") })
	requireOutcome(o.T, "above max_amount", o.payer.waitForOutcome(0, payLine, newPayment(payerMember, beneficiaryMember, 1001).formatMessage()),
		statusRejected, "AM02")

	settled := newPayment(payerMember, beneficiaryMember, 1000)
	requireOutcome(o.T, "at max_amount", o.payer.waitForOutcome(0, payLine, settled.formatMessage()), statusSettled, "")
	for _, content := range []string{"blocked_senders: [0]\n", "blocked_senders: ["} {
		setPolicy(g, content)
		requireOutcome(o.T, "settled before "+content, o.payer.sendRequest(o.Ctx, 0, payLine, settled.formatMessage()).parseOutcome(), statusSettled, "")
	}
	if e := o.payer.sendRequest(o.Ctx, 0, payLine, newPayment(payerMember, beneficiaryMember, 1).formatMessage()); e.HTTPStatus != http.StatusServiceUnavailable {
		o.Errorf("with an invalid policy, status=%d, expected 503", e.HTTPStatus)
	}
	setPolicy(g, openPolicy)
}

// checkQueuedPayments forbids every other payment of a file while a stall keeps most of them unsigned.
func (o *operations) checkQueuedPayments(lowerMaxAmount func()) {
	const paymentCount, line = 20_000, "POST /v1/payment-files"
	var file strings.Builder
	file.WriteString("uetr,sender,recipient,amount\n")
	for index := range paymentCount {
		fmt.Fprintf(&file, "%s,0,1,%s\n", sdk.NewUETR(), formatAmount(uint64(1000+index%2)))
	}
	// A member's only writer signs a whole file at once. One of two signs 2,048 transfers for each round of finality.
	requireOutcome(o.T, "at the other gateway",
		o.payer.waitForOutcome(1, payLine, newPayment(payerMember, beneficiaryMember, 1).formatMessage()), statusSettled, "")
	endStall := o.pauseProcesses(o.listBlockingSigners())
	var request sync.WaitGroup
	request.Go(func() { o.payer.sendRequest(o.Ctx, 0, line, file.String()) })
	o.WaitUntil("the file is queued", func() bool {
		return strings.Contains(o.payer.sendRequest(o.Ctx, 0, "GET /v1/health", "").Response, fmt.Sprintf(`"queued_payments":"%d"`, paymentCount))
	})
	lowerMaxAmount()
	endStall()
	request.Wait()
	var report struct {
		Results []struct{ OrgnlUETR, TxSts string } `xml:"FIToFIPmtStsRpt>TxInfAndSts"`
	}
	o.WaitUntil("the file has its report", func() bool {
		return xml.Unmarshal([]byte(o.payer.sendRequest(o.Ctx, 0, line, file.String()).Response), &report) == nil
	})
	isSettled, rejectedCount := map[string]bool{}, 0
	for _, t := range o.readRecord().Transfers {
		isSettled[t.UETR] = isSettled[t.UETR] || t.IsSettled
	}
	for index, result := range report.Results {
		expected := statusSettled
		if !isSettled[result.OrgnlUETR] {
			expected, rejectedCount = statusRejected, rejectedCount+1
		}
		if result.TxSts != expected || index%2 == 0 && expected != statusSettled {
			o.Fatalf("row=%d has result=%+v and is_settled=%t, expected both to agree, and each allowed payment to settle", index, result, isSettled[result.OrgnlUETR])
		}
	}
	o.Logf("the policy has voided %d of %d forbidden payments", rejectedCount, paymentCount/2)
	if len(report.Results) != paymentCount || rejectedCount == 0 {
		o.Errorf("the report has %d results and %d RJCT, expected %d with some RJCT", len(report.Results), rejectedCount, paymentCount)
	}
}

// checkQuota lets faultyMember exceed the rate at both gateways, with requests that stay open.
func (o *operations) checkQuota() {
	const requestCount, paymentCount = 20 * peerRate, 40
	h := &hold{nil, make(chan struct{})}
	var flood, payments sync.WaitGroup
	var limitedCount atomic.Int64
	for index := range requestCount {
		r := o.buildRequest(newPayment(faultyMember, beneficiaryMember, 1))
		o.holds.Store(r.formatMessage(), h)
		flood.Go(func() {
			if o.askGateway(index%gatewayCount, r).httpStatus == http.StatusTooManyRequests {
				limitedCount.Add(1)
			}
		})
		if index%(requestCount/paymentCount) == 0 {
			payments.Go(func() {
				requireOutcome(o.T, "during another member's flood",
					o.payer.waitForOutcome(0, payLine, newPayment(payerMember, beneficiaryMember, 1).formatMessage()), statusSettled, "")
			})
		}
		time.Sleep(2 * time.Millisecond)
	}
	payments.Wait()
	close(h.released)
	flood.Wait()
	if limitedCount.Load() == 0 {
		o.Errorf("none of %d requests got 429", requestCount)
	}
}

// prepareRotation leaves only the submission to submit, which must fit into a payment's timeout.
func (o *operations) prepareRotation(memberIndex int) (submit func(), retiredPath string) {
	member := o.Members[memberIndex]
	paths, err := filepath.Glob(o.GetPath(member.AccountKeysPath + "/*.key"))
	o.Must(err)
	publicKey := strings.TrimSpace(o.Run("keys generate " + member.AccountKeysPath + "/next.key"))
	path := o.ApproveOperation("rotate-"+member.Name, fmt.Sprintf("rotate-account-key %d --member %[1]d --public-key %s", memberIndex, publicKey), memberIndex)
	return func() { o.Run("governance submit " + path + " " + member.GetOnlineFlags()) }, paths[0]
}

func (o *operations) checkKeyRotation() {
	rotatePayerKey, _ := o.prepareRotation(payerMember)
	rotateBeneficiaryKey, retiredPath := o.prepareRotation(beneficiaryMember)
	requireOutcome(o.T, "the payer rotates", o.payAfter(newPayment(payerMember, beneficiaryMember, 1), rotatePayerKey), statusSettled, "")
	p := newPayment(payerMember, beneficiaryMember, 1)
	requireOutcome(o.T, "the beneficiary rotates", o.payAfter(p, rotateBeneficiaryKey), statusSettled, "")
	stored, restarted := o.beneficiary.findItem(p.uetr), []*process{&o.gateways[beneficiaryMember][1].process}
	getOutcome := func() outcome { return o.beneficiary.repeatRequest(1, 0, outcomeLine, stored).parseOutcome() }
	o.loseOutboxes(restarted)()
	requireOutcome(o.T, "with the retired key", getOutcome(), statusSettled, "")
	o.Must(os.Rename(retiredPath, retiredPath+".removed"))
	o.killProcesses(restarted)()
	if result := getOutcome(); result.Status != statusPending {
		o.Errorf("without the retired key, outcome=%+v, expected a final PDNG", result)
	}
	o.Must(os.Rename(retiredPath+".removed", retiredPath))
	requireOutcome(o.T, "with the retired key added again", getOutcome(), statusSettled, "")
}
