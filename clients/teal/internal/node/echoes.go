package node

import (
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
)

// echoService gossips a head that gets no certificate, since its builder may have failed during the push (POLL-ECHO-1).
// The ChainService's lock guards it, and its methods other than noteAttempt require that lock.
type echoService struct {
	node *Node
	// timer is due when the head should have a certificate. It is nil before the first head that could need an echo.
	timer *time.Timer
}

func (e *echoService) noteHead(head *chain.Entry) {
	n := e.node
	e.stopTimer()
	if !e.needsEcho(head) {
		return
	}
	e.timer = time.AfterFunc(n.segmentLinks.getCertificateTimeout(), func() { n.Chain.withLock(func() { e.gossipHead(head) }) })
	e.gossipIfPolled()
}

// noteCertificate saves the timer's wake-up once the head needs no echo.
func (e *echoService) noteCertificate() {
	if !e.needsEcho(e.node.Chain.chain.GetHead()) {
		e.stopTimer()
	}
}

func (e *echoService) stopTimer() {
	if e.timer != nil {
		e.timer.Stop()
	}
}

// noteAttempt must follow the first frame of an attempt. It does not block.
func (e *echoService) noteAttempt() { go e.node.Chain.withLock(e.gossipIfPolled) }

func (e *echoService) gossipIfPolled() {
	if head := e.node.Chain.chain.GetHead(); e.node.polls.hasAttemptOn(head.Header.ParentRoot) {
		e.gossipHead(head)
	}
}

func (e *echoService) needsEcho(head *chain.Entry) bool {
	service, tree := e.node.Chain, e.node.Chain.chain
	isRecentSegment := e.node.GetSegmentLimit() > 1 && head.Header.Position.IsSegment() && int64(head.Header.GetSlot()) >= e.node.GetClockSlot()-1
	return isRecentSegment && head == tree.GetHead() && service.isReady() &&
		head != tree.GetFinalized() && !tree.HasCertificate(head.GetVoteData()) && !service.validator.IsGossiped(&head.Header)
}

func (e *echoService) gossipHead(head *chain.Entry) {
	if n := e.node; e.needsEcho(head) {
		block, err := n.store.GetBlock(head.Root)
		n.ExitOnError(err)
		n.Gossip.gossipBlock(block)
	}
}
