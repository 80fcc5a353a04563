package outbox_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// replaceResponses gives each request to one of the first nodeCount nodes the body that respond returns, unless that is nil.
func (f *fixture) replaceResponses(nodeCount int, respond func(*http.Request) []byte) http.RoundTripper {
	return sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		isSelected := func(node *sdktest.Node) bool { return strings.HasPrefix(request.URL.String(), node.URL()) }
		if slices.ContainsFunc(f.Nodes[:nodeCount], isSelected) && request.Context().Err() == nil {
			if body := respond(request); body != nil {
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body)), Request: request}, nil
			}
		}
		return f.RoundTrip(request)
	})
}

// Each page is empty, and ends one index further. If every node does that, the outbox reads the blocks.
func TestEndlessFeedStopsNoPayment(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		runFixture(t, func(f *fixture) {
			f.payAndAge()
			var pageCount atomic.Int32
			box := f.openThrough(f.newPath(), 0, f.replaceResponses(nodeCount, func(request *http.Request) []byte {
				var cursor sdk.Cursor
				if cursor.UnmarshalText([]byte(request.URL.Query().Get("cursor"))) != nil {
					return nil
				}
				pageCount.Add(1)
				time.Sleep(10 * time.Millisecond)
				cursor.Index++
				return fmt.Appendf(nil, `{"data":[],"next_cursor":"%s"}`, cursor)
			}))
			f.requireConflict(box, repeatedPayments)
			f.sendUntilFinalized(box, unpaidPayments)
			if count := pageCount.Load(); count > int32(100*nodeCount) {
				f.t.Errorf("nodeCount=%d: %d pages were requested, expected at most 100 for each node", nodeCount, count)
			}
		})
	}
}

// Nodes of version 0.3.0 refuse a cursor with a chain's id.
func TestOutboxCatchesUpThroughNodesWithoutBoundCursors(t *testing.T) {
	t.Parallel()
	runOnVersion2(t, func(f *fixture) {
		f.payAndAge()
		box := f.openThrough(f.newPath(), 0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if strings.Count(request.URL.Query().Get("cursor"), "-") > 1 {
				request.URL.RawQuery = "cursor=malformed"
			}
			return f.RoundTrip(request)
		}))
		f.requireConflict(box, repeatedPayments)
	})
}

// The head has 40 unsigned ancestors, each with 65,536 transfers of the member or of another one.
func TestForgedBranchIsNotReadToItsEnd(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it hashes 4.5 million transfers")
	}
	const blockCount, transferCount = 40, 1 << 16
	for name, test := range map[string]struct {
		sender, nodeCount, maxBlockCount int
	}{"own_transfers": {0, 1, 9}, "other_transfers": {1, 1, 33}, "every_node": {0, 3, 27}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.advanceSlots(3)
				block := types.SignedBlock{Body: types.BlockBody{
					Transfers: slices.Repeat([]types.SignedTransfer{{Transfer: types.Transfer{Sender: uint64(test.sender)}}}, transferCount),
					Results:   make([]uint8, transferCount),
				}}
				bodyRoot, headers, headRoot := ssz.HashTreeRoot(&block.Body), map[string]types.BlockHeader{}, types.Root{}
				for index := range uint64(blockCount) {
					header := types.BlockHeader{Position: types.NewSegmentPosition(1000+index, 0, 1), ParentRoot: headRoot, BodyRoot: bodyRoot}
					headRoot = header.Root()
					headers["/puddlewick/v1/blocks/"+headRoot.String()] = header
				}
				var servedCount atomic.Int32
				transport := f.replaceResponses(test.nodeCount, func(request *http.Request) []byte {
					header, isForged := headers[request.URL.Path]
					if !isForged {
						return nil
					}
					servedCount.Add(1)
					return ssz.MarshalUnchecked(&types.SignedBlock{Header: header, Body: block.Body})
				})
				for _, node := range f.Nodes[:test.nodeCount] {
					node.SetBehavior(replaceInResponses("/headers/head", `"root":"\w+"`, `"root":"`+headRoot.String()+`"`))
				}
				nodes := f.NewPool(0, transport)
				f.requireNoError(f.openWith(f.newPath(), outbox.Options{Members: []uint64{0}, Nodes: nodes}).CatchUp(f.t.Context()))
				time.Sleep(time.Second)
				if count := servedCount.Load(); count == 0 || count > int32(test.maxBlockCount) {
					f.t.Errorf("%d forged blocks were downloaded, expected 1 to %d", count, test.maxBlockCount)
				}
				if url := nodes.GetCurrent().URL(); test.nodeCount == 1 && url == f.Nodes[0].URL() {
					f.t.Errorf("the pool uses %s, expected another node", url)
				}
			})
		})
	}
}

// The nodes have pruned the account's last transfer, and the first claims a further one.
func TestFalseNonceStopsNoAccount(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		box := f.openOutbox(f.newPath(), 0)
		f.sendUntilFinalized(box, outgoingPayments)
		for range 40 {
			f.Advance()
			time.Sleep(100 * time.Millisecond)
		}
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: prunedSlot})
		refuse := replaceInResponses("/v1/transfers", `"status":"pending"`, `"error":"nonce_reused"`).AlterResponse
		raiseNonce := replaceInResponses("/accounts/0", `"nonce":"1"`, `"nonce":"2"`).AlterResponse
		f.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: prunedSlot, WithholdsTransfers: true, AlterResponse: func(path string, body []byte) []byte {
			return raiseNonce(path, refuse(path, body))
		}})
		f.sendUntilFinalized(box, newPayments(0, 2, 1))
	})
}

// The account sends again after the archive's end. The outbox reads that block, and the nodes prune it.
func TestArchiveClosesAGapBeforeBlocksThatWereReadAndPruned(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		other := f.openOutbox(f.newPath(), 0)
		f.sendUntilFinalized(other, outgoingPayments)
		f.advanceSlots(40)
		f.requireNoError(other.CatchUp(f.t.Context()))
		f.archiveAndPrune(0)
		path, source, later := f.newPath(), f.Archive, newPayments(0, 2, 2)
		f.Archive = nil
		box := f.openWith(path, outbox.Options{Members: []uint64{0}})
		f.requireLookup(box, outgoingPayments, sdk.ErrHistoryUnavailable)
		f.advanceSlots(3)
		f.sendUntilFinalized(other, later)
		f.requireLookup(box, later, nil)
		for range 40 {
			f.Advance()
			time.Sleep(100 * time.Millisecond)
		}
		f.pruneBeforeCheckpoint()
		f.requireNoError(box.Close())
		f.Archive = source
		box = f.openWith(path, outbox.Options{Members: []uint64{0}})
		f.requireConflict(box, repeatedPayments)
		f.sendUntilFinalized(box, newPayments(0, 100, 1))
	})
}

// The archive has the member's only transfer, and ends long before the nodes' history.
func TestGapIsReadOnceAnEarlierRangeIsArchived(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.payAndAge()
		path := f.archiveAndPrune(0)
		f.advanceSlots(40)
		f.pruneBeforeCheckpoint()
		laterPath := f.archiveAndPrune(f.GetFinalizedPosition().GetSlot() - 1)
		box := f.openWith(f.newPath(), outbox.Options{Members: []uint64{0}})
		f.requireLookup(box, outgoingPayments, sdk.ErrHistoryUnavailable)
		f.requireNoError(errors.Join(os.RemoveAll(laterPath), os.Rename(path, laterPath)))
		time.Sleep(time.Minute)
		f.requireConflict(box, repeatedPayments)
	})
}

// The member has never paid, and the nodes have pruned the blocks after the first node's checkpoint.
func TestOldCheckpointOfOneNodeStopsNoPayment(t *testing.T) {
	t.Parallel()
	for _, hasAnchor := range []bool{false, true} {
		runFixture(t, func(f *fixture) {
			f.advanceSlots(12)
			anchor, _, err := f.Nodes[0].NewClient().GetBytes(f.t.Context(), "/puddlewick/v1/anchor")
			f.requireNoError(err)
			f.advanceSlots(60)
			f.pruneBeforeCheckpoint()
			box := f.openThrough(f.newPath(), 0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
				switch {
				case request.URL.String() != f.Nodes[0].URL()+"/puddlewick/v1/anchor":
				case hasAnchor:
					return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(anchor)), Request: request}, nil
				default:
					request.URL.Path = "/puddlewick/v1/accounts/999" // It gives 404.
				}
				return f.RoundTrip(request)
			}))
			f.sendUntilFinalized(box, outgoingPayments)
		})
	}
}
