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
	// The user information and the query string may be secrets, so no error quotes them.
	address, err := url.Parse(location)
	if err != nil {
		return nil, errors.New("the URL does not parse")
	}
	encoding, err := downloadURL(ctx, address, timeout)
	if err != nil {
		return nil, fmt.Errorf("get %s: %w", &url.URL{Scheme: address.Scheme, Host: address.Host, Path: address.Path}, err)
	}
	return encoding, nil
}

// downloadURL fails once timeout passes without wire.MinProgressBytes. Its errors do not name address.
func downloadURL(parent context.Context, address *url.URL, timeout time.Duration) ([]byte, error) {
	ctx, abort := context.WithCancelCause(parent)
	defer abort(nil)
	stallErr := fmt.Errorf("fewer than %d bytes arrived in %s", wire.MinProgressBytes, timeout)
	watchdog := time.AfterFunc(timeout, func() { abort(stallErr) })
	defer watchdog.Stop()

	response, err := http.DefaultClient.Do((&http.Request{URL: address, Header: http.Header{}}).WithContext(ctx))
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	body := wire.NewProgressReader(response.Body, func() { watchdog.Reset(timeout) })
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return io.ReadAll(io.LimitReader(body, maxBundleBytes))
	}
	return nil, fmt.Errorf("HTTP status=%d, expected 200", response.StatusCode)
}
