package sdk_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"os"
	"regexp"
	"testing"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func TestDocumentedSigningExampleMatchesSDK(t *testing.T) {
	document, err := os.ReadFile("../docs/bank/signing.md")
	requireNoError(t, err)
	findText := func(pattern string) string {
		match := regexp.MustCompile(pattern).FindSubmatch(document)
		if match == nil {
			t.Fatalf("signing.md has no match for pattern=%q", pattern)
		}
		return string(match[1])
	}
	findValue := func(name string) string { return findText(`(?m)^` + name + ` += (\w+)$`) }
	var request [1]struct {
		Sender        uint64            `json:"sender,string"`
		Recipient     uint64            `json:"recipient,string"`
		Amount        uint64            `json:"amount,string"`
		Nonce         uint64            `json:"nonce,string"`
		PreviousHash  sdk.ShortHash     `json:"previous_hash"`
		ExpirySlot    uint64            `json:"expiry_slot,string"`
		Reference     string            `json:"reference"`
		Writer        uint32            `json:"writer,string"`
		CheckedHeight uint32            `json:"checked_height,string"`
		Signature     types.EdSignature `json:"signature"`
	}
	requireNoError(t, json.Unmarshal([]byte(findText("(?s)```json(.*?)```")), &request))
	item := request[0]
	transfer := types.Transfer{Sender: item.Sender, Recipient: item.Recipient, Amount: item.Amount,
		Nonce: item.Nonce, PreviousHash: item.PreviousHash, ExpirySlot: item.ExpirySlot}
	transfer.Writer, transfer.CheckedHeight = item.Writer, item.CheckedHeight
	var seed, genesisRoot, senderLeaf, recipientLeaf, amountLeaf types.Root
	requireNoError(t, ssz.ParseHexInto(transfer.Reference[:], item.Reference))
	requireNoError(t, ssz.ParseHexInto(seed[:], findValue("key_seed")))
	requireNoError(t, ssz.ParseHexInto(genesisRoot[:], findValue("genesis_root")))

	signed := sdk.SignTransfer(ed25519.NewKeyFromSeed(seed[:]), transfer, genesisRoot)
	if item.Signature != signed.Signature {
		t.Errorf("documented signature=%s, expected %s", item.Signature, signed.Signature)
	}
	binary.LittleEndian.PutUint64(senderLeaf[:], item.Sender+uint64(item.Writer)<<32)
	binary.LittleEndian.PutUint64(recipientLeaf[:], item.Recipient+uint64(item.CheckedHeight)<<32)
	binary.LittleEndian.PutUint64(amountLeaf[:], transfer.Amount)
	for name, expected := range map[string]string{
		"leaf0": senderLeaf.String(), "leaf1": recipientLeaf.String(),
		"leaf2": amountLeaf.String(), "hash": transfer.Hash().String(), "id": transfer.ID().String(),
		"domain":       types.ComputeDomain(transfer.SigningTag(), genesisRoot).String(),
		"signing_root": types.ComputeSigningRoot(transfer, genesisRoot).String(),
	} {
		if findValue(name) != expected {
			t.Errorf("documented %s=%s, expected %s", name, findValue(name), expected)
		}
	}
}
