package types

import (
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

func TestAccountRootsEqualThoseOfPlainSSZ(t *testing.T) {
	accounts := make([]Account, 131)
	_, _ = rand.NewChaCha8([32]byte{}).Read(ssz.AsBytes(accounts))
	for index := range accounts[1:] {
		accounts[index].Member = uint64(2 * index)
	}
	roots := make([]ssz.Hash, len(accounts))
	new(Account).HashEach(roots, accounts)
	for index := range accounts {
		if expected := ssz.Root(&accounts[index]); roots[index] != expected {
			t.Fatalf("account %d with member=%d has root=%x, expected %x", index, accounts[index].Member, roots[index], expected)
		}
	}
}
