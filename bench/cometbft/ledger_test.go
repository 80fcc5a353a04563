package main

import (
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
)

func encodeLedger() []byte {
	return slices.Concat(appendIntegers(nil, ledgerFormatVersion, 100), make([]byte, 32),
		deriveKey("account", 0).PubKey().Bytes(), deriveKey("account", 1).PubKey().Bytes())
}

// signTransfer returns a transfer from account 0 to account 1, signed with the key of signerIndex.
func signTransfer(t *testing.T, signerIndex int, nonce, amount uint64) []byte {
	var unsigned transfer
	copy(unsigned[:], appendIntegers(nil, 0, 1, amount, nonce))
	signature, err := deriveKey("account", signerIndex).Sign(unsigned.getSigningRoot([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	return append(unsigned[:64], signature...)
}

func TestLedgerVerifiesTransfersInTheMempoolAndInBlocks(t *testing.T) {
	l, err := decodeLedger(encodeLedger())
	if err != nil {
		t.Fatal(err)
	}
	cases := []struct {
		transaction           []byte
		checkCode, resultCode uint32
	}{
		{[]byte{1}, codeMalformed, codeMalformed},
		{signTransfer(t, 1, 0, 30), codeBadSignature, codeBadSignature},
		{signTransfer(t, 0, 1, 30), codeWrongNonce, codeWrongNonce},
		{signTransfer(t, 0, 0, 30), codeOK, codeOK},
		{signTransfer(t, 0, 1, 71), codeOK, codeInsufficientFunds},
	}
	var block [][]byte
	for index, c := range cases {
		if response, _ := l.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: c.transaction}); response.Code != c.checkCode {
			t.Errorf("CheckTx index=%d: code=%d, expected %d", index, response.Code, c.checkCode)
		}
		block = append(block, c.transaction)
	}
	response, _ := l.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Txs: append(block, signTransfer(t, 0, 2, 5))})
	for index, c := range cases {
		if code := response.TxResults[index].Code; code != c.resultCode {
			t.Errorf("FinalizeBlock index=%d: code=%d, expected %d", index, code, c.resultCode)
		}
	}
	state, _ := l.Query(t.Context(), &abci.RequestQuery{Path: "accounts"})
	if expected := appendIntegers(nil, 3, 65, 3, 135, 0); !slices.Equal(state.Value, expected) {
		t.Errorf("state=%v, expected %v", state.Value, expected)
	}
}

func TestProposalHasConsecutiveNonces(t *testing.T) {
	l, err := decodeLedger(encodeLedger())
	if err != nil {
		t.Fatal(err)
	}
	first, second, fourth := signTransfer(t, 0, 0, 1), signTransfer(t, 0, 1, 1), signTransfer(t, 0, 3, 1)
	response, _ := l.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Txs: [][]byte{second, fourth, first}})
	if expected := [][]byte{first, second}; !slices.EqualFunc(response.Txs, expected, slices.Equal) {
		t.Errorf("proposal=%x, expected %x", response.Txs, expected)
	}
}

func FuzzLedger(f *testing.F) {
	f.Add(encodeLedger(), make([]byte, transferSize))
	f.Fuzz(func(t *testing.T, file, transaction []byte) {
		l, err := decodeLedger(file)
		if err != nil {
			return
		}
		checked, _ := l.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: transaction})
		_, _ = l.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Txs: [][]byte{transaction}})
		if (checked.Code == codeOK) != (l.committedCount == 1) {
			t.Errorf("CheckTx code=%d and committed count=%d, expected them to agree", checked.Code, l.committedCount)
		}
	})
}
