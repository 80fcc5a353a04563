package chain_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

type hookedStore struct {
	memstore.Store
	afterCommit func()
}

func (s *hookedStore) Commit(rows []chain.Row) {
	s.Store.Commit(rows)
	s.afterCommit()
}

func TestQueriesDuringCommitSeeThePreviousView(t *testing.T) {
	network, store := testchain.New(t, 4, 4), &hookedStore{afterCommit: func() {}}
	blockChain, tip, commitCount := network.OpenChain(store, chain.Options{}), network.Genesis, 0
	store.afterCommit = func() {
		commitCount++
		head, err := blockChain.Tree.GetAncestorAt(types.LastPosition)
		if err != nil || head.Root != blockChain.GetView().Head.Root || head.Root == tip.Root {
			t.Errorf("head=%v error=%v during the commit of slot=%d, expected its parent", head, err, tip.Header.Position)
		}
	}
	for range 5 {
		tip = network.ExtendCertified(tip)
		network.ImportBlocks(blockChain, tip)
	}
	if commitCount == 0 {
		t.Fatal("commit_count=0, expected a commit for each finalized block")
	}
}

func TestProofIsNotedWhileAnotherEditHoldsTheLock(t *testing.T) {
	network, store := testchain.New(t, 4, 4), &hookedStore{afterCommit: func() {}}
	blockChain, tip := network.OpenChain(store, chain.Options{}), network.Genesis
	for range 4 {
		tip = network.ExtendCertified(tip)
	}
	certificate := &tip.Body.Certificates[0]
	var handler sync.WaitGroup
	defer handler.Wait()
	store.afterCommit = func() {
		handler.Go(func() { blockChain.HandleCertificate(certificate, tip.State.Committee) })
		for deadline := time.Now().Add(20 * time.Second); *blockChain.GetHighestProof() != certificate.Data; runtime.Gosched() {
			if time.Now().After(deadline) {
				t.Fatalf("SYNC-RETURN-1: source_slot=%d, expected %d", blockChain.GetHighestProof().Source.Position, certificate.Data.Source.Position)
			}
		}
	}
	blockChain.SetFlag("test")
}
