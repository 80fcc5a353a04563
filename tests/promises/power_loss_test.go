//go:build powerloss && linux

// Package promises tests a loaded network against power loss. It needs root, loop devices and mkfs.ext4.
package promises

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/testnet"
)

const (
	nodeCount       = 12
	memberCount     = 4
	gatewayMember   = 0
	segmentInterval = 125 * time.Millisecond
	// stepTimeout only ends a test whose network does not recover.
	stepTimeout = 3 * time.Minute
)

var (
	seed       = flag.Uint64("seed", 1, "seed of the power losses")
	roundCount = flag.Int("rounds", 20, "number of power losses")
)

// network has each store and the gateway's outbox on its own disk. The logs, signature logs included, are on none.
type network struct {
	*testnet.Devnet
	history                        history
	disks                          map[devnet.Target]*loopDisk
	gatewayDisk                    *loopDisk
	gateway                        *gatewayapi.Client
	gatewayAddress                 string
	killGateway                    func()
	shutdownCount, lostCanaryCount int
}

// TestPowerLoss cuts the power of one member and of the whole network in turn, at random times within a slot.
func TestPowerLoss(t *testing.T) {
	n := startNetwork(t)
	stopLoad := n.startLoad()
	generator := mathrand.New(mathrand.NewPCG(*seed, 0))
	for round := 0; round < *roundCount && !t.Failed(); round++ {
		n.renewTimeout()
		n.waitForFinality()
		time.Sleep(time.Second + time.Duration(generator.Int64N(int64(2*time.Second))))
		members := []uint64{0, 1, 2, 3}
		if round%2 == 0 {
			members = []uint64{generator.Uint64N(memberCount)}
		}
		n.cyclePower(members, generator.IntN(2) == 0)
	}
	n.renewTimeout()
	n.waitForFinality()
	stopLoad()
	signatureCount := n.checkSignatures()
	n.checkChain()
	t.Logf("disk_shutdowns=%d lost_canaries=%d finalized_blocks=%d acknowledged_transfers=%d accepted_payments=%d signatures=%d",
		n.shutdownCount, n.lostCanaryCount,
		len(n.history.finalizedBlocks), len(n.history.acknowledgedTransfers), len(n.history.acceptedPayments), signatureCount)
	if min(n.lostCanaryCount, len(n.history.finalizedBlocks), len(n.history.acknowledgedTransfers), len(n.history.acceptedPayments), signatureCount) == 0 {
		t.Error("one of those counts is 0, so its check tested nothing")
	}
}

func startNetwork(t *testing.T) *network {
	options := devnet.NewOptions()
	options.SegmentInterval, options.GenesisDelay = segmentInterval, 15*time.Second
	n := &network{Devnet: testnet.Create(t, nodeCount, memberCount, options), disks: map[devnet.Target]*loopDisk{}}
	n.history.finalizedBlocks, n.history.acceptedPayments = map[types.Root]types.Position{}, map[sdk.UETR]gatewayapi.Payment{}
	targets := n.SelectTargets(func(devnetdir.Node) bool { return true })
	for _, target := range targets {
		n.disks[target] = createDisk(n.Shell, n.Network.GetDirectory().GetDataPath(target.Index, target.Process))
	}
	n.gatewayDisk = createDisk(n.Shell, filepath.Join(n.Directory, "gateway"))
	t.Cleanup(func() { n.Must(n.Network.Kill(targets)) }) // Before the disks are unmounted.
	n.Must(n.Network.StartAll(n.Ctx))

	token := rand.Text() + rand.Text()
	n.Must(os.WriteFile(filepath.Join(n.Directory, "caller.token"), []byte(token), 0o600))
	placements, err := devnet.PlaceOnLoopback(1)
	n.Must(err)
	n.gatewayAddress = fmt.Sprint("127.0.0.1:", placements[0].FirstPort)
	n.gateway, err = gatewayapi.NewClient("http://"+n.gatewayAddress, sdk.Options{Token: token})
	n.Must(err)
	n.startGateway()
	return n
}

func (n *network) startGateway() {
	withoutTimeout := *n.Shell
	withoutTimeout.Ctx = n.Context()
	n.killGateway = withoutTimeout.Start("gateway", fmt.Sprintf("puddlewick gateway --devnet devnet --member %d --outbox gateway/outbox.db --listen %s "+
		"--caller-token-file caller.token", gatewayMember, n.gatewayAddress))
}

func (n *network) renewTimeout() {
	ctx, cancel := context.WithTimeout(n.Context(), stepTimeout)
	n.Cleanup(cancel)
	n.Ctx = ctx
}

// waitForFinality returns once every node is ready and has finalized a block of a later slot than the present one.
func (n *network) waitForFinality() {
	n.WaitUntil("the genesis time", func() bool { return time.Now().Unix() >= int64(n.Network.GetDirectory().GenesisTime) })
	slot := n.GetClockSlot()
	for index, client := range n.Clients {
		n.WaitUntil(fmt.Sprintf("node %d has finalized a slot after %d", index, slot), func() bool {
			status, err := client.GetSyncStatus(n.Ctx)
			return err == nil && !status.IsSyncing && status.FinalizedSlot > slot
		})
	}
}

// cyclePower cuts the power of members and restarts them. With isDiskFirst their processes outlive the disks, and get write errors.
func (n *network) cyclePower(members []uint64, isDiskFirst bool) {
	n.Logf("slot=%d millisecond=%d members=%v is_disk_first=%t", n.GetClockSlot(), time.Now().UnixMilli()%1000, members, isDiskFirst)
	targets := n.SelectTargets(func(node devnetdir.Node) bool { return slices.Contains(members, node.Member) })
	hasGateway := slices.Contains(members, gatewayMember)
	var disks []*loopDisk
	if hasGateway {
		disks = append(disks, n.gatewayDisk)
	}
	for _, target := range targets {
		disks = append(disks, n.disks[target])
	}
	if !isDiskFirst {
		n.Must(n.Network.Signal(targets, syscall.SIGKILL))
	}
	for _, disk := range disks {
		disk.shutDown()
	}
	n.Must(n.Network.Kill(targets))
	if hasGateway {
		n.killGateway()
	}
	for _, disk := range disks {
		n.shutdownCount++
		if disk.replayJournal() {
			n.lostCanaryCount++
		}
	}

	for _, target := range targets {
		if target.Process == devnetdir.SignerProcess {
			n.checkSignerRecord(target.Index)
		} else {
			n.checkNodeStore(target)
		}
	}
	n.StartTargets(targets)
	if hasGateway {
		n.startGateway()
	}
}

// checkNodeStore tests FC-FINAL-3 on a stopped node. After a loss of the whole network it runs alone, so no peer can hide a lost write.
func (n *network) checkNodeStore(target devnet.Target) {
	expected := n.history.getFinalizedPosition(target.Index)
	n.StartTargets([]devnet.Target{target})
	if position := n.GetSyncStatus(target.Index).FinalizedPosition; position.IsBefore(expected) {
		n.Errorf("%s restarted with finalized_position=%d, expected at least %d, which it had reported", target, position, expected)
	}
	n.Must(n.Network.Kill([]devnet.Target{target}))
}
