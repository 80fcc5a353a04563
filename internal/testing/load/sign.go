package load

import (
	"crypto/ed25519"
	"runtime"
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
)

// Signer turns rows into chained, signed transfers, for benchmarks that time single requests. It is not safe for concurrent use.
type Signer struct {
	GenesisRoot   types.Root
	GetAccountKey func(account uint64) ed25519.PrivateKey
	// Accounts tells where each sender's chain starts. Nil means that no sender has a transfer.
	Accounts   []types.Account
	ExpirySlot uint64

	chains map[uint64]*accountChain
}

// accountChain is the end of one account's chain of transfers.
type accountChain struct {
	key          ed25519.PrivateKey
	nonce        uint64
	previousHash [8]byte
}

// SignRows chains the hashes in order and signs in parallel. Each transfer gets a random version 4 UUID as its reference.
func (s *Signer) SignRows(rows []traffic.Row) ([]types.SignedTransfer, []types.TransferID) {
	transfers, ids, keys := make([]types.SignedTransfer, len(rows)), make([]types.TransferID, len(rows)), make([]ed25519.PrivateKey, len(rows))
	for index, row := range rows {
		chain, transfer := s.getChain(row.Sender), &transfers[index].Transfer
		*transfer = types.Transfer{Sender: row.Sender, Recipient: row.Recipient, Amount: row.Amount,
			Nonce: chain.nonce, PreviousHash: chain.previousHash, ExpirySlot: s.ExpirySlot}
		transfer.Reference = newUETR(0)
		ids[index], keys[index] = transfer.ID(), chain.key
		chain.nonce, chain.previousHash = chain.nonce+1, ids[index].NextPreviousHash()
	}
	var workers sync.WaitGroup
	workerCount := min(1+len(rows)/128, runtime.GOMAXPROCS(0))
	signShare := func(worker int) {
		for index := worker; index < len(rows); index += workerCount {
			// The same bytes as sdk.SignTransfer, in less time (journal/load-generator.md).
			signingRoot := types.ComputeSigningRoot(transfers[index].Transfer, s.GenesisRoot)
			transfers[index].Signature = types.EdSignature(voi.Sign(voi.PrivateKey(keys[index]), signingRoot[:]))
		}
	}
	for worker := 1; worker < workerCount; worker++ {
		workers.Go(func() { signShare(worker) })
	}
	signShare(0)
	workers.Wait()
	return transfers, ids
}

func (s *Signer) getChain(sender uint64) *accountChain {
	if s.chains == nil {
		s.chains = map[uint64]*accountChain{}
	}
	chain := s.chains[sender]
	if chain == nil {
		chain = &accountChain{key: s.GetAccountKey(sender)}
		if s.Accounts != nil {
			chain.nonce, chain.previousHash = s.Accounts[sender].Nonce, s.Accounts[sender].PreviousHash
		}
		s.chains[sender] = chain
	}
	return chain
}
