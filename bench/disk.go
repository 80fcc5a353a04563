package main

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// limitDisk calls measure, and cancels its context if the network's directory exceeds maxMiB.
func (n *network) limitDisk(ctx context.Context, maxMiB int64, measure func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for sdk.Sleep(ctx, time.Second) == nil {
			usedMiB := getDiskBytes(n.GetDirectory().Path) >> 20
			n.peakDiskMiB.Store(max(n.peakDiskMiB.Load(), usedMiB))
			if usedMiB > maxMiB {
				cancel(fmt.Errorf("the network uses %d MiB of disk, expected at most max-disk-mib=%d", usedMiB, maxMiB))
			}
		}
	}()
	if err := measure(ctx); ctx.Err() == nil {
		return err
	}
	return context.Cause(ctx)
}

// getDiskBytes counts allocated blocks, because stores have sparse files. It skips files that vanish meanwhile.
func getDiskBytes(path string) (total int64) {
	_ = filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
		return nil
	})
	return total
}
