package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxBundleBytes = 4 << 30 // An SSZ offset has 32 bits.
	// A download without progress ends after bundleTimeout, or optionalBundleTimeout if the store has a chain.
	bundleTimeout         = time.Minute
	optionalBundleTimeout = 5 * time.Second
)

// readBundle returns errors that omit a URL's user information and query, which may be secrets.
func readBundle(ctx context.Context, location string, timeout time.Duration) ([]byte, error) {
	if !options.IsURL(location) {
		return os.ReadFile(location)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return nil, errors.New("the URL does not parse")
	}
	data, err := downloadBundle(request, timeout)
	if urlError, found := errors.AsType[*url.Error](err); found {
		err = urlError.Err
	}
	if err != nil {
		return nil, fmt.Errorf("get %s: %w", &url.URL{Scheme: request.URL.Scheme, Host: request.URL.Host, Path: request.URL.Path}, err)
	}
	return data, nil
}

func downloadBundle(request *http.Request, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("less than 32 KiB arrived within timeout=%s (SYNC-BUNDLE-1)", timeout)) })
	defer timer.Stop()
	response, err := http.DefaultClient.Do(request.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status=%d, expected 200", response.StatusCode)
	}
	return io.ReadAll(&wire.ProgressReader{Reader: http.MaxBytesReader(nil, response.Body, maxBundleBytes), RestartTimeout: func() { timer.Reset(timeout) }})
}

// loadBundle verifies and imports a checkpoint from a file or a URL (SYNC-BUNDLE-1). It runs before the node starts, without the lock.
func (c *ChainService) loadBundle(ctx context.Context) error {
	n, head := c.node, c.GetView().GetHead().Header
	if n.Options.CheckpointBundle == "" {
		return nil
	}
	timeout := bundleTimeout
	if head.Height > 0 {
		timeout = optionalBundleTimeout
	}
	if options.IsURL(n.Options.CheckpointBundle) {
		n.Logger.Info("downloading checkpoint-bundle", "idle_timeout", timeout)
	}
	var bundle *types.CheckpointBundle
	data, err := readBundle(ctx, n.Options.CheckpointBundle, timeout)
	if err == nil {
		bundle, err = types.Decode[types.CheckpointBundle](data)
	}
	if err != nil && head.Height > 0 {
		n.Logger.Warn("checkpoint-bundle is unreadable; the store does not need it", "error", err)
		return nil
	} else if err != nil {
		return fmt.Errorf("load checkpoint-bundle: %w", err)
	}
	if !bundle.Anchor.GetAnchorHeader().Position.IsAfter(head.Position) {
		return nil
	}
	root, isPinPending := c.GetPendingPin()
	if !isPinPending {
		return c.adoptBundle(bundle, nil)
	}
	for _, header := range append(slices.Clone(bundle.Anchor.Headers), bundle.Anchor.Record.SourceHeader, head) {
		if header.ComputeRoot() == root {
			return c.adoptBundle(bundle, &header)
		}
	}
	n.Syncer.AwaitPinnedHeader(func(pinned *types.BlockHeader) { n.ExitOnError(c.adoptBundle(bundle, pinned)) })
	return nil
}

// adoptBundle verifies a bundle, also against the pinned header unless that is nil, and syncs from it.
func (c *ChainService) adoptBundle(bundle *types.CheckpointBundle, pinned *types.BlockHeader) error {
	n, record := c.node, &bundle.Anchor.Record
	err := c.UpdateChain(func(tree *chain.Chain) error {
		sets := proof.NewSetHistory(n.verifier, tree.GenesisSet).WithKnownPoint(tree.GetFinalized().Header.Position, tree.GetFinalizedState().GetCommittee())
		chunks, err := sets.VerifyBundle(bundle)
		if err == nil {
			err = sets.VerifyRecordAt(record, n.GetTimeMs())
		}
		if err == nil && pinned != nil {
			err = sets.CheckPin(record, pinned)
			if epoch := n.Network.GetEpoch(record.GetHorizon(&n.Network.Config).GetSlot()); err != nil && epoch < n.pin.Epoch {
				n.Logger.Warn("checkpoint-bundle is ignored: it is older than wss-checkpoint and does not lead to it (SYNC-PIN-1)", "epoch", epoch, "error", err)
				return nil
			}
		}
		if err == nil {
			_, err = tree.GetView().CheckAnchorDescent(&bundle.Anchor)
		}
		if err == nil {
			err = tree.AddHandoffs(bundle.Handoffs.Records[:record.SetNumber]...)
		}
		if err == nil {
			_, err = tree.AdoptAnchor(&bundle.Anchor, &bundle.Block, state.NewFromChunks(&bundle.Anchor.Manifest, chunks), false)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("load checkpoint-bundle: %w", err)
	}
	return nil
}
