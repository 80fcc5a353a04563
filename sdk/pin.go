package sdk

import (
	"fmt"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// Pin names a validator set and the position of a block at which it was active. A verifier with a pin accepts no
// block after that position from an earlier set (PROOF-8). The zero value pins nothing.
// Its text form is SET_NUMBER:POSITION:ROOT.
type Pin struct {
	SetNumber uint64         `json:"set_number"`
	Position  types.Position `json:"position"`
	// Root commits to the changes that lead to the set. Retired keys could forge a set with any number.
	Root types.Root `json:"root"`
}

func (p Pin) String() string { return fmt.Sprintf("%d:%d:%s", p.SetNumber, p.Position, p.Root) }

// MarshalText implements encoding.TextMarshaler.
func (p Pin) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Pin) UnmarshalText(text []byte) error {
	setText, rest, _ := strings.Cut(strings.ToLower(strings.TrimSpace(string(text))), ":")
	positionText, rootText, _ := strings.Cut(rest, ":")
	setNumber, setError := strconv.ParseUint(setText, 10, 64)
	position, positionError := strconv.ParseUint(positionText, 10, 64)
	var root types.Root
	rootError := root.UnmarshalText([]byte(rootText))
	if setError != nil || positionError != nil || position >= 2*types.SegmentBase || rootError != nil {
		return fmt.Errorf("pin=%.120q, expected SET_NUMBER:POSITION:ROOT as `puddlewick receipt pin` prints it", text)
	}
	*p = Pin{setNumber, types.DecodePosition(position), root}
	return nil
}

// computePinRoot hashes only the deltas, because nodes may keep different records of one handoff.
func computePinRoot(handoffs []types.FinalizedRecord) (root types.Root) {
	for index := range handoffs {
		root = ssz.HashPair(root, ssz.HashTreeRoot(&handoffs[index].Delta))
	}
	return root
}

// checkHandoffs refuses a chain of handoffs that reaches the pin's set number with another set.
func (p Pin) checkHandoffs(handoffs []types.FinalizedRecord) error {
	if uint64(len(handoffs)) >= p.SetNumber && computePinRoot(handoffs[:p.SetNumber]) != p.Root {
		return fmt.Errorf("PROOF-8: %w: the handoffs do not lead to the validator set of pin=%s", ErrRetiredSet, p)
	}
	return nil
}

// GetPin returns the latest validator set that the verifier has seen. Store it, and pass it to AddPin after a restart.
func (v *Verifier) GetPin() Pin {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.pin
}

// AddPin makes the verifier trust pin. It fails if the verifier has seen another set with that number.
func (v *Verifier) AddPin(pin Pin) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := pin.checkHandoffs(v.handoffs); err != nil {
		return err
	}
	if pin.SetNumber > v.pin.SetNumber {
		v.pin, v.provedSources, v.waypoints = pin, nil, nil
	}
	return nil
}

// checkRetirement applies PROOF-8, with the pin and the verified handoffs as the known points. It needs the mutex.
func (v *Verifier) checkRetirement(record *types.FinalizedRecord) error {
	// The source's header may be older than the proof, but a forged one may claim any position.
	position := types.MaxPosition(record.Proof.GetHorizon(v.chain.Config), record.SourceHeader.Position)
	points := []proofs.KnownPoint{{Position: v.pin.Position, SetNumber: v.pin.SetNumber}}
	for index := record.SetNumber; index < uint64(len(v.handoffs)); index++ {
		source := &v.handoffs[index].SourceHeader
		points = append(points, proofs.KnownPoint{Position: source.Position, SetNumber: index, PendingSetsRoot: source.SetsRoot})
	}
	for _, point := range points {
		if err := point.CheckSigners(record, position); err != nil {
			return fmt.Errorf("%w: %w", ErrRetiredSet, err)
		}
	}
	return nil
}
