package conformance

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func getStoreCases() []testCase {
	return []testCase{
		{"program/store_lock", "NODE-STORE-1", checkStoreLock},
		{"program/unclaimed_directory", "NODE-STORE-1", checkUnclaimedDirectory},
		{"program/lost_files", "NODE-STORE-3 HOLD-2", checkLostFiles},
		{"program/damage_found_by_peer", "NODE-STORE-3", checkDamageFoundByPeer},
		{"sync/retention_after_stall", "NODE-STORE-5 API-SYNC-1", checkRetentionAfterStall},
		{"join/backfill_of_stall", "NODE-STORE-5 SYNC-BACKFILL-1 API-SYNC-1", checkBackfillOfStall},
	}
}

// readDataFiles returns the content of each file in the data directory, except the lock, by relative path.
func (n *node) readDataFiles() map[string]string {
	files, directory := map[string]string{}, os.DirFS(n.getDataDirectory())
	n.h.requireNoError(fs.WalkDir(directory, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && path != "lock" {
			files[path] = string(requireValue(fs.ReadFile(directory, path))(n.h))
		}
		return err
	}), "read the data directory")
	return files
}

// checkStoreLock holds the lock as another client does that has not written its name yet.
func checkStoreLock(h *harness) {
	h.createNetwork(networkOptions{})
	h.node = h.newNode()
	h.requireNoError(os.Mkdir(h.node.getDataDirectory(), 0o700), "create the data directory")
	lock := flock.New(filepath.Join(h.node.getDataDirectory(), "lock"))
	h.requireNoError(lock.Lock(), "take the lock")
	h.node.expectFatalError("a locked directory", nil, "lock")
	expectEqual(h, "file count in the locked directory", len(h.node.readDataFiles()), 0)
	h.requireNoError(lock.Unlock(), "release the lock")
	h.node.startProcess()
}

func checkUnclaimedDirectory(h *harness) {
	h.createNetwork(networkOptions{})
	h.node = h.newNode()
	const path, content = "held/00000000.log", "another client's acknowledged transfers"
	h.requireNoError(os.MkdirAll(filepath.Join(h.node.getDataDirectory(), "held"), 0o700), "create the data directory")
	h.requireNoError(os.WriteFile(filepath.Join(h.node.getDataDirectory(), path), []byte(content), 0o600), "write a foreign file")
	h.node.expectFatalError("a directory with files and no client file", nil, "client")
	expectEqual(h, "files of the refused directory", h.node.readDataFiles(), map[string]string{path: content})
}

// checkLostFiles deletes or halves each file of a store in turn. The node may refuse to start, but
// if it becomes ready, it must still have the acknowledged transfers.
func checkLostFiles(h *harness) {
	h.startReadyNode(0)
	transfers := h.buildTransfers(1, 200)
	pending := slices.Repeat([]string{"pending"}, len(transfers))
	h.expectSubmission("before the damage", transfers, pending...)
	h.node.stopProcess()
	directory, backup := h.node.getDataDirectory(), h.node.getPath("backup")
	files := h.node.readDataFiles()
	h.requireNoError(os.Rename(directory, backup), "move the store")
	for _, name := range slices.Sorted(maps.Keys(files)) {
		for damage, applyDamage := range map[string]func(string) error{
			"deleted": os.Remove,
			"halved":  func(path string) error { return os.Truncate(path, int64(len(files[name])/2)) },
		} {
			h.requireNoError(os.RemoveAll(directory), "delete the damaged store")
			h.requireNoError(os.CopyFS(directory, os.DirFS(backup)), "copy the store")
			h.requireNoError(applyDamage(filepath.Join(directory, name)), "damage the store")
			h.node.launchProcess("--assume-synced")
			h.waitUntil("the node exits or becomes ready with "+name+" "+damage, func() bool {
				status, err := h.node.GetSyncStatus(h.ctx)
				return h.node.hasExited() || err == nil && !status.IsSyncing
			})
			if h.node.hasExited() {
				expectEqual(h, "exit status with "+name+" "+damage, h.node.command.ProcessState.ExitCode(), 1)
				continue
			}
			h.expectStatuses("with "+name+" "+damage, transfers, pending...)
			h.node.killProcess()
		}
	}
}

// checkRetentionAfterStall finalizes at once many more epochs than the node retains. Only epochs with finality count.
func checkRetentionAfterStall(h *harness) {
	const stallEndEpoch, retainedEpochCount = 7, 2
	flags := []string{"--assume-synced", "--retain-epochs", fmt.Sprint(retainedEpochCount)}
	h.createNetwork(networkOptions{clockSlot: 120})
	h.joinNetwork(flags...)
	h.waitUntilSynced()
	h.extendWith(types.BlockBody{Transfers: h.buildTransfers(1, 1)})
	h.setChain(buildBlocks(h.chain, stallEndEpoch*slotsPerEpoch, (*testpeer.Chain).Extend))
	h.waitUntilSynced()
	h.extendBy((stallEndEpoch+retainedEpochCount+2)*slotsPerEpoch - 1 - int(h.getHeadSlot()))
	for range 2 {
		h.waitUntilSynced()
		h.waitSlots(2)
		h.expectStatus(h.node.sendGet("/puddlewick/v1/blocks/1"), http.StatusOK)
		h.node.stopProcess()
		h.node.startProcess(flags...)
	}
	h.waitUntilSynced()
	h.extendBy(slotsPerEpoch)
	h.waitUntil("the node deletes the block", func() bool { return h.node.sendGet("/puddlewick/v1/blocks/1").status == http.StatusGone })
	var status struct {
		EarliestSlot uint64 `json:"earliest_slot,string"`
		BackfillSlot uint64 `json:"backfill_slot,string"`
	}
	h.getData("/eth/v1/node/syncing", &status)
	h.expectTrue(1 < status.EarliestSlot &&
		status.EarliestSlot <= status.BackfillSlot, "API-SYNC-1: status=%+v, expected 1 < earliest_slot <= backfill_slot after pruning", status)
}

// checkBackfillOfStall has a node join by checkpoint sync just after a stall of three times its retention.
// Too few epochs have finality, so it has no retention limit yet.
func checkBackfillOfStall(h *harness) {
	const stallEpochSlot, headSlot = 2 * slotsPerEpoch, 101*slotsPerEpoch + 4
	flags := []string{"--retain-epochs", "32"}
	h.createNetwork(networkOptions{clockSlot: headSlot})
	h.extendBy(stallEpochSlot + 3)
	transfers := h.buildTransfers(1, 1)
	h.extendWith(types.BlockBody{Transfers: transfers})
	for slot := uint64(stallEpochSlot + slotsPerEpoch); slot < headSlot; slot += slotsPerEpoch {
		h.setChain(h.chain.Extend(slot, types.BlockBody{}))
	}
	h.extendBy(headSlot - int(h.getHeadSlot()))
	h.isPlaying = true
	h.joinNetwork(flags...)
	var status sdk.SyncStatus
	h.waitUntilNoError("the node ends its backfill", func() error {
		if status = requireValue(h.node.GetSyncStatus(h.ctx))(h); status.State != sdk.NodeReady || status.EarliestSlot > status.BackfillSlot {
			return fmt.Errorf("status=%+v, expected ready with earliest_slot <= backfill_slot", status)
		}
		return nil
	})
	h.requireTrue(countRequests(h.peer, testpeer.RequestAnchor) > 0, "SYNC-JUMP-1: the node requested no anchor")
	expectEqual(h, "backfill_slot", status.BackfillSlot, 0)
	h.expectStatuses("at the start of the stall", transfers, "settled")
	h.node.killProcess()
	h.node.startProcess(flags...)
	h.waitUntilSynced()
	h.expectStatuses("at the start of the stall, after a restart", transfers, "settled")
}

// checkDamageFoundByPeer overwrites every file of an idle node that has just restarted, so that little is cached.
// A node may exit for damage that a restart would find or repair, so the case keeps the files' headers and requests no state.
func checkDamageFoundByPeer(h *harness) {
	const headSlot, headerBytes = 60, 8 << 10
	h.startReadyNodeOn(networkOptions{clockSlot: headSlot, slotDuration: mediumSlotDuration})
	h.node.stopProcess() // A ready node may fsync each block.
	h.extendWith(types.BlockBody{Transfers: h.buildTransfers(1, 10)})
	h.changeValidatorSet()
	h.extendBy(headSlot - int(h.getHeadSlot()))
	h.node.startProcess()
	h.waitUntilSynced()
	h.node.stopProcess()
	h.node.startProcess()
	h.waitUntilSynced()
	h.waitSlots(2) // The work that follows a start ends.
	for name, content := range h.node.readDataFiles() {
		file := requireValue(os.OpenFile(filepath.Join(h.node.getDataDirectory(), name), os.O_WRONLY, 0))(h)
		_, err := file.WriteAt(bytes.Repeat([]byte{0xa5}, max(len(content)-headerBytes, 0)), headerBytes)
		h.requireNoError(errors.Join(err, file.Close()), "damage the store")
	}
	root := h.chain.Blocks[5].Block.Root()
	requests := []testpeer.Frame{
		newAncestorsRequest(1, root), newBlocksAfterRequest(1, root), newRecordAtRequest(types.NewPlainPosition(1)),
		testpeer.NewFrame(testpeer.RequestHandoffs, &types.HandoffsRequest{}),
	}
	for _, request := range slices.Repeat(requests, 2) {
		response, err := h.peer.Request(h.newTimeoutContext(), request)
		h.requireTrue(err == nil, "request of kind=%d: %v", request.Kind, err)
		actual, correct := describeFrames(response), describeFrames(requireValue(h.chain.BuildResponse(request))(h))
		h.expectTrue(slices.Equal(actual, correct) || slices.Equal(actual, describeFrames(testpeer.NewUnavailableResponse())),
			"request of kind=%d: response=%q, expected %q or unavailable", request.Kind, actual, correct)
	}
	h.node.killProcess() // Its own next read or write may end it.
}
