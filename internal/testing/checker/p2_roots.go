package checker

import (
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// checkStateRoots checks P2: each checkpoint, state root and downloaded state that a node reported is
// the reference's. An unfinalized block's state root is compared with its signed header.
func (a *audit) checkStateRoots() {
	clients := map[string]bool{}
	lastEpochs := map[int]uint64{}
	for _, event := range a.Events {
		switch {
		case event.Kind == recording.KindCheckpoint:
			a.checkCheckpoint(event)
			lastEpochs[event.Node] = event.Epoch
			if event.Epoch > 0 {
				clients[a.Manifest.Nodes[event.Node].Client] = true
			}
		case event.Kind == recording.KindStateDigest:
			a.countObservation(P2)
			if expected := a.getCheckpoint(event.Epoch).stateDigest; event.Digest != expected {
				a.addViolation(P2, "%s served a state for epoch=%d with sha256=%s, expected %s",
					a.describeNode(event.Node, event.TimeMs), event.Epoch, event.Digest, expected)
			}
		case event.Root != types.Root{}:
			a.checkReportedBlock(event)
		}
	}
	for node, last := range a.getLastProbes() {
		if expected := a.config.Epoch(last.FinalizedSlot); last.State == recording.StateReady && lastEpochs[node] < expected {
			a.addViolation(Recording, "the last checkpoint of node=%d has epoch=%d, expected %d", node, lastEpochs[node], expected)
		}
	}
	a.markExercised(P2, len(clients) > 1)
}

// getCheckpoint returns the latest finalized block at or before the plain position of epoch's first slot (FC-FINAL-4).
func (a *audit) getCheckpoint(epoch uint64) finalizedBlock {
	return a.finalized[a.getHeightUpTo(types.NewPlainPosition(epoch*a.config.SlotsPerEpoch))]
}

func (a *audit) checkCheckpoint(event recording.Event) {
	a.countObservation(P2)
	expected := a.getCheckpoint(event.Epoch)
	if event.Slot != expected.header.Position.GetSlot() || event.Root != expected.root || event.StateRoot != expected.header.StateRoot {
		a.addViolation(P2, "%s reports epoch=%d with slot=%d block_root=%s state_root=%s, expected slot=%d block_root=%s state_root=%s (FC-FINAL-4)",
			a.describeNode(event.Node, event.TimeMs), event.Epoch, event.Slot, event.Root, event.StateRoot,
			expected.header.Position.GetSlot(), expected.root, expected.header.StateRoot)
	}
}

func (a *audit) checkReportedBlock(event recording.Event) {
	header, ok := a.signedHeaders[event.Root]
	if !ok {
		a.addViolation(Recording, "%s reports block slot=%d root=%s, which is in no signature log", a.describeNode(event.Node, event.TimeMs), event.Slot, event.Root)
		return
	}
	if event.Kind == recording.KindImport {
		return
	}
	a.countObservation(P2)
	if event.Slot != header.Position.GetSlot() || event.StateRoot != header.StateRoot {
		a.addViolation(P2, "%s reports block root=%s with slot=%d state_root=%s in a %s, expected slot=%d state_root=%s",
			a.describeNode(event.Node, event.TimeMs), event.Root, event.Slot, event.StateRoot, event.Kind, header.Position.GetSlot(), header.StateRoot)
	}
}
