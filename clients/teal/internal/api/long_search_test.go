package api

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestExhaustedSearchBudgetRejectsOnlySubmissionsThatNeedPredecessors(t *testing.T) {
	const blockCount, busyHost, otherHost = 130, "192.0.2.1", "192.0.2.2"
	builder, random := testchain.New(t, 4, 1, 8), rand.New(rand.NewPCG(1, 2))
	server := startServerAt(t, builder, blockCount)
	for range blockCount {
		testchain.Check(t, server.node.Chain.ImportFetched(builder.Extend(1, state.Candidates{}, builder.SignSequence(random, 0))))
	}
	testchain.WaitUntil(t, "the node is ready", func() bool {
		return server.node.Chain.FinishPass(syncer.Pass{SyncingSince: server.node.EvaluateSnapshot().StateSince, IsSettled: true}).IsReady
	})
	newSubmission := func(host string, transfers types.Transfers) *call {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(transfers))
		request.RemoteAddr = fmt.Sprintf("%s:1", host)
		request.Header.Set("Content-Type", mediaSSZ)
		return &call{Server: server, writer: pacedWriter{httptest.NewRecorder()}, request: request, snapshot: server.node.EvaluateSnapshot()}
	}
	for range longSearchBudgetItems / minLongSearchItems {
		testchain.Check(t, newSubmission(busyHost, nil).reserveLongSearch(1))
	}
	sequence := builder.SignSequence(random, 0, 0)
	for _, test := range []struct {
		name, host          string
		transfer            types.Transfers
		isRejected          bool
		expectedQueueLength int
	}{
		{"missing predecessors", busyHost, sequence[:types.TransferSize], true, 0},
		{"no predecessors", busyHost, builder.SignSequence(random, 1), false, 1},
		{"another source", otherHost, sequence[:types.TransferSize], false, 1},
		{"held predecessors", busyHost, sequence[types.TransferSize:], false, 2},
	} {
		submission := newSubmission(test.host, test.transfer)
		submitErr := submission.postTransfers()
		submission.releaseBudgets()
		response, isAPIError := errors.AsType[*apiError](submitErr)
		queue, err := server.node.Transfers.ReadQueue(test.transfer.Get(0).GetSender(), 0, maxBatchItems)
		testchain.Check(t, err)
		if isRejected := isAPIError && response.Code == http.StatusTooManyRequests; isRejected != test.isRejected || queue.Len() != test.expectedQueueLength {
			t.Errorf("%s: error=%v and queueLength=%d, expected isRejected=%t and %d", test.name, submitErr, queue.Len(), test.isRejected, test.expectedQueueLength)
		}
	}
}
