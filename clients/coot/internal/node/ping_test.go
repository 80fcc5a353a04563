package node

import (
	"context"
	"errors"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// pingEnvironment has a live peer for each outcome, and an unverified one. The test runs its jobs.
type pingEnvironment struct {
	environment
	outcomes []error
	jobs     []func()
}

func (e *pingEnvironment) ListStatuses() (peers []wire.PeerStatus) {
	for index := range e.outcomes {
		peers = append(peers, wire.PeerStatus{Key: types.EdKey{byte(index)}})
	}
	return append(peers, wire.PeerStatus{Member: wire.GetUnverifiedMember(types.EdKey{})})
}

func (e *pingEnvironment) StartJob(job func()) { e.jobs = append(e.jobs, job) }

func (e *pingEnvironment) Request(_ context.Context, request *wire.Request) error {
	return e.outcomes[request.Peer[0]]
}

func TestPingEndsAfterTheLastLivePeer(t *testing.T) {
	for _, test := range []struct {
		outcomes []error
		expected bool
	}{
		{nil, true},
		{[]error{nil, wire.ErrUnavailable, wire.ErrInvalidRequest, wire.DecodeResponseError(wire.ResponseServerError, nil), wire.ErrDisconnected}, true},
		{[]error{wire.ErrTimeout, nil}, false},
		{[]error{nil, errors.New("stream reset")}, false},
	} {
		var results []bool
		peers := &pingEnvironment{outcomes: test.outcomes}
		(&core{coreOptions: coreOptions{environment: peers}}).PingPeers(func(haveAllAnswered bool) { results = append(results, haveAllAnswered) })
		for index, job := range peers.jobs {
			if len(results) > 0 {
				t.Fatalf("SERVE-12: outcomes=%v gave a result after %d requests", test.outcomes, index)
			}
			job()
		}
		if len(peers.jobs) != len(test.outcomes) || !slices.Equal(results, []bool{test.expected}) {
			t.Errorf("SERVE-12: outcomes=%v request_count=%d results=%v, expected %t", test.outcomes, len(peers.jobs), results, test.expected)
		}
	}
}
