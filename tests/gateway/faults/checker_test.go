//go:build gatewayfaults && linux

package faults_test

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"puddlewick.example/puddlewick/tests/launch/consortium"
)

// The rules that a record can violate.
const (
	ruleValidAnswer   = "valid answer"
	ruleComplete      = "final outcome at every gateway"
	ruleEqualOutcomes = "equal outcomes"
	ruleSettled       = "ACSC has its transfer"
	ruleAccepted      = "paid only after an acceptance"
	ruleRejected      = "no RJCT for a settled payment"
	ruleOneCredit     = "one credit for each debit"
	ruleReturnCap     = "returns within the original"
	ruleCancellation  = "DELETE gives the chain's decision"
	ruleBalance       = "books equal balances"
)

type side int

const (
	payerSide side = iota
	beneficiarySide
)

// order is one pacs.008 or pacs.004, with everything that the record has about it.
type order struct {
	// name is the same for the messages that compete for one UETR.
	name, message     string
	sender, recipient int
	amount            uint64
	// uetr is empty for a return that no pacs.002 has answered, and originalUETR for a payment.
	uetr, originalUETR string
	acceptedAt         time.Time
	// outcomes has the final ones in the order of their arrival, by side and gateway.
	outcomes [2][gatewayCount][]outcome
}

type paymentKey struct {
	sender int
	uetr   string
}

// checker keeps violations by rule.
type checker struct {
	record
	orders           map[string]*order // By message.
	settledTransfers map[paymentKey][]transfer
	violations       map[string][]string
}

func (e exchange) isOrder() bool { return e.Line == payLine || strings.Contains(e.Line, "/returns/") }

// checkRecord assumes that every transfer with an amount is an instant payment or a return of a correct bank.
func checkRecord(r record) *checker {
	c := &checker{r, map[string]*order{}, map[paymentKey][]transfer{}, map[string][]string{}}
	for _, t := range r.Transfers {
		if key := (paymentKey{int(t.Sender), t.UETR}); t.IsSettled && t.Amount > 0 {
			c.settledTransfers[key] = append(c.settledTransfers[key], t)
		}
	}
	c.readOrders()
	c.readAcceptances()
	c.readOutcomes()
	c.checkOutcomes()
	c.checkBooks()
	c.checkReturns()
	c.checkCancellations()
	return c
}

func (c *checker) requireTrue(isTrue bool, rule, format string, values ...any) {
	if !isTrue {
		c.violations[rule] = append(c.violations[rule], fmt.Sprintf(format, values...))
	}
}

func (c *checker) readOrders() {
	for _, e := range c.Exchanges {
		if !e.isOrder() || c.orders[e.Request] != nil {
			continue
		}
		var fields struct {
			UETR           string `xml:"FIToFICstmrCdtTrf>CdtTrfTxInf>PmtId>UETR"`
			Amount         string `xml:"FIToFICstmrCdtTrf>CdtTrfTxInf>IntrBkSttlmAmt"`
			Agent          string `xml:"FIToFICstmrCdtTrf>CdtTrfTxInf>CdtrAgt>FinInstnId>BICFI"`
			OriginalUETR   string `xml:"PmtRtr>TxInf>OrgnlUETR"`
			ReturnedAmount string `xml:"PmtRtr>TxInf>RtrdIntrBkSttlmAmt"`
		}
		c.requireTrue(xml.Unmarshal([]byte(e.Request), &fields) == nil, ruleValidAnswer, "request=%s is not XML", e.Request)
		o := &order{name: e.Line + fields.UETR, message: e.Request, sender: e.Member,
			recipient: slices.Index(bics[:], fields.Agent), uetr: fields.UETR, originalUETR: fields.OriginalUETR}
		o.amount, _ = strconv.ParseUint(strings.Replace(fields.Amount+fields.ReturnedAmount, ".", "", 1), 10, 64) // No transfer matches 0.
		if _, originalSender, isReturn := strings.Cut(e.Line, "?sender="); isReturn {
			o.recipient, _ = strconv.Atoi(originalSender)
		}
		c.orders[e.Request] = o
	}
}

func (c *checker) readAcceptances() {
	orderByID := map[string]*order{}
	for _, e := range c.Exchanges {
		var page struct{ Data []item }
		if e.Line == pollLine && json.Unmarshal([]byte(e.Response), &page) == nil {
			for _, offered := range page.Data {
				o := c.orders[offered.Message]
				c.requireTrue(o != nil && o.recipient == e.Member, ruleValidAnswer, "member=%d was offered message=%s, which no bank has sent to it",
					e.Member, offered.Message)
				orderByID[offered.ID] = o
			}
		}
		if o := orderByID[strings.TrimPrefix(e.Line, decideLine)]; o != nil && e.Request == acceptance && (o.acceptedAt.IsZero() || e.SentAt.Before(o.acceptedAt)) {
			o.acceptedAt = e.SentAt
		}
	}
}

func (c *checker) readOutcomes() {
	for _, e := range c.Exchanges {
		isExpected := slices.Contains([]int{0, http.StatusOK, http.StatusNoContent, http.StatusConflict,
			http.StatusTooManyRequests, http.StatusServiceUnavailable}, e.HTTPStatus)
		c.requireTrue(isExpected || e.HTTPStatus == http.StatusNotFound &&
			strings.HasPrefix(e.Line, decideLine), ruleValidAnswer, "%s has response=%s", e.Line, e.Response)
		o, asker := c.orders[e.Request], payerSide
		if stored := (item{}); e.Line == outcomeLine && json.Unmarshal([]byte(e.Request), &stored) == nil {
			o, asker = c.orders[stored.Message], beneficiarySide
		}
		if o == nil {
			continue
		}
		result := e.parseOutcome()
		if e.HTTPStatus == http.StatusOK {
			isConsistent := result.Status == e.Header.Get("Puddlewick-Status") && result.IsFinal == (result.Status != statusPending) &&
				result.UETR != "" && (o.uetr == "" || o.uetr == result.UETR)
			c.requireTrue(isConsistent, ruleValidAnswer, "uetr=%s has header=%v and response=%s", o.uetr, e.Header, e.Response)
			o.uetr = result.UETR
		}
		if result.IsFinal {
			o.outcomes[asker][e.Gateway] = append(o.outcomes[asker][e.Gateway], result)
		}
	}
}

// getOutcome returns the last answer of the payer's first gateway.
func (o *order) getOutcome() (last outcome) {
	if outcomes := o.outcomes[payerSide][0]; len(outcomes) > 0 {
		last = outcomes[len(outcomes)-1]
	}
	return last
}

func (c *checker) checkOutcomes() {
	winners := map[string]*order{} // By name.
	for _, o := range c.orders {
		if o.getOutcome().Status == statusSettled {
			winners[o.name] = o
		}
	}
	for _, o := range c.orders {
		hasOtherSettled := winners[o.name] != nil && winners[o.name] != o
		for asker, byGateway := range o.outcomes {
			for gatewayIndex, outcomes := range byGateway {
				c.requireTrue(len(outcomes) > 0 || side(asker) == beneficiarySide &&
					o.acceptedAt.IsZero(), ruleComplete, "uetr=%s has no outcome at side=%d gateway=%d", o.uetr, asker, gatewayIndex)
				for _, result := range outcomes {
					c.checkOutcome(o, side(asker), result, hasOtherSettled)
				}
			}
		}
	}
}

func (c *checker) checkOutcome(o *order, asker side, result outcome, hasOtherSettled bool) {
	expected, settled := o.getOutcome(), c.settledTransfers[paymentKey{o.sender, o.uetr}]
	// The beneficiary of a message that has lost its UETR gets RJCT if the winner did not pay it in time.
	hasLost := asker == beneficiarySide && result.Status == statusRejected && expected.Status == statusConflict
	c.requireTrue(result.Status == expected.Status && result.TransferID == expected.TransferID ||
		hasLost, ruleEqualOutcomes, "uetr=%s has outcome=%+v at side=%d, expected %+v", o.uetr, result, asker, expected)
	switch result.Status {
	case statusSettled:
		c.requireTrue(slices.Equal(settled, []transfer{{result.TransferID, o.uetr, uint64(o.sender), uint64(o.recipient), o.amount, true}}),
			ruleSettled, "outcome=%+v for amount=%d has transfers=%+v", result, o.amount, settled)
		c.requireTrue(!o.acceptedAt.IsZero(), ruleAccepted, "uetr=%s was not accepted", o.uetr)
	case statusRejected:
		c.requireTrue(len(settled) == 0 || hasLost, ruleRejected, "outcome=%+v at side=%d has transfers=%+v", result, asker, settled)
	case statusConflict:
		c.requireTrue(hasOtherSettled, ruleEqualOutcomes, "uetr=%s has a conflict at side=%d, but no other message has settled", o.uetr, asker)
	}
}

// checkBooks takes the payer's ACSC for its debit.
func (c *checker) checkBooks() {
	debits, credits := map[string][]string{}, map[string][]string{} // The messages, by transfer id.
	var balanceChanges [memberCount]int64
	for _, o := range c.orders {
		if result := o.getOutcome(); result.Status == statusSettled {
			debits[result.TransferID] = append(debits[result.TransferID], o.message)
			balanceChanges[o.sender] -= int64(o.amount)
		}
	}
	for _, entry := range c.Credits {
		credits[entry.TransferID] = append(credits[entry.TransferID], entry.Message)
		c.requireTrue(len(debits[entry.TransferID]) > 0, ruleOneCredit, "transfer=%s has a credit and no debit", entry.TransferID)
		if o := c.orders[entry.Message]; o != nil {
			balanceChanges[entry.Member] += int64(o.amount)
		}
	}
	for _, transfers := range c.settledTransfers {
		for _, t := range transfers {
			c.requireTrue(len(debits[t.ID]) == 1 && slices.Equal(debits[t.ID], credits[t.ID]), ruleOneCredit,
				"transfer=%+v has debits=%q and credits=%q, expected one message in both", t, debits[t.ID], credits[t.ID])
		}
	}
	for member, balance := range c.Balances {
		expected := consortium.InitialBalance + balanceChanges[member]
		c.requireTrue(int64(balance) == expected, ruleBalance, "account=%d has balance=%d, expected %d from its bank's books", member, balance, expected)
	}
}

func (c *checker) sumSettled(key paymentKey) (total uint64) {
	for _, t := range c.settledTransfers[key] {
		total += t.Amount
	}
	return total
}

func (c *checker) checkReturns() {
	returnedAmounts, isCounted := map[paymentKey]uint64{}, map[paymentKey]bool{}
	for _, o := range c.orders {
		if key := (paymentKey{o.sender, o.uetr}); o.originalUETR != "" && !isCounted[key] {
			isCounted[key] = true
			returnedAmounts[paymentKey{o.recipient, o.originalUETR}] += c.sumSettled(key)
		}
	}
	for original, amount := range returnedAmounts {
		c.requireTrue(amount <= c.sumSettled(original), ruleReturnCap, "uetr=%s has returns of %d, expected at most %d",
			original.uetr, amount, c.sumSettled(original))
	}
}

func (c *checker) checkCancellations() {
	for _, e := range c.Exchanges {
		var answer struct {
			Data struct {
				UETR, Status string
				Finalized    bool
			}
		}
		if strings.HasPrefix(e.Line, "DELETE") && json.Unmarshal([]byte(e.Response), &answer) == nil && answer.Data.Finalized {
			isSettled := c.sumSettled(paymentKey{e.Member, answer.Data.UETR}) > 0
			c.requireTrue(strings.Contains(e.Line, answer.Data.UETR) &&
				isSettled == (answer.Data.Status == "settled"), ruleCancellation, "%s has response=%s, but is_settled=%t", e.Line, e.Response, isSettled)
		}
	}
}

// findCustomerData returns the files below directory that have text of a message.
func findCustomerData(directory string) (paths []string, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			content, err = os.ReadFile(path)
			if bytes.Contains(content, []byte(customerMarker)) || bytes.Contains(content, []byte(customerIBAN)) {
				paths = append(paths, path)
			}
		}
		return err
	})
	return paths, err
}
