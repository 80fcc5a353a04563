package scenario

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/testing/recording"
)

const (
	// stopDelay lets every thread of a process act on SIGSTOP before its files are copied.
	stopDelay = 50 * time.Millisecond
	// corruptByteCount bytes of each file are inverted by corrupt_store.
	corruptByteCount = 8
)

func (j *injector) getSnapshotPath(slot uint64, target devnet.Target) string {
	return filepath.Join(j.snapshotDirectory, fmt.Sprintf("slot-%d-%s-%d", slot, target.Process, target.Index))
}

// takeSnapshots copies the data that later rollbacks restore. Each process is paused
// meanwhile, so the copy is what a crash at that moment would leave.
func (j *injector) takeSnapshots(slot uint64) error {
	var copiers errgroup.Group
	copiers.SetLimit(fileConcurrency)
	for _, target := range j.listTargets(nil, recording.ProcessBoth) {
		if !slices.ContainsFunc(j.scenario.Faults, func(fault Fault) bool {
			return fault.Action == recording.Rollback && fault.SnapshotSlot == slot && fault.affectsTarget(target)
		}) {
			continue
		}
		wasPaused := j.getState(target).isPaused
		copiers.Go(func() error {
			if err := j.setPaused(target, true); err != nil {
				return err
			}
			time.Sleep(stopDelay)
			err := j.network.SnapshotData(target, j.getSnapshotPath(slot, target))
			if errors.Is(err, fs.ErrNotExist) {
				err = nil // The process has no data yet, and will be rolled back to none.
			}
			return errors.Join(err, j.setPaused(target, wasPaused))
		})
	}
	return copiers.Wait()
}

// replaceData kills the processes of a wipe, a rollback or a store damage, and changes their data. reconcileProcesses restarts them.
func (j *injector) replaceData(fault Fault) error {
	targets := j.listFaultTargets(fault)
	if err := j.killTargets(targets); err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(fileConcurrency)
	for _, target := range targets {
		state := j.getState(target)
		state.awaitedAction = ""
		writers.Go(func() error {
			snapshotPath := j.getSnapshotPath(fault.SnapshotSlot, target)
			switch _, err := os.Stat(snapshotPath); {
			case fault.Action == recording.CorruptStore || fault.Action == recording.TruncateStore:
				state.isDamaged = true
				return damageFiles(j.network.GetDirectory().GetDataPath(target.Index, target.Process),
					fault.Action, rand.New(rand.NewPCG(fault.Slot, uint64(target.Index))))
			case fault.Action == recording.Rollback && err == nil:
				return j.network.RestoreData(target, snapshotPath)
			default:
				state.isDamaged, state.hasStore = false, false
				return j.network.WipeData(target)
			}
		})
	}
	return writers.Wait()
}

// damageFiles truncates or corrupts a random half of the files under directory, and at least one.
func damageFiles(directory string, action recording.Action, random *rand.Rand) error {
	sizes := map[string]int64{}
	var paths []string
	visitFiles(directory, func(path string, info fs.FileInfo) {
		if info.Size() > 0 {
			paths, sizes[path] = append(paths, path), info.Size()
		}
	})
	random.Shuffle(len(paths), func(x, y int) { paths[x], paths[y] = paths[y], paths[x] })
	var errs []error
	for _, path := range paths[:(len(paths)+1)/2] {
		if action == recording.TruncateStore {
			errs = append(errs, os.Truncate(path, random.Int64N(sizes[path])))
		} else {
			errs = append(errs, corruptFile(path, sizes[path], random))
		}
	}
	return errors.Join(errs...)
}

func corruptFile(path string, size int64, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	for range corruptByteCount {
		var value [1]byte
		offset := random.Int64N(size)
		_, err = file.ReadAt(value[:], offset)
		if err == nil {
			_, err = file.WriteAt([]byte{^value[0]}, offset)
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, file.Close())
}

// measureDisk returns the bytes that the files under directory occupy.
func measureDisk(directory string) (total uint64) {
	visitFiles(directory, func(_ string, info fs.FileInfo) { total += uint64(info.Sys().(*syscall.Stat_t).Blocks) * 512 })
	return total
}

// visitFiles calls visit for each regular file under directory, which may be absent, in lexical order.
func visitFiles(directory string, visit func(path string, info fs.FileInfo)) {
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			visit(path, info)
		}
		return nil
	})
}
