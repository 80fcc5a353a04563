package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// maxBundleBytes is the most that SSZ's 32-bit offsets can address.
	maxBundleBytes = 1 << 32
	// A download ends after one of these periods without progress. A node with a chain does not need the bundle.
	requiredBundleTimeout = time.Minute
	optionalBundleTimeout = 5 * time.Second
)

// applyBundle implements SYNC-BUNDLE-1. A node that has a chain of its own starts although the bundle is gone.
func applyBundle(ctx context.Context, c *core.Core, location string) error {
	headSlot, timeout := c.Chain.GetView().Head.Header.GetSlot(), requiredBundleTimeout
	if headSlot > 0 {
		timeout = optionalBundleTimeout
	}
	c.Chain.Logger.Info("reading --checkpoint-bundle", "is_download", config.IsURL(location))
	var bundle *types.CheckpointBundle
	encoding, err := readBundle(ctx, location, timeout)
	if err == nil {
		bundle, err = ssz.Decode[types.CheckpointBundle](encoding)
	}
	if err != nil && headSlot > 0 {
		c.Chain.Logger.Warn("cannot read --checkpoint-bundle; continuing from the store", "head_slot", headSlot, "error", err)
		return nil
	}
	if err == nil {
		err = c.Fetcher.ApplyBundle(bundle)
	}
	if err != nil {
		return fmt.Errorf("--checkpoint-bundle: %w", err)
	}
	return nil
}

func readBundle(ctx context.Context, location string, timeout time.Duration) ([]byte, error) {
	if !config.IsURL(location) {
		return os.ReadFile(location)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("fewer than %d bytes arrived in %s", wire.MinProgressBytes, timeout)) })
	defer timer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return nil, errors.New("the URL does not parse") // The parser's error may quote a password.
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		// The outer error quotes the URL, whose user information and query string may be secrets.
		return nil, fmt.Errorf("get %s: %w", &url.URL{Scheme: request.URL.Scheme, Host: request.URL.Host, Path: request.URL.Path}, errors.Unwrap(err))
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status=%d, expected 200", response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(wire.NewProgressReader(response.Body, func() { timer.Reset(timeout) }), maxBundleBytes))
}
