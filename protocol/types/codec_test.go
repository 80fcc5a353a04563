package types

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/ssz"
)

// getFieldValues prints the fields of a value in order, those of a transfer with its words whole.
func getFieldValues(pointer any) string {
	switch value := pointer.(type) {
	case *Transfer:
		senderWord, recipientWord := value.Sender+uint64(value.Writer)<<32, value.Recipient+uint64(value.CheckedHeight)<<32
		return fmt.Sprintf("{%d %d %d %d %d %d %d}", senderWord, recipientWord, value.Amount, value.Nonce, value.PreviousHash, value.ExpirySlot, value.Reference)
	case *SignedTransfer:
		return fmt.Sprintf("{%s %d}", getFieldValues(&value.Transfer), value.Signature)
	}
	return fmt.Sprintf("%d", reflect.ValueOf(pointer).Elem().Interface())
}

func TestCodecsAgreeWithReflection(t *testing.T) {
	// A defined type has the fields of its underlying type, but not its methods.
	type (
		plainTransfer struct {
			Sender, Recipient, Amount, Nonce uint64
			PreviousHash                     [8]byte
			ExpirySlot                       uint64
			Reference                        [16]byte
		}
		plainSignedTransfer struct {
			Transfer  plainTransfer
			Signature EdSignature
		}
		plainAccount        Account
		plainGenesisAccount GenesisAccount
	)
	random := rand.NewChaCha8([32]byte{})
	for fast, plain := range map[ssz.Codec]any{
		&Transfer{}: &plainTransfer{}, &SignedTransfer{}: &plainSignedTransfer{}, &Account{}: &plainAccount{}, &GenesisAccount{}: &plainGenesisAccount{},
		&ReferenceEntry{}: &[24]byte{},
	} {
		data := ssz.MarshalUnchecked(plain)
		_, _ = random.Read(data)
		fast.DecodeSSZ(data)
		if err := ssz.UnmarshalAny(data, plain); err != nil {
			t.Fatal(err)
		}
		if actual, expected := getFieldValues(fast), getFieldValues(plain); actual != expected {
			t.Errorf("%T has the fields %s, expected %s", fast, actual, expected)
		}
		if !bytes.Equal(fast.AppendSSZ(nil), data) || fast.HashSSZ() != ssz.HashTreeRoot(plain) {
			t.Errorf("%T=%+v, expected the encoding and the root of %+v", fast, fast, plain)
		}
	}
}

func BenchmarkBodyOf10000Transfers(b *testing.B) {
	body := BlockBody{Transfers: make([]SignedTransfer, 10_000), Results: make([]uint8, 10_000)}
	data := ssz.MarshalUnchecked(&body)
	for name, run := range map[string]func(){
		"encode": func() { ssz.MarshalUnchecked(&body) },
		"decode": func() { _ = ssz.Unmarshal(data, new(BlockBody)) },
		"root":   func() { ssz.HashTreeRoot(&body) },
		"ids": func() {
			for index := range body.Transfers {
				body.Transfers[index].Transfer.ID()
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}

func TestListFunctionsAgreeWithThoseOfOneTransfer(t *testing.T) {
	random, genesisRoot := rand.NewChaCha8([32]byte{}), Root{7}
	transfers := make([]SignedTransfer, 100*hashBatchSize+3) // Enough for several goroutines.
	for index := range transfers {
		var data [128]byte
		_, _ = random.Read(data[:])
		transfers[index].DecodeSSZ(data[:])
	}
	var decoded BlockBody
	if err := ssz.Unmarshal(ssz.MarshalUnchecked(&BlockBody{Transfers: transfers}), &decoded); err != nil || !slices.Equal(decoded.Transfers, transfers) {
		t.Errorf("error=%v, expected the transfers to survive a round trip", err)
	}
	roots := new(SignedTransfer).AppendRootsSSZ(nil, transfers)
	items := DescribeTransferSignatures(transfers, func(uint64) EdKey { return EdKey{} }, genesisRoot)
	for index, signed := range transfers {
		if roots[index] != signed.HashSSZ() || items[index].Digest != ComputeSigningRoot(signed.Transfer, genesisRoot) {
			t.Errorf("transfers[%d] has root=%s and digest=%x, expected %s and its signing root", index, roots[index], items[index].Digest, signed.HashSSZ())
		}
	}
}

func TestAccountRootsOfAListEqualThoseOfItsAccounts(t *testing.T) {
	accounts := make([]Account, hashBatchSize+MaxMembers+1)
	for index := range uint64(len(accounts)) {
		accounts[index] = Account{PublicKey: EdKey{1, byte(index)}, Balance: index + 1, Member: index}
		accounts[index].Nonce, accounts[index].PreviousHash[0] = index%3*index, byte(index%2) // Every sixth has neither.
	}
	for index, root := range new(Account).AppendRootsSSZ(nil, accounts) {
		if expected := accounts[index].HashSSZ(); root != expected {
			t.Fatalf("account=%d has root=%s, expected %s", index, root, expected)
		}
	}
}
