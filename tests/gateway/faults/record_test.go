//go:build gatewayfaults && linux

package faults_test

import (
	"encoding/json"
	"encoding/xml"
	"net/http"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// exchange is one request of a bank to its gateway. HTTPStatus is 0 without an answer.
type exchange struct {
	Member, Gateway   int
	SentAt, EndedAt   time.Time
	Line              string // "METHOD target"
	Request, Response string
	HTTPStatus        int
	Header            http.Header
}

// transfer is a finalized one.
type transfer struct {
	ID, UETR                  string
	Sender, Recipient, Amount uint64
	IsSettled                 bool
}

// credit is an entry in a bank's books, for the customer that Message names.
type credit struct {
	Member              int
	TransferID, Message string
}

// record is all that the checker reads.
type record struct {
	Exchanges []exchange
	Credits   []credit
	Transfers []transfer
	Balances  [memberCount]uint64
}

type recorder struct {
	mutex  sync.Mutex
	record record
}

func (r *recorder) updateRecord(update func(*record)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.record)
}

func (r record) cloneRecord() record {
	return record{slices.Clone(r.Exchanges), slices.Clone(r.Credits), slices.Clone(r.Transfers), r.Balances}
}

// readRecord adds the proved chain and balances to what the banks have recorded.
func (n *network) readRecord() (result record) {
	n.recorder.updateRecord(func(r *record) { result = r.cloneRecord() })
	directory, err := sdk.OpenNetwork(n.GetPath("network"))
	n.Must(err)
	verifier, err := sdk.NewVerifier(directory)
	n.Must(err)
	client, lastSlot := n.Members[2].Nodes[0].Client, uint64(n.GetClockSlot())+2
	n.WaitUntil("the last slot is finalized", func() bool {
		status, err := client.GetSyncStatus(n.Ctx)
		return err == nil && status.FinalizedSlot > lastSlot
	})
	_, err = verifier.VisitBlocks(n.Ctx, client, sdk.GetSlotEnd(0), sdk.GetSlotEnd(lastSlot), func(block sdk.Block) error {
		for index, signed := range block.Body.Transfers {
			t := signed.Transfer
			result.Transfers = append(result.Transfers,
				transfer{t.ID().String(), sdk.UETR(t.Reference).String(), t.Sender, t.Recipient, t.Amount, block.Body.Results[index] == types.ResultSettled})
		}
		return nil
	})
	n.Must(err)
	for member := range result.Balances {
		account, err := verifier.GetAccount(n.Ctx, client, uint64(member))
		n.Must(err)
		result.Balances[member] = account.Balance
	}
	return result
}

// The statuses of an outcome. Any other answer has none.
const (
	statusSettled  = "ACSC"
	statusRejected = "RJCT"
	statusPending  = "PDNG"
	statusConflict = "uetr_conflict"
)

type outcome struct {
	Status     string `xml:"FIToFIPmtStsRpt>TxInfAndSts>TxSts"`
	Reason     string `xml:"FIToFIPmtStsRpt>TxInfAndSts>StsRsnInf>Rsn>Cd"`
	UETR       string `xml:"FIToFIPmtStsRpt>TxInfAndSts>OrgnlUETR"`
	TransferID string `xml:"-"`
	IsFinal    bool   `xml:"-"`
}

// parseOutcome reads the pacs.002 itself, so that the checker can compare the headers with it.
func (e exchange) parseOutcome() (result outcome) {
	var failure struct{ Error string }
	if e.HTTPStatus == http.StatusConflict && json.Unmarshal([]byte(e.Response), &failure) == nil && failure.Error == statusConflict {
		return outcome{Status: statusConflict, IsFinal: true}
	}
	if e.HTTPStatus != http.StatusOK || xml.Unmarshal([]byte(e.Response), &result) != nil {
		return outcome{}
	}
	result.TransferID, result.IsFinal = e.Header.Get("Puddlewick-Transfer-Id"), e.Header.Get("Puddlewick-Is-Final") == "true"
	return result
}
