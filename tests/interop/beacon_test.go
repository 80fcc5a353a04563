//go:build interop

package interop_test

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/attestantio/go-eth2-client/api"
	apiv1 "github.com/attestantio/go-eth2-client/api/v1"
	eth2http "github.com/attestantio/go-eth2-client/http"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/types"
)

// disabledLogLevel is zerolog.Disabled.
const disabledLogLevel = 7

// beaconClient compares what go-eth2-client decodes with the node's SSZ blocks.
type beaconClient struct {
	target
	service *eth2http.Service
}

func checkBeaconAPI(t *testing.T, node target, directory *devnetdir.Directory) {
	ctx, cancel := context.WithCancel(node.ctx)
	defer cancel()
	node.ctx = ctx
	service, err := eth2http.New(ctx, eth2http.WithAddress(node.client.URL()), eth2http.WithTimeout(testTimeout), eth2http.WithLogLevel(disabledLogLevel))
	checkError(t, err)
	client := beaconClient{node, service.(*eth2http.Service)}
	t.Run("node", client.checkNode)
	t.Run("genesis", func(t *testing.T) {
		genesis, err := client.service.Genesis(ctx, &api.GenesisOpts{})
		checkError(t, err)
		expectEqual(t, "genesis_time", uint64(genesis.Data.GenesisTime.Unix()), directory.GenesisTime)
		expectEqual(t, "genesis_validators_root", types.Root(genesis.Data.GenesisValidatorsRoot), directory.GenesisRoot)
		expectEqual(t, "genesis_fork_version", genesis.Data.GenesisForkVersion, phase0.Version{0, 0, 0, 1})
	})
	t.Run("headers and states", client.checkHeaders)
	t.Run("finality", client.checkFinality)
	t.Run("events", client.checkEvents)
}

func (c beaconClient) checkNode(t *testing.T) {
	version, err := c.service.NodeVersion(c.ctx, &api.NodeVersionOpts{})
	checkError(t, err)
	name, _, _ := strings.Cut(version.Data, "/")
	expectEqual(t, "version's name", name, c.name)

	syncing, err := c.service.NodeSyncing(c.ctx, &api.NodeSyncingOpts{})
	checkError(t, err)
	if state := syncing.Data; state.IsSyncing || state.IsOptimistic || state.HeadSlot < slotsPerEpoch {
		t.Errorf("syncing=%v, expected a ready node past its first epoch", state)
	}

	peers, err := c.service.NodePeers(c.ctx, &api.NodePeersOpts{})
	checkError(t, err)
	if len(peers.Data) == 0 || len(peers.Data) >= nodeCount {
		t.Errorf("peer count=%d, expected 1 to %d", len(peers.Data), nodeCount-1)
	}
	for _, peer := range peers.Data {
		expectEqual(t, "state of peer "+peer.PeerID, peer.State, "connected")
	}
}

// getBlock fails unless the node has a block whose header hashes to root.
func (c beaconClient) getBlock(t *testing.T, root phase0.Root) *types.SignedBlock {
	t.Helper()
	block, err := c.client.GetBlockByRoot(c.ctx, types.Root(root))
	checkError(t, err)
	return block
}

// checkHeader returns the header with the given block id, and whether it is labelled as finalized.
func (c beaconClient) checkHeader(t *testing.T, id string) (header *apiv1.BeaconBlockHeader, isFinalized bool) {
	response, err := c.service.BeaconBlockHeader(c.ctx, &api.BeaconBlockHeaderOpts{Block: id})
	checkError(t, err)
	block := c.getBlock(t, response.Data.Root)
	expectEqual(t, id+" message", *response.Data.Header.Message, phase0.BeaconBlockHeader{
		Slot: phase0.Slot(block.Header.Position.GetSlot()), ProposerIndex: phase0.ValidatorIndex(block.Header.Proposer),
		ParentRoot: phase0.Root(block.Header.ParentRoot),
		StateRoot:  phase0.Root(block.Header.StateRoot), BodyRoot: phase0.Root(block.Header.BodyRoot),
	})
	expectEqual(t, id+" signature", types.BLSSignature(response.Data.Header.Signature), block.Signature)
	expectEqual(t, id+" canonical", response.Data.Canonical, true)
	return response.Data, response.Metadata["finalized"] == true
}

func (c beaconClient) checkHeaders(t *testing.T) {
	finalized, _ := c.checkHeader(t, "finalized")
	genesis, _ := c.checkHeader(t, "genesis")
	expectEqual(t, "genesis slot", genesis.Header.Message.Slot, 0)
	head, _ := c.checkHeader(t, "head")
	isHeadFinalized := c.protocolVersion >= types.Version2 && head.Root == finalized.Root
	if !isHeadFinalized && head.Header.Message.Slot <= finalized.Header.Message.Slot {
		t.Errorf("head slot=%d, expected above the finalized slot=%d", head.Header.Message.Slot, finalized.Header.Message.Slot)
	}
	slotID := strconv.FormatUint(uint64(finalized.Header.Message.Slot), 10)
	if c.protocolVersion >= types.Version3 { // A slot's id names its last segment, and is finalized only once the slot is closed (API-ID-2).
		waitUntil(c.ctx, t, "slot "+slotID+" is closed", func() (isClosed bool) {
			finalized, isClosed = c.checkHeader(t, slotID)
			return isClosed
		})
	}
	for _, id := range []string{slotID, finalized.Root.String()} {
		header, isFinalized := c.checkHeader(t, id)
		expectEqual(t, id+" root", header.Root, finalized.Root)
		expectEqual(t, id+" finalized", isFinalized, true)
	}
	for id, expected := range map[string]*apiv1.BeaconBlockHeader{slotID: finalized, "genesis": genesis, "head": nil, "justified": nil, "finalized": nil} {
		root, err := c.service.BeaconStateRoot(c.ctx, &api.BeaconStateRootOpts{State: id})
		checkError(t, err)
		if expected != nil {
			expectEqual(t, id+" state root", *root.Data, expected.Header.Message.StateRoot)
		} else if root.Data.IsZero() {
			t.Errorf("%s state root is zero", id)
		}
	}
	for id, expected := range map[string]int{phase0.Root{1}.String(): http.StatusNotFound, "latest": http.StatusBadRequest} {
		_, err := c.service.BeaconBlockHeader(c.ctx, &api.BeaconBlockHeaderOpts{Block: id})
		if apiError, isAPIError := errors.AsType[*api.Error](err); !isAPIError || apiError.StatusCode != expected {
			t.Errorf("header %s: error=%v, expected status %d", id, err, expected)
		}
	}
}

func (c beaconClient) checkFinality(t *testing.T) {
	finality, err := c.service.Finality(c.ctx, &api.FinalityOpts{State: "head"})
	checkError(t, err)
	checkpoint, err := c.client.GetCheckpoint(c.ctx, uint64(finality.Data.Finalized.Epoch))
	checkError(t, err)
	if checkpoint.Epoch == 0 {
		t.Error("finalized epoch=0, expected at least 1")
	}
	expectEqual(t, "finalized root", types.Root(finality.Data.Finalized.Root), checkpoint.BlockRoot)
	expectEqual(t, "previous_justified", *finality.Data.PreviousJustified, *finality.Data.Finalized)
	c.getBlock(t, finality.Data.Justified.Root)
}

// checkEvents waits for one event of each topic that a healthy network emits.
func (c beaconClient) checkEvents(t *testing.T) {
	events := make(chan *apiv1.Event)
	checkError(t, c.service.Events(c.ctx, &api.EventsOpts{
		Topics: []string{"head", "block", "finalized_checkpoint", "chain_reorg"},
		Handler: func(event *apiv1.Event) {
			select {
			case events <- event:
			case <-c.ctx.Done():
			}
		},
	}))
	missingTopics := map[string]bool{"head": true, "block": true, "finalized_checkpoint": true}
	for len(missingTopics) > 0 {
		select {
		case event := <-events:
			delete(missingTopics, event.Topic)
			c.checkEvent(t, event)
		case <-c.ctx.Done():
			t.Fatalf("timed out waiting for the topics %v", missingTopics)
		}
	}
}

func (c beaconClient) checkEvent(t *testing.T, event *apiv1.Event) {
	switch data := event.Data.(type) {
	case *apiv1.HeadEvent:
		header := c.getBlock(t, data.Block).Header
		expectEqual(t, "head event's slot", uint64(data.Slot), header.Position.GetSlot())
		expectEqual(t, "head event's state", types.Root(data.State), header.StateRoot)
	case *apiv1.BlockEvent:
		expectEqual(t, "block event's slot", uint64(data.Slot), c.getBlock(t, data.Block).Header.Position.GetSlot())
	case *apiv1.FinalizedCheckpointEvent:
		checkpoint, err := c.client.GetCheckpoint(c.ctx, uint64(data.Epoch))
		checkError(t, err)
		expectEqual(t, "finalized_checkpoint event's block", types.Root(data.Block), checkpoint.BlockRoot)
		expectEqual(t, "finalized_checkpoint event's state", types.Root(data.State), checkpoint.StateRoot)
	}
}
