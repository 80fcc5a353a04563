package outbox_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// fixture is a network of three nodes in a synctest bubble, where waiting takes no real time.
type fixture struct {
	*sdktest.Network
	t    *testing.T
	keys sdk.Keys
}

func runFixture(t *testing.T, test func(*fixture)) { runOnVersion(t, types.LatestVersion, test) }

func runOnVersion2(t *testing.T, test func(*fixture)) { runOnVersion(t, types.Version2, test) }

func runOnBothVersions(t *testing.T, test func(*fixture)) {
	for _, version := range []uint64{types.Version2, types.Version3} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) { runOnVersion(t, version, test) })
	}
}

func runOnVersion(t *testing.T, version uint64, test func(*fixture)) {
	runOnNetwork(t, sdktest.Options{Seed: 1, NodeCount: 3, ProtocolVersion: version}, test)
}

func runOnNetwork(t *testing.T, options sdktest.Options, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.New(options)
		test(&fixture{network, t, network})
	})
}

// listTransfers returns the finalized transfers with their results, also the ignored ones.
func (f *fixture) listTransfers() (items []sdk.FeedItem) {
	for _, snapshot := range f.GetFinalizedChain() {
		body := snapshot.Block.Body
		for index, signed := range body.Transfers {
			items = append(items, sdk.NewFeedItem(signed.Transfer, snapshot.Block.Header, uint64(index), body.Results[index]))
		}
	}
	return items
}

// countDecisions counts the finalized transfers with uetr that the ledger has not ignored.
func (f *fixture) countDecisions(uetr outbox.UETR) (count int) {
	for _, item := range f.listTransfers() {
		if outbox.UETR(item.Reference) == uetr && item.Status != sdk.StatusIgnored {
			count++
		}
	}
	return count
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) newPath() string { return filepath.Join(f.t.TempDir(), "outbox.db") }

func (f *fixture) openThrough(path string, node int, transport http.RoundTripper) *outbox.Outbox {
	f.t.Helper()
	return f.openWith(path, outbox.Options{Nodes: f.NewPool(node, transport)})
}

func (f *fixture) openWith(path string, options outbox.Options) *outbox.Outbox {
	f.t.Helper()
	options.Config, options.Nodes, options.Keys = f.Config, cmp.Or(options.Nodes, f.NewPool(0, f.Network)), f.keys
	box, err := outbox.Open(path, options)
	f.requireNoError(err)
	f.t.Cleanup(func() { f.requireNoError(box.Close()) })
	return box
}

func (f *fixture) openOutbox(path string, node int) *outbox.Outbox {
	f.t.Helper()
	return f.openThrough(path, node, f.Network)
}

// copyFile stands for a backup, a restore or a second copy.
func (f *fixture) copyFile(from, to string) string {
	content, err := os.ReadFile(from)
	f.requireNoError(err)
	f.requireNoError(os.WriteFile(to, content, 0o600))
	return to
}

// newPayments returns payments number first to first+count-1. A number determines the UETR and the amount.
func newPayments(sender uint64, first, count int) (batch []outbox.Payment) {
	for number := first; number < first+count; number++ {
		payment := outbox.Payment{Sender: sender, Recipient: uint64(number % sdktest.AccountCount), Amount: uint64(number + 1)}
		binary.BigEndian.PutUint64(payment.UETR[:], uint64(number+1)*0x9e3779b97f4a7c15)
		batch = append(batch, payment)
	}
	return batch
}

// trySend enqueues and delivers within 200 slots. The caller runs the slots, if the stage needs any.
func (f *fixture) trySend(box *outbox.Outbox, batch []outbox.Payment, stage outbox.Stage) ([]outbox.Result, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 200*time.Second)
	defer cancel()
	if _, err := box.Enqueue(ctx, batch); err != nil {
		return nil, err
	}
	return box.Deliver(ctx, batch, stage, nil)
}

func (f *fixture) sendUntilAcknowledged(box *outbox.Outbox, batch []outbox.Payment) []outbox.Result {
	f.t.Helper()
	results, err := f.trySend(box, batch, outbox.StageAcknowledged)
	f.requireNoError(err)
	return results
}

func (f *fixture) runHealthySlots() (stop func()) { return f.RunSlots(func(int) { f.Advance() }) }

// sendUntilFinalized sends a batch on a healthy network, and checks the results against the chain.
func (f *fixture) sendUntilFinalized(box *outbox.Outbox, batch []outbox.Payment) []outbox.Result {
	f.t.Helper()
	defer f.runHealthySlots()()
	results, err := f.trySend(box, batch, outbox.StageFinalized)
	f.requireNoError(err)
	f.requirePaidOnce(results)
	return results
}

func (f *fixture) advanceSlots(count int) {
	for range count {
		f.Advance()
	}
}

// requirePaidOnce first finalizes whatever any node still holds. No account may have decided a UETR
// twice, nor in version 3 a member, and each result must be that of the chain's transfer.
func (f *fixture) requirePaidOnce(results []outbox.Result) {
	f.t.Helper()
	f.advanceSlots(len(f.Nodes) + 2)
	type key struct {
		uetr   outbox.UETR
		sender uint64
	}
	items := map[key]sdk.FeedItem{}
	memberItems := map[key]sdk.FeedItem{}
	for _, item := range f.listTransfers() {
		if item.Status == sdk.StatusIgnored {
			continue
		}
		senderKey, memberKey := key{outbox.UETR(item.Reference), item.Sender}, key{outbox.UETR(item.Reference), item.Sender % sdktest.MemberCount}
		_, hasSenderDecided := items[senderKey]
		first, hasMemberDecided := memberItems[memberKey]
		if hasSenderDecided || hasMemberDecided && item.Writer != 0 {
			f.t.Fatalf("uetr=%s was paid in slot %d and again in slot %d", senderKey.uetr, first.BlockSlot, item.BlockSlot)
		}
		items[senderKey], memberItems[memberKey] = item, item
	}
	for _, result := range results {
		item, exists := items[key{result.UETR, result.Sender}]
		if !exists || !result.Finalized || item.Amount != result.Amount || item.Recipient != result.Recipient ||
			item.ID != result.ID || item.Status != result.Status || item.Reason != result.Reason || item.BlockRoot != result.BlockRoot || *item.Index != *result.Index {
			f.t.Fatalf("result=%+v, expected that of the chain's transfer %+v", result, item)
		}
	}
}
