//go:build powerloss && linux

package promises

import (
	"encoding/json"
	"fmt"
	"os"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func (n *network) readSignatures(signerIndex int) []recording.Signature {
	content, err := os.ReadFile(n.Network.GetDirectory().GetSignatureLogPath(signerIndex))
	n.Must(err)
	signatures, err := recording.ParseSignatureLog(content)
	n.Must(err)
	return signatures
}

// checkSignerRecord tests SIGNER-RECORD-1 on a stopped signer. Its fence would hide a lost write from checkSignatures.
func (n *network) checkSignerRecord(signerIndex int) {
	name := fmt.Sprintf("signer-%d.json", signerIndex)
	line := fmt.Sprintf("puddlewick-signer slashing-protection export %s --config-file %s/signer.yaml", name, n.Network.GetDirectory().GetNodePath(signerIndex))
	if output, err := n.NewCommand(line).CombinedOutput(); err != nil {
		n.Fatalf("%s: %v\n%s", line, err, output)
	}
	var exported struct {
		Data [1]struct {
			Blocks [1]struct {
				Slot uint64 `json:"slot,string"`
			} `json:"signed_blocks"`
			Votes [1]struct {
				Lock types.Position `json:"source_epoch"`
				Slot uint64         `json:"target_epoch,string"`
			} `json:"signed_attestations"`
		} `json:"data"`
	}
	n.Must(json.Unmarshal([]byte(n.ReadFile(name)), &exported))
	record := exported.Data[0]
	for _, signature := range n.readSignatures(signerIndex) {
		if signature.Header != nil && signature.GetSlot() > record.Blocks[0].Slot ||
			signature.IsBlockVote() && (signature.GetSlot() > record.Votes[0].Slot || signature.Vote.Data.Source.Position.IsAfter(record.Votes[0].Lock)) ||
			signature.IsFinalizeVote() && signature.GetPosition().IsAfter(record.Votes[0].Lock) {
			n.Errorf("signer=%d has record=%+v, expected it to cover its signature for position=%d", signerIndex, record, signature.GetPosition())
			return
		}
	}
}

// checkSignatures tests that no signer has signed two messages of one kind for one position.
func (n *network) checkSignatures() (signatureCount int) {
	type messageKey struct {
		position            types.Position
		isBlock, isFinalize bool
	}
	for index := range nodeCount {
		signed := map[messageKey]types.BLSSignature{}
		for _, signature := range n.readSignatures(index) {
			key := messageKey{signature.GetPosition(), signature.Header != nil, signature.IsFinalizeVote()}
			if earlier, isSigned := signed[key]; isSigned && earlier != signature.Signature {
				n.Errorf("signer=%d has signed two messages for %+v", index, key)
			}
			signed[key] = signature.Signature
			signatureCount++
		}
	}
	return signatureCount
}

// checkChain compares the history with the finalized chain, once the load has stopped.
func (n *network) checkChain() {
	lastIDs := map[uint64]types.TransferID{}
	for _, id := range n.history.acknowledgedTransfers {
		lastIDs[id.Sender()] = id
	}
	for _, id := range lastIDs {
		n.WaitUntil(fmt.Sprintf("transfer %s is final", id), func() bool {
			status, err := n.Clients[0].GetTransferStatus(n.Ctx, id)
			return err == nil && status.Finalized
		})
	}
	finalPayments := map[sdk.UETR]gatewayapi.Payment{}
	for uetr, accepted := range n.history.acceptedPayments {
		payment, err := n.gateway.GetPayment(n.Ctx, uetr, gatewayapi.WaitFinalized)
		if err != nil || accepted.Finalized && accepted.ID != payment.ID {
			n.Fatalf("payment=%+v and error=%v, expected the result of %+v", payment, err, accepted)
		}
		finalPayments[uetr] = payment
	}
	n.waitForFinality()

	blocks, settled, settledCounts := map[types.Root]bool{}, map[types.TransferID]bool{}, map[sdk.UETR]int{}
	parentRoot := n.Network.GetDirectory().GenesisRoot
	for block, err := range n.Clients[0].ReadBlocks(n.Ctx, types.NewPlainPosition(1), n.GetSyncStatus(0).FinalizedPosition) {
		n.Must(err)
		if block.Header.ParentRoot != parentRoot {
			n.Fatalf("position=%d has parent_root=%s, expected %s", block.Header.Position, block.Header.ParentRoot, parentRoot)
		}
		parentRoot = block.Root()
		blocks[parentRoot] = true
		for index, signed := range block.Body.Transfers {
			if block.Body.Results[index] == types.ResultSettled {
				settled[signed.Transfer.ID()] = true
				settledCounts[signed.Transfer.Reference]++
			}
		}
	}
	for root, position := range n.history.finalizedBlocks {
		if !blocks[root] {
			n.Fatalf("block=%s at position=%d was reported as finalized, and is not on the final chain", root, position)
		}
	}
	for _, id := range n.history.acknowledgedTransfers {
		if !settled[id] {
			n.Fatalf("transfer=%s was acknowledged, and has not settled", id)
		}
	}
	for uetr, payment := range finalPayments {
		if payment.Status != sdk.StatusSettled || !settled[payment.ID] || settledCounts[uetr] != 1 {
			n.Fatalf("payment=%+v has settled_count=%d, expected 1 and the id of that transfer", payment, settledCounts[uetr])
		}
	}
}
