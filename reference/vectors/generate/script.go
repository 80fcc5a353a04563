package generate

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/vectors"
)

// script writes one fork-choice case. Each step states its expected result, with positions as encoded integers.
type script struct {
	network
	caseName string
	run      *vectors.ForkChoiceRun
}

// addScript adds a case whose clock starts in clockSlot and whose steps write applies.
func (n network) addScript(name string, clockSlot uint64, passingRules string, write func(s script)) {
	s := script{n, name, vectors.StartForkChoice(n.encodedGenesis)}
	s.setSlot(clockSlot)
	write(s)
	s.expectProperty("recovery count", s.run.Store.GetRecoveryCount(), 0)
	n.appendCase(vectors.AssembleCase(n.name+"/"+name, s.run.Input, s.run.GetOutput(), s.run.Failures), passingRules)
}

func (s script) expectProperty(property string, actual, expected any) {
	s.requireEqual(fmt.Sprintf("%s: %s after step %d", s.caseName, property, len(s.run.Input.Steps)-1), actual, expected)
}

func (s script) setSlot(slot uint64) { s.run.SetClock(s.Config.SlotStartMs(slot)) }

func (s script) importBlock(block *signedBlock, result rule.Code) {
	s.expectProperty("result", s.run.ImportBlock(vectors.Encode(block)), string(result))
}

// importChain imports those ancestors of tip that are after the finalized block and not in the tree.
func (s script) importChain(tip snapshot) {
	for _, block := range s.GetAncestry(tip) {
		if _, found := s.run.Store.FindBlock(block.Root()); !found && block.Header.Position.IsAfter(s.run.Store.GetFinalized().Block.Header.Position) {
			s.importBlock(block, "ok")
		}
	}
}

func (s script) addRecord(r record, result rule.Code) {
	s.expectProperty("result", s.run.AddRecord(vectors.Encode(r)), string(result))
}

func (s script) publishMessage(topic string, message any, result string) {
	s.expectProperty("result", s.run.Publish(topic, vectors.Encode(message)), result)
}

func (s script) addCertificate(certificate types.Certificate, result rule.Code) {
	data := certificate.Data
	s.expectProperty("slot is current",
		!s.run.Store.IsFutureSlot(data.GetBlockPosition().GetSlot()) && !s.run.Store.IsOldSlot(data.GetBlockPosition().GetSlot()), true)
	s.expectProperty("result", s.run.AddCertificate(vectors.Encode(certificate)), string(result))
}

// addBlockProof adds the finalize votes of all groups for target.
func (s script) addBlockProof(target snapshot) {
	s.addCertificate(s.Finalize(target, builder.GetGroupIDs(target.State.Core.Sets)), "ok")
}

func (s script) expectHighest(position uint64) {
	highest, _ := s.run.Store.GetHighestCertificate()
	s.expectProperty("highest certificate", highest.Data.Position, position)
}

// addQuorum adds a certificate for target by exactly a quorum of the genesis set.
func (s script) addQuorum(target snapshot, commit bool) {
	commitIDs, plainIDs := ids{0, 2, 3, 5}, ids(nil)
	if !commit {
		commitIDs, plainIDs = plainIDs, commitIDs
	}
	s.addCertificate(s.Certify(target, commitIDs, plainIDs), "ok")
}

func (s script) expectProposal(slot uint64, parent snapshot, certified uint64) {
	s.expectProperty("proposal", s.run.Propose(slot), fmt.Sprintf("%s:%d", parent.Block.Root(), certified))
}

func (s script) expectHead(head snapshot) {
	s.expectProperty("head", s.run.Store.GetHead().Block.Root(), head.Block.Root())
}

func (s script) expectFinalized(finalized snapshot, horizon uint64, checkpoint snapshot) {
	s.expectProperty("finalized block", s.run.Store.GetFinalized().Block.Root(), finalized.Block.Root())
	s.expectProperty("finalized horizon", s.run.Store.GetFinalizedHorizon(), horizon)
	s.expectProperty("checkpoint", s.run.Store.GetCheckpoint().Root(), checkpoint.Block.Root())
}

func (s script) expectDiverged(isDiverged bool) {
	s.expectProperty("is_diverged", s.run.Store.IsDiverged(), isDiverged)
}

// citeFailure marks a rule that passes on another rule's code as shown failing.
func (s script) citeFailure(id string) {
	if !slices.Contains(s.run.Failures, id) {
		s.run.Failures = append(s.run.Failures, id)
	}
}

// extendPlain is extendThrough with certificates that contain no finality proof.
func (n network) extendPlain(tip snapshot, slots ...uint64) snapshot {
	for _, slot := range slots {
		var content body
		if tip.Block.Header.Position.GetSlot() > 0 {
			content = withCertificate(n.Certify(tip, nil, ids{0, 1, 2, 3, 4, 5, 6}))
		}
		tip = n.Extend(tip, slot, content)
	}
	return tip
}

// buildFailed returns a correctly signed block on parent with a wrong state root, and the state that its proposer meant.
func (n network) buildFailed(parent snapshot, slot uint64) snapshot {
	meant := n.extendPlain(parent, slot)
	return n.Remember(n.Alter(meant.Block, func(b *signedBlock) { b.Header.StateRoot[0] ^= 1 }), meant.State)
}
