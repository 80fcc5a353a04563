package core

import (
	"math/rand/v2"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/internal/signer/signertest"
	"puddlewick.example/puddlewick/protocol/types"
)

// randomRun drives a signer with forks, node failures, crashes, clock steps and lost disks, and
// judges each signature by predicates that share no code with the signer.
type randomRun struct {
	*harness
	random *rand.Rand
	// canLoseDisk selects lost records with a right clock, and otherwise wrong clocks with an intact record.
	canLoseDisk bool
	blocks      []*signertest.Block
	offerers    map[types.Root]map[int]bool // the clients that hold each block
	voted       []*signertest.Block
	// lockedFrom is the index in voted from which sources may not decrease: a lost disk loses the lock.
	lockedFrom int
	// finalizeSlot is that of the latest finalize vote since a disk was lost.
	finalizeSlot uint64
	counts       map[string]int
}

func (r *randomRun) checkSignature(entry LogSignature) {
	clockSlot := uint64(r.config.Chain.SlotAt(r.readTime().UnixMs))
	if entry.Header != nil {
		r.counts["blocks"]++
		for _, earlier := range r.logged {
			if earlier.Header != nil && earlier.Header.Header.Position.GetSlot() == entry.Header.Header.Position.GetSlot() {
				r.t.Fatalf("STF-EVIDENCE-1: two blocks for slot %d", entry.Header.Header.Position.GetSlot())
			}
		}
		if entry.Header.Header.Position.GetSlot() > clockSlot+1 {
			r.t.Fatalf("SIGNER-CLOCK-1: block slot=%d at clock_slot=%d", entry.Header.Header.Position.GetSlot(), clockSlot)
		}
		return
	}
	vote := entry.Vote.Vote
	var block *signertest.Block
	for _, known := range r.blocks {
		if known.Root == vote.Data.BlockRoot {
			block = known
		}
	}
	if vote.Data.IsFinalize() {
		r.checkFinalizeVote(block, vote)
		return
	}
	if vote.Data.Source.Position.GetSlot() < r.finalizeSlot {
		r.t.Fatalf("SIGNER-LOCK-1: source.slot=%d after a finalize vote for slot %d", vote.Data.Source.Position.GetSlot(), r.finalizeSlot)
	}
	if len(r.offerers[block.Root]) < r.config.RequiredClients || vote.Data != block.NewOffer().Data || vote.Data.Position.GetSlot() > clockSlot+1 {
		r.t.Fatalf("SIGNER-AGREE-1, SIGNER-CLOCK-1: vote=%+v at clock_slot=%d, held by clients %v", vote, clockSlot, r.offerers[block.Root])
	}
	for index, earlier := range r.voted {
		slot := earlier.Header.Position.GetSlot()
		switch {
		case slot == vote.Data.Position.GetSlot():
			r.t.Fatalf("STF-EVIDENCE-1: two votes for slot %d", slot)
		case index >= r.lockedFrom && earlier.Header.JustifiedPosition.GetSlot() > vote.Data.Source.Position.GetSlot():
			r.t.Fatalf("SIGNER-VOTE-1: source.slot=%d after %d", vote.Data.Source.Position.GetSlot(), earlier.Header.JustifiedPosition.GetSlot())
		case vote.Commit && slot > vote.Data.Source.Position.GetSlot() && earlier.FindCheckpoint(slot) != block.FindCheckpoint(slot):
			r.t.Fatalf("SIGNER-VOTE-2: commit in slot %d contradicts the vote in slot %d", vote.Data.Position.GetSlot(), slot)
		}
	}
	r.voted = append(r.voted, block)
	r.counts[map[bool]string{true: "commit votes", false: "plain votes"}[vote.Commit]]++
}

func (r *randomRun) checkFinalizeVote(block *signertest.Block, vote types.Vote) {
	index := slices.IndexFunc(r.voted, func(voted *signertest.Block) bool { return voted.Root == block.Root })
	if index < 0 || vote != types.NewFinalizeVote(block.Header).Encode() {
		r.t.Fatalf("SIGNER-FINALIZE-1: vote=%+v, expected the finalize vote of a block with a block vote", vote)
	}
	for _, later := range r.voted[index:] {
		for later.Header.Position.GetSlot() > block.Header.Position.GetSlot() {
			later = later.Parent
		}
		if later.Root != block.Root {
			r.t.Fatalf("SIGNER-FINALIZE-1: finalize vote for slot %d after a vote on another branch", block.Header.Position.GetSlot())
		}
	}
	r.finalizeSlot = block.Header.Position.GetSlot()
	r.counts["finalize votes"]++
}

// reportCertified may report any recent block: safety does not depend on these reports.
func (r *randomRun) reportCertified() {
	block := r.blocks[max(0, len(r.blocks)-1-r.random.IntN(3))]
	for _, index := range r.random.Perm(len(r.nodes))[r.random.IntN(3):] {
		r.sendMessage(index, block.NewCertified())
	}
}

func (r *randomRun) offerBlock(block *signertest.Block, index int) {
	if r.offerers[block.Root] == nil {
		r.offerers[block.Root], r.blocks = map[int]bool{}, append(r.blocks, block)
	}
	r.offerers[block.Root][index%3] = true
	r.importBlock(block, index)
}

func (r *randomRun) addRandomBlock() {
	parent := r.blocks[max(0, len(r.blocks)-1-r.random.IntN(4))]
	slot := r.getSlot() + uint64(r.random.IntN(5)) - 2
	if slot <= parent.Header.Position.GetSlot() {
		return
	}
	justifiedSlot := parent.Header.JustifiedPosition.GetSlot()
	if r.random.IntN(2) == 0 {
		justifiedSlot = parent.Header.Position.GetSlot()
	}
	block := parent.Extend(slot, justifiedSlot, byte(r.random.IntN(2)))
	for _, index := range r.random.Perm(len(r.nodes))[r.random.IntN(len(r.nodes)):] {
		r.offerBlock(block, index)
	}
}

func (r *randomRun) takeStep() {
	index := r.random.IntN(len(r.nodes))
	node := r.nodes[index]
	switch draw := r.random.IntN(100); {
	case draw < 40:
		r.addRandomBlock()
		if draw < 10 {
			r.reportCertified()
		}
	case draw < 68:
		r.advanceTime(r.random.Int64N(testSlotMs))
	case draw < 74:
		r.scheduleProposal(r.getSlot() + r.random.Uint64N(2))
	case draw < 76:
		r.killNode(index)
	case draw < 78:
		node.state = uint8(r.random.IntN(3))
	case draw < 79:
		node.isPaused = true
	case draw < 81:
		node.confirm = []func(types.Root) *direct.ConfirmResponse{neverConfirm, answerWith(direct.VerdictMismatch)}[r.random.IntN(2)]
	case draw < 82:
		node.clockOffsetMs = (r.random.Int64N(15) - 7) * testSlotMs
	case draw < 94:
		r.repairNode(node)
	case draw < 96:
		r.actionsUntilCrash = 1 + r.random.IntN(6)
	case draw < 98 && r.canLoseDisk:
		r.disk = protection.Record{LastVoteSlot: r.random.Uint64N(r.disk.LastVoteSlot + 1)}
		r.lockedFrom, r.finalizeSlot = len(r.voted), 0
		r.restartSigner()
	case !r.canLoseDisk:
		// Every clock steps together in half of the cases, which only the record protects against.
		r.skewMs = (r.random.Int64N(13) - 6) * testSlotMs * r.random.Int64N(2)
		if r.random.IntN(2) == 0 {
			for _, node := range r.nodes {
				node.clockOffsetMs = r.skewMs
			}
			r.restartSigner()
		}
	}
}

func (r *randomRun) repairNode(node *mockNode) {
	node.isDown, node.isPaused, node.state, node.clockOffsetMs, node.confirm = false, false, direct.StateReady, 0, answerWith(direct.VerdictConfirmed)
}

// requireRecovery ends every fault and expects a commit vote once the highest possible fence has passed.
func (r *randomRun) requireRecovery() {
	r.skewMs, r.actionsUntilCrash = 0, 0
	head := r.blocks[0]
	for _, block := range r.blocks {
		if block.Header.Outranks(head.Header) {
			head = block
		}
	}
	for _, node := range r.nodes {
		r.repairNode(node)
	}
	r.advanceTime(2 * testSlotMs)
	for range 13 {
		r.advanceTime(testSlotMs)
		head = head.ExtendCertified(r.getSlot(), 0)
		for index := range r.nodes {
			r.offerBlock(head, index)
		}
	}
	if votes := r.listVotes(); len(votes) == 0 || votes[len(votes)-1].Vote != (types.Vote{Data: head.NewOffer().Data, Commit: true}) {
		r.t.Fatalf("no commit vote for the head at slot %d; record=%+v", head.Header.Position.GetSlot(), r.disk)
	}
	r.requireCurrentNodes(0, 1, 2)
}

type seedFailer struct {
	*testing.T
	seed uint64
}

func (s seedFailer) Fatalf(format string, arguments ...any) {
	s.Helper()
	s.T.Fatalf("seed %d: "+format, append([]any{s.seed}, arguments...)...)
}

func runRandomHistory(t *testing.T, seed uint64, counts map[string]int) {
	r := &randomRun{random: rand.New(rand.NewPCG(seed, 0)), canLoseDisk: seed%2 == 0, offerers: map[types.Root]map[int]bool{}, counts: counts}
	r.harness = newHarness(seedFailer{t, seed}, 6, 3)
	r.blocks, r.observeSignature = []*signertest.Block{r.head}, r.checkSignature
	for range 400 {
		r.takeStep()
		if len(r.core.connections) > 2*len(r.core.lists) {
			r.t.Fatalf("%d connections, expected at most two for each client", len(r.core.connections))
		}
	}
	r.requireRecovery()
}

func TestRandomHistoriesCommitNoOffenceAndRecover(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(150) {
		runRandomHistory(t, seed, counts)
	}
	t.Log(counts)
	for _, kind := range []string{"blocks", "commit votes", "plain votes", "finalize votes"} {
		if counts[kind] < 100 {
			t.Errorf("the histories have %d %s, expected at least 100", counts[kind], kind)
		}
	}
}

func FuzzRandomHistory(f *testing.F) {
	f.Add(uint64(1000))
	f.Fuzz(func(t *testing.T, seed uint64) { runRandomHistory(t, seed, map[string]int{}) })
}
