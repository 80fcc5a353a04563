package syncer

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/proof"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Bundle is a verified CheckpointBundle, of which nothing is stored yet.
type Bundle struct {
	State     *state.State
	block     *types.Block
	record    *types.FinalizedRecord
	headers   []types.BlockHeader
	extension *chain.SetExtension
}

// VerifyBundle verifies an encoded CheckpointBundle.
func VerifyBundle(c *chain.Chain, encoding []byte) (*Bundle, error) {
	decoded, err := ssz.Decode[types.CheckpointBundle](encoding)
	if err != nil {
		return nil, err
	}
	return verifyDecodedBundle(c, decoded)
}

func verifyDecodedBundle(c *chain.Chain, decoded *types.CheckpointBundle) (_ *Bundle, err error) {
	if decoded.Version != 1 {
		return nil, rule.NewError("SYNC-BUNDLE-1", rule.CodeMalformed, "version=%d, expected 1", decoded.Version)
	}
	anchor := &decoded.Anchor
	bundle := &Bundle{record: new(anchor.Record), headers: append(slices.Clip(anchor.Headers), anchor.Record.SourceHeader), extension: c.Sets.StartExtension()}
	if err := bundle.extension.AddHandoffs(0, &decoded.Handoffs); err != nil {
		return nil, err
	}
	if err := bundle.extension.VerifyRecord(bundle.record); err != nil {
		return nil, err
	}
	bundle.block, bundle.State, err = proof.VerifyBundle(c.Rules, decoded)
	return bundle, err
}

// ApplyBundle implements SYNC-BUNDLE-1. If the bundle has to be checked against a pinned header
// that it does not contain, it waits until a peer has sent that header.
func (f *Fetcher) ApplyBundle(decoded *types.CheckpointBundle) error {
	if head := f.chain.GetView().Head.Header.Position; !head.IsZero() && decoded.Block.Header.Position.IsAtOrBefore(head) {
		return nil
	}
	bundle, err := verifyDecodedBundle(f.chain, decoded)
	if err != nil {
		return err
	}
	if f.chain.IsPinUnfinalized(f.chain.GetView()) && f.findPinnedHeader(bundle.headers) == nil {
		f.bundle.Store(bundle)
		return nil
	}
	return f.adoptBundle(bundle)
}

func (f *Fetcher) adoptBundle(bundle *Bundle) error {
	view := f.chain.GetView()
	if bundle.block.Header.Position.IsAtOrBefore(view.Head.Header.Position) {
		return nil
	}
	if isConflict, _ := compareRecentRoots(&view.FinalizedState.Core, view.Finalized.Root, &bundle.State.Core); isConflict {
		return chain.NewConflictError("the bundle's anchor", view.Finalized)
	}
	if err := f.chain.CheckRecordSlot(bundle.record); err != nil {
		return err
	}
	if f.chain.IsPinUnfinalized(view) {
		err := bundle.extension.CheckAgainstPin(bundle.record, f.findPinnedHeader(nil))
		if epoch := f.chain.Rules.Config.GetEpoch(bundle.record.Proof.Data.Source.Position.GetSlot()); err != nil && epoch < f.chain.Pin.Epoch {
			f.chain.Logger.Warn("ignoring --checkpoint-bundle: it is older than --wss-checkpoint, and the validator set may have changed in between",
				"bundle_epoch", epoch, "pin_epoch", f.chain.Pin.Epoch, "error", err)
			return nil
		}
		if err != nil {
			return err
		}
	}
	if err := bundle.extension.Commit(); err != nil {
		return err
	}
	return f.adoptCheckpoint(bundle.record, bundle.block, bundle.State)
}

// applyWaitingBundle returns the server's error. A bundle that conflicts with the pin is fatal (SYNC-PIN-1).
func (s *server) applyWaitingBundle() error {
	if s.bundle.Load() == nil {
		return nil
	}
	if _, err := s.fetchPinnedHeader(nil); err != nil {
		return err
	}
	bundle := s.bundle.Swap(nil)
	if bundle == nil {
		return nil
	}
	if err := s.adoptBundle(bundle); err != nil {
		s.chain.Store.Fatal(fmt.Errorf("--checkpoint-bundle: %w", err))
	}
	return nil
}
