package node

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/polls"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// pendingEcho is a head that is gossiped at the monotonic time dueAt, or at a poll on its parent, unless it has a certificate by then.
type pendingEcho struct {
	head  *chain.Entry
	dueAt time.Duration
}

// HandlePollFrame implements signerport.Node.
func (n *core) HandlePollFrame(origin grid.Origin, groupID uint64, kind uint8, payload []byte) error {
	return n.polls.HandleFrame(polls.Sender{Origin: origin, GroupID: groupID}, kind, payload)
}

// SendFrame implements polls.Host.
func (n *core) SendFrame(receiver grid.Origin, frame wire.Frame) {
	if receiver.IsSigner() {
		n.signers.SendFrame(receiver, frame)
	} else {
		n.SendLinkFrame(receiver.Key, frame)
	}
}

// SendToSigners implements polls.Host.
func (n *core) SendToSigners(frame wire.Frame) { n.signers.SendToAll(frame) }

// HandleAttempt implements polls.Host.
func (n *core) HandleAttempt() { n.echoSignal.Notify() }

// scheduleEcho starts the certificate timeout of a new head, and cancels that of the previous head.
func (n *core) scheduleEcho(head *chain.Entry) {
	if n.chain.GetSegmentLimit() == 1 {
		n.echo.Store(nil)
		return
	}
	n.echo.Store(&pendingEcho{head: head, dueAt: n.clock.Elapsed() + n.getCertificateTimeout()})
	n.echoSignal.Notify()
}

// echoUncertifiedHead applies POLL-ECHO-1, and returns the time after which to call it again.
func (n *core) echoUncertifiedHead() time.Duration {
	pending := n.echo.Load()
	if pending == nil {
		return clock.Never
	}
	head := pending.head
	if wait := pending.dueAt - n.clock.Elapsed(); wait > 0 && !n.polls.HasAttemptOn(head.Header.ParentRoot) {
		return wait
	}
	if !n.echo.CompareAndSwap(pending, nil) || n.chain.FindCertificate(head) != nil || n.validator.HasGossipedBlock(head.Root) ||
		n.network.IsOlderThan(head.Header.GetSlot(), 1, n.clock.Now()) || !n.IsReady() {
		return clock.Never
	}
	if block, err := n.chain.Tree.ReadBlock(head); err != nil {
		n.logger.Warn("cannot read the uncertified head", "root", head.Root, "error", err)
	} else {
		n.gossipOwnBlock(block)
	}
	return clock.Never
}
