package pool

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Batch is a list of transfers whose signatures are verified outside the node's lock: the pool
// schedules the checks, Verify runs them, and the pool then takes the batch.
type Batch struct {
	network   *types.Network
	transfers types.Transfers
	hashes    []types.Root
	checks    []signatureCheck
	scheduled []int
	// predecessors is set by Submit, for each sender.
	predecessors map[uint64]predecessorRange
}

type signatureCheck struct {
	key                types.EdKey
	isChecked, isValid bool
}

// NewBatch hashes transfers.
func NewBatch(network *types.Network, transfers types.Transfers) *Batch {
	return NewHashedBatch(network, transfers, transfers.ComputeHashes())
}

// NewHashedBatch is NewBatch for a caller that has the hashes.
func NewHashedBatch(network *types.Network, transfers types.Transfers, hashes []types.Root) *Batch {
	return &Batch{network: network, transfers: transfers, hashes: hashes, checks: make([]signatureCheck, transfers.Len())}
}

// ListValidKeys returns the concatenated keys under which count transfers from firstIndex on have
// verified, or nil unless all of them have.
func (b *Batch) ListValidKeys(firstIndex, count int) []byte {
	keys := make([]byte, 0, count*len(types.EdKey{}))
	for _, check := range b.checks[firstIndex:][:count] {
		if !check.isValid {
			return nil
		}
		keys = append(keys, check.key[:]...)
	}
	return keys
}

// GetIDs returns the id of each transfer.
func (b *Batch) GetIDs() []types.TransferID {
	ids := make([]types.TransferID, len(b.hashes))
	for index, hash := range b.hashes {
		ids[index] = types.NewTransferID(b.transfers.Get(index), hash)
	}
	return ids
}

func (b *Batch) scheduleCheck(index int, key *types.EdKey, isKnownValid bool) {
	if check := &b.checks[index]; !check.isChecked || check.key != *key {
		isWeak := edverify.HasSmallOrder(key)
		*check = signatureCheck{*key, true, isKnownValid && !isWeak}
		if !isKnownValid && !isWeak {
			b.scheduled = append(b.scheduled, index)
		}
	}
}

// ScheduleChecks notes which signatures of batch must be verified, and under which keys. It skips
// the transfers whose nonces are below those in floor.
func (p *Pool) ScheduleChecks(batch *Batch, head, floor *state.State) {
	batch.scheduled = slices.Grow(batch.scheduled, len(batch.checks))
	for index := range batch.checks {
		transfer := batch.transfers.Get(index)
		if account := head.GetAccount(transfer.GetSender()); account != nil && !IsUsed(floor, transfer.GetSenderNonce()) {
			batch.scheduleCheck(index, account.GetKey(), p.IsVerified(transfer, account.GetKey()))
		}
	}
}

// sortScheduled orders the checks by sender, because the verifier merges a key's terms only within a range.
func (b *Batch) sortScheduled() {
	sortKeys := make([]uint64, len(b.scheduled))
	for position, index := range b.scheduled {
		sortKeys[position] = b.transfers.Get(index).GetSender()<<32 | uint64(index)
	}
	slices.Sort(sortKeys)
	for position, sortKey := range sortKeys {
		b.scheduled[position] = int(uint32(sortKey))
	}
}

// Verify runs the scheduled checks. It does not touch the pool.
func (b *Batch) Verify() {
	b.sortScheduled()
	scheduled := b.scheduled
	messages := b.network.TransferDomain.ComputeSigningRoots(len(scheduled), func(position int) types.Root { return b.hashes[scheduled[position]] })
	for position, isValid := range edverify.VerifyEach(len(scheduled), func(position int) (*[32]byte, []byte, *[64]byte) {
		return &b.checks[scheduled[position]].key, messages[position][:], b.transfers.Get(scheduled[position]).GetSignature()
	}) {
		b.checks[scheduled[position]].isValid = isValid
	}
	b.scheduled = nil
}

// verifyRecords returns held records as a batch, checked under their senders' keys in head.
func verifyRecords(network *types.Network, head *state.State, records []heldlog.Record) *Batch {
	transfers := make(types.Transfers, 0, len(records)*types.TransferSize)
	for index := range records {
		transfers = append(transfers, records[index].GetTransfer()[:]...)
	}
	batch := NewBatch(network, transfers)
	for index := range records {
		key := head.GetAccount(records[index].GetTransfer().GetSender()).GetKey()
		batch.scheduleCheck(index, key, records[index].IsVerifiedUnder(key))
	}
	batch.Verify()
	return batch
}

// listValid returns the indices of the transfers whose signatures have verified.
func (b *Batch) listValid() (indices []int) {
	for index := range b.checks {
		if b.checks[index].isValid {
			indices = append(indices, index)
		}
	}
	return indices
}

// HasFailed reports whether the signature at index was checked and is invalid.
func (b *Batch) HasFailed(index int) bool {
	return b.checks[index].isChecked && !b.checks[index].isValid
}
