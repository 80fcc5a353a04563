package state

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestOverlaysMatchIndependentCopies(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	base := New(new(types.State))
	states := []*State{base, base.NewOverlayWithTrees(), base.NewOverlay()}
	expected := make([][]byte, len(states))
	for step := range 3000 {
		switch index := random.IntN(len(states)); random.IntN(8) {
		case 0:
			count := random.IntN(400)
			states[index].accounts.resizeRecords(uint64(count))
			expected[index] = append(expected[index], make([]byte, count*types.AccountSize)...)[:count*types.AccountSize]
		case 1:
			base.Swap(states[1])
			expected[0], expected[1] = expected[1], expected[0]
		case 2:
			states[max(index, 1)].Compact()
		case 3:
			if index == 1 {
				states[1].Release()
				states[1], expected[1] = base.NewOverlayWithTrees(), bytes.Clone(expected[0])
			} else {
				base.Assign(states[2])
				expected[0] = bytes.Clone(expected[2])
			}
		default:
			for range states[index].GetAccountCount() / 4 {
				account, balance := random.Uint64N(states[index].GetAccountCount()), random.Uint64N(3)
				if random.IntN(20) == 0 {
					states[index].editAccount(account)[0], expected[index][account*types.AccountSize] = byte(balance), byte(balance)
				}
				states[index].editLedgerFields(account).SetBalance(balance)
				(*types.AccountRecord)(expected[index][account*types.AccountSize:]).SetBalance(balance)
			}
		}
		for index, current := range states {
			view := current.GetView()
			if !bytes.Equal(view.Accounts, expected[index]) {
				t.Fatalf("step=%d: state=%d has other accounts than its independent copy", step, index)
			}
			if random.IntN(4) == 0 && current.ComputeRoot() != ssz.ComputeRoot(view) {
				t.Fatalf("step=%d: state=%d has root=%x, expected %x", step, index, current.ComputeRoot(), ssz.ComputeRoot(view))
			}
		}
	}
}

func TestCompactFreesRecordsThatEqualTheBase(t *testing.T) {
	base := New(&types.State{Accounts: make([]byte, 1000*types.AccountSize)})
	overlay := base.NewOverlay()
	for index := range uint64(1000) {
		base.editLedgerFields(index).SetBalance(1)
		overlay.editLedgerFields(index).SetBalance(min(index, 1))
	}
	overlay.Compact()
	if len(overlay.accounts.ledgerOverrides.indices) != 1 {
		t.Errorf("overrides=%d, expected 1", len(overlay.accounts.ledgerOverrides.indices))
	}
}
