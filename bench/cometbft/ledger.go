package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
)

const (
	ledgerFormatVersion = 1
	// A ledger file has the version and each account's balance as uint64s, the signing domain, and the accounts' public keys.
	ledgerHeaderSize = 48
	transferSize     = 128
	mempoolSize      = 50_000
)

// The result codes.
const (
	codeOK uint32 = iota
	codeMalformed
	codeWrongNonce
	codeBadSignature
	codeInsufficientFunds
	codeMempoolFull
)

type account struct {
	key            ed25519.PubKey
	balance, nonce uint64
	// verified has the transfers that CheckTx accepted, from nonce on, so that none is verified twice.
	verified []transfer
}

// ledger keeps its state in memory and has no Merkle tree, which favours CometBFT. The local ABCI client serializes the calls.
type ledger struct {
	abci.BaseApplication
	domain         [32]byte
	accounts       []account
	committedCount uint64
	// pendingCount is the total length of the accounts' verified lists. The ledger limits it, because
	// a full mempool may drop a transaction that CheckTx has accepted, and still report success.
	pendingCount, maxPendingCount int
	// appHash chains the changed balances of every block.
	appHash []byte
	// commitTimes has three integers for each committed transfer: its sender, its nonce and the Unix microseconds of its
	// block's Commit. uncommitted has the first two for the block in between.
	recordsCommitTimes bool
	commitTimes        []byte
	uncommitted        [][2]uint64
}

func readLedger(path string) (*ledger, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return decodeLedger(content)
}

func decodeLedger(content []byte) (*ledger, error) {
	if len(content) < ledgerHeaderSize || (len(content)-ledgerHeaderSize)%ed25519.PubKeySize != 0 || binary.LittleEndian.Uint64(content) != ledgerFormatVersion {
		return nil, fmt.Errorf("ledger file of %d bytes, expected format version %d and whole keys", len(content), ledgerFormatVersion)
	}
	l := &ledger{domain: [32]byte(content[16:]), maxPendingCount: mempoolSize}
	for key := range slices.Chunk(content[ledgerHeaderSize:], ed25519.PubKeySize) {
		l.accounts = append(l.accounts, account{key: key, balance: binary.LittleEndian.Uint64(content[8:])})
	}
	return l, nil
}

// transfer is an SSZ SignedTransfer (spec/types.md).
type transfer [transferSize]byte

func (t *transfer) getSender() uint64    { return binary.LittleEndian.Uint64(t[0:]) }
func (t *transfer) getRecipient() uint64 { return binary.LittleEndian.Uint64(t[8:]) }
func (t *transfer) getAmount() uint64    { return binary.LittleEndian.Uint64(t[16:]) }
func (t *transfer) getNonce() uint64     { return binary.LittleEndian.Uint64(t[24:]) }
func (t *transfer) getSignature() []byte { return t[64:] }

// getSigningRoot hashes the transfer as Puddlewick does (SIGN-1), so that both systems do the same work.
func (t *transfer) getSigningRoot(domain [32]byte) []byte {
	var chunks [8 * 32]byte
	for field := range 6 {
		copy(chunks[32*field:], t[8*field:8*field+8])
	}
	copy(chunks[32*6:], t[48:64])
	for pairCount := 4; pairCount > 0; pairCount /= 2 {
		for pair := range pairCount {
			*(*[32]byte)(chunks[32*pair:]) = sha256.Sum256(chunks[64*pair : 64*pair+64])
		}
	}
	copy(chunks[32:], domain[:])
	root := sha256.Sum256(chunks[:64])
	return root[:]
}

// decodeTransfer returns nil for a transaction that is not a transfer between two accounts.
func (l *ledger) decodeTransfer(transaction []byte) (*transfer, *account) {
	if len(transaction) != transferSize {
		return nil, nil
	}
	t := (*transfer)(transaction)
	if max(t.getSender(), t.getRecipient()) >= uint64(len(l.accounts)) {
		return nil, nil
	}
	return t, &l.accounts[t.getSender()]
}

// CheckTx admits only a sender's next nonce.
func (l *ledger) CheckTx(_ context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	t, sender := l.decodeTransfer(request.Tx)
	response := &abci.ResponseCheckTx{}
	switch {
	case t == nil:
		response.Code = codeMalformed
	case l.pendingCount >= l.maxPendingCount:
		response.Code = codeMempoolFull
	case t.getNonce() != sender.nonce+uint64(len(sender.verified)):
		response.Code = codeWrongNonce
	case !sender.key.VerifySignature(t.getSigningRoot(l.domain), t.getSignature()):
		response.Code = codeBadSignature
	default:
		sender.verified = append(sender.verified, *t)
		l.pendingCount++
	}
	return response, nil
}

// PrepareProposal restores each sender's order, which the mempool loses when two peers deliver at once.
func (l *ledger) PrepareProposal(_ context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	response, proposedCounts := &abci.ResponsePrepareProposal{}, make([]uint64, len(l.accounts))
	slices.SortFunc(request.Txs, func(a, b []byte) int { return cmp.Compare((*transfer)(a).getNonce(), (*transfer)(b).getNonce()) })
	for _, transaction := range request.Txs {
		if t, sender := l.decodeTransfer(transaction); t.getNonce() == sender.nonce+proposedCounts[t.getSender()] {
			response.Txs = append(response.Txs, transaction)
			proposedCounts[t.getSender()]++
		}
	}
	return response, nil
}

// findBadSignatures verifies, in one batch, the transfers of a block that CheckTx has not seen.
func (l *ledger) findBadSignatures(transactions [][]byte) map[int]bool {
	isBad, verifier := map[int]bool{}, ed25519.NewBatchVerifier()
	var indices []int
	for index, transaction := range transactions {
		t, sender := l.decodeTransfer(transaction)
		if t == nil {
			continue
		}
		if position := t.getNonce() - sender.nonce; position < uint64(len(sender.verified)) && sender.verified[position] == *t {
			continue
		}
		if verifier.Add(sender.key, t.getSigningRoot(l.domain), t.getSignature()) != nil {
			isBad[index] = true
		} else {
			indices = append(indices, index)
		}
	}
	_, verdicts := verifier.Verify()
	for position, isValid := range verdicts {
		if !isValid {
			isBad[indices[position]] = true
		}
	}
	return isBad
}

// FinalizeBlock applies a block. An unfunded transfer consumes its nonce.
func (l *ledger) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	isBad, changes := l.findBadSignatures(request.Txs), slices.Clone(l.appHash)
	results := make([]*abci.ExecTxResult, len(request.Txs))
	for index, transaction := range request.Txs {
		results[index] = &abci.ExecTxResult{}
		switch t, sender := l.decodeTransfer(transaction); {
		case t == nil:
			results[index].Code = codeMalformed
		case isBad[index]:
			results[index].Code = codeBadSignature
		case t.getNonce() != sender.nonce:
			results[index].Code = codeWrongNonce
		default:
			if len(sender.verified) > 0 {
				sender.verified = sender.verified[1:]
				l.pendingCount--
			}
			if l.recordsCommitTimes {
				l.uncommitted = append(l.uncommitted, [2]uint64{t.getSender(), t.getNonce()})
			}
			sender.nonce++
			l.committedCount++
			recipient := &l.accounts[t.getRecipient()]
			if t.getAmount() > sender.balance {
				results[index].Code = codeInsufficientFunds
			} else {
				sender.balance -= t.getAmount()
				recipient.balance += t.getAmount()
			}
			changes = appendIntegers(changes, sender.balance, recipient.balance)
		}
	}
	hash := sha256.Sum256(changes)
	l.appHash = hash[:]
	return &abci.ResponseFinalizeBlock{TxResults: results, AppHash: l.appHash}, nil
}

// Commit records the time at which the block's transfers became final.
func (l *ledger) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	nowMicroseconds := uint64(time.Now().UnixMicro())
	for _, id := range l.uncommitted {
		l.commitTimes = appendIntegers(l.commitTimes, id[0], id[1], nowMicroseconds)
	}
	l.uncommitted = l.uncommitted[:0]
	return &abci.ResponseCommit{}, nil
}

// Query returns the number of committed transfers, and then every balance and nonce for the path "accounts", or commitTimes for "commit_times".
func (l *ledger) Query(_ context.Context, request *abci.RequestQuery) (*abci.ResponseQuery, error) {
	value := appendIntegers(nil, l.committedCount)
	if request.Path == "accounts" {
		for _, a := range l.accounts {
			value = appendIntegers(value, a.balance, a.nonce)
		}
	}
	if request.Path == "commit_times" {
		value = append(value, l.commitTimes...)
	}
	return &abci.ResponseQuery{Value: value}, nil
}

func appendIntegers(target []byte, values ...uint64) []byte {
	for _, value := range values {
		target = binary.LittleEndian.AppendUint64(target, value)
	}
	return target
}
