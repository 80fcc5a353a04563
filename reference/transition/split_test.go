package transition_test

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

// A slot's results and accounts must not depend on where its segments end, with a failed transfer at each boundary.
func TestEverySplitOfABlockGivesTheSameLedger(t *testing.T) {
	layout := builder.NewSmallLayout()
	layout.ProtocolVersion, layout.SegmentIntervalMs = types.Version3, layout.Config.SlotDurationMs/8
	b, pay := builder.New(1, layout), builder.NewTransfer
	withExpiry := func(slot uint64) types.Transfer {
		transfer := pay(0, 1, 1)
		transfer.ExpirySlot = slot
		return transfer
	}
	unfunded := pay(1, 2, 1500)
	unfunded.Reference = [16]byte{7}
	// The repeat of the unfunded transfer follows the funds that it lacked.
	transfers := b.ChainTransfers(b.Origin.State, unfunded, pay(0, 1, 600), withExpiry(0), unfunded, withExpiry(1), pay(1, 2, 1500))
	var wholeResults []uint8
	var wholeAccounts []types.Account
	for boundaries := range 1 << (len(transfers) - 1) {
		tip, firstIndex := b.Origin, 0
		var results []uint8
		for index := range transfers {
			if boundaries>>index&1 == 0 && index < len(transfers)-1 {
				continue
			}
			if body := (types.BlockBody{Transfers: transfers[firstIndex : index+1]}); firstIndex == 0 {
				tip = b.Extend(tip, 1, body)
			} else {
				tip = b.ExtendSegment(tip, body)
			}
			results, firstIndex = append(results, tip.Block.Body.Results...), index+1
		}
		if boundaries == 0 {
			wholeResults, wholeAccounts = results, tip.State.Accounts
		}
		if !slices.Equal(results, wholeResults) || !slices.Equal(tip.State.Accounts, wholeAccounts) {
			t.Fatalf("boundaries=%b results=%v accounts=%v, expected %v and %v", boundaries, results, tip.State.Accounts, wholeResults, wholeAccounts)
		}
	}
	if kindCount := len(slices.Compact(slices.Sorted(slices.Values(wholeResults)))); kindCount != 4 {
		t.Fatalf("results=%v, expected settled, unfunded, expired and ignored ones", wholeResults)
	}
}
