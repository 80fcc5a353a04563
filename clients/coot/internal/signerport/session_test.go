package signerport

import (
	"log/slog"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const clockSlot = 10

// countingNode is a ready node that counts the work that reaches it.
type countingNode struct {
	Node
	buildCount, voteCount int
}

func (*countingNode) RefreshState() syncer.State { return syncer.Ready }

func (*countingNode) IsDialable() bool { return true }

func (*countingNode) HandleSignerAttached(grid.Origin, uint64) {}

func (*countingNode) DistortSignerFrames(frames []wire.Frame) []wire.Frame { return frames }

func (n *countingNode) SubmitVote(grid.Origin, *types.SubmittedVote) { n.voteCount++ }

func (n *countingNode) BuildBlock(uint64, uint64) *types.Block {
	n.buildCount++
	return nil
}

type recordingConnection struct {
	goodbye *types.Goodbye
	kinds   []uint8
}

func (c *recordingConnection) Send(frames ...wire.Frame) {
	for _, frame := range frames {
		c.kinds = append(c.kinds, frame.Kind)
	}
}

func (c *recordingConnection) CloseWithGoodbye(goodbye *types.Goodbye) { c.goodbye = goodbye }

func newPort(t *testing.T) (*Port, *countingNode) {
	network, node := testchain.New(t, 1, 1), new(countingNode)
	network.Clock.Set(network.GetSlotStart(clockSlot))
	return New(network.OpenChain(new(memstore.Store), chain.Options{}), network.Clock, node, 1, slog.New(slog.DiscardHandler)), node
}

// attachSigner attaches a signer of member 1, which owns group 1.
func attachSigner(port *Port, groupID uint64) (*Session, *recordingConnection, error) {
	connection := new(recordingConnection)
	session, err := port.AttachSigner(connection, types.EdKey{1}, 1, types.Encode(&types.Attach{GroupID: groupID}))
	return session, connection, err
}

func TestAnotherMembersGroupIsRefused(t *testing.T) {
	port, _ := newPort(t)
	_, connection, err := attachSigner(port, 2)
	if err == nil || connection.goodbye == nil || connection.goodbye.Reason != types.GoodbyeBadCredential || port.CountSigners() != 0 {
		t.Fatalf("SERVE-10: error=%v goodbye=%+v, expected a refusal for the credential", err, connection.goodbye)
	}
}

func TestBuildsAreLimitedBySlotAndByGroup(t *testing.T) {
	port, node := newPort(t)
	requestBuild := func(slot uint64) {
		session, _, err := attachSigner(port, 1)
		if err != nil {
			t.Fatal(err)
		}
		task, err := session.HandleFrame(direct.KindBuildRequest, types.Encode(&types.BuildRequest{Slot: slot}))
		if err != nil {
			t.Fatal(err)
		}
		task()
	}
	for _, slot := range []uint64{clockSlot - 2, clockSlot + 2, 1 << 63} {
		requestBuild(slot)
	}
	if node.buildCount != 0 {
		t.Fatalf("SERVE-5: build_count=%d for distant slots, expected 0", node.buildCount)
	}
	for range 2 * maxRequestsPerSegment {
		requestBuild(clockSlot)
	}
	if node.buildCount != maxRequestsPerSegment {
		t.Fatalf("SERVE-5: build_count=%d over all connections, expected %d", node.buildCount, maxRequestsPerSegment)
	}
}

func TestVoteForAnotherGroupBansTheKey(t *testing.T) {
	port, node := newPort(t)
	session, _, err := attachSigner(port, 1)
	if err != nil {
		t.Fatal(err)
	}
	_, voteErr := session.HandleFrame(direct.KindVote, types.Encode(&types.SubmittedVote{Vote: types.PointVote{GroupID: 2}}))
	_, _, attachErr := attachSigner(port, 1)
	if voteErr == nil || attachErr == nil || node.voteCount != 0 {
		t.Fatalf("SERVE-10: vote_error=%v attach_error=%v vote_count=%d, expected two errors and no vote", voteErr, attachErr, node.voteCount)
	}
}
