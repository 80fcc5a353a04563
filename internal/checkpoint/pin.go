package checkpoint

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Pin is a value of a node's --wss-checkpoint (SYNC-PIN-1).
type Pin struct {
	BlockRoot types.Root
	Epoch     uint64
}

// ParsePin reads 0x<block root>:<epoch>.
func ParsePin(text string) (pin Pin, err error) {
	rootText, epochText, _ := strings.Cut(strings.ToLower(strings.TrimSpace(text)), ":")
	pin.Epoch, err = strconv.ParseUint(epochText, 10, 64)
	if err != nil || pin.Epoch > math.MaxInt32 || pin.BlockRoot.UnmarshalText([]byte(rootText)) != nil {
		return Pin{}, fmt.Errorf("pin=%.100q, expected 0x<block root>:<epoch>", text)
	}
	return pin, nil
}

// CheckPin proves that a verified bundle continues the chain of an earlier pin, so that its own pin protects a node
// as well as that one. It reads every header between the two, from the node or its archive.
func (v *Verifier) CheckPin(ctx context.Context, client *sdk.Client, bundle *types.CheckpointBundle, pin Pin) error {
	pinned, boundary := bundle.Block.Header, types.NewPlainPosition(pin.Epoch*v.config.SlotsPerEpoch)
	if pinned.Position.IsAfter(boundary) {
		var first, last types.BlockHeader
		for header, err := range client.ReadHeaders(ctx, types.NewSegmentPosition(boundary.GetSlot(), 0, 1), pinned.Position) {
			if err != nil {
				return fmt.Errorf("read the headers since the pin of epoch=%d: %w", pin.Epoch, err)
			}
			if last == (types.BlockHeader{}) {
				first = header
			}
			last = header
		}
		if last != pinned {
			return fmt.Errorf("the headers of %s do not lead to its checkpoint with root=%s", client.URL(), pinned.Root())
		}
		var err error
		pinned, err = client.GetParentHeader(ctx, first)
		if err != nil {
			return err
		}
	}
	if pinned.Root() != pin.BlockRoot {
		return fmt.Errorf("SYNC-PIN-1: the chain of %s has root=%s up to epoch=%d, expected the pin's %s", client.URL(), pinned.Root(), pin.Epoch, pin.BlockRoot)
	}
	return v.checkPinnedSets(bundle, pinned.SetsRoot)
}

// checkPinnedSets refuses a descendant of the pinned block that a set has signed which was retired by then.
// The sets that lead to the bundle's record must include the pinned block's.
func (v *Verifier) checkPinnedSets(bundle *types.CheckpointBundle, setsRoot types.Root) error {
	verifier := new(*v.proofs)
	if err := verifier.AddHandoffs(bundle.Handoffs.Records...); err != nil {
		return err
	}
	record := bundle.Anchor.Record
	for _, record := range slices.Backward(append(slices.Clip(bundle.Handoffs.Records[:record.SetNumber]), record)) {
		sets, err := verifier.VerifyRecord(&record)
		if err != nil {
			return err
		}
		if ssz.HashTreeRoot(&sets) == setsRoot || ssz.HashTreeRoot(&types.Sets{SetNumber: sets.SetNumber, Active: sets.Active}) == setsRoot {
			return nil
		}
	}
	return fmt.Errorf("PROOF-8: %w: the checkpoint's set_number=%d does not succeed the pinned block's sets_root=%s",
		sdk.ErrRetiredSet, record.SetNumber, setsRoot)
}
