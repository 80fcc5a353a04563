package store

import (
	"encoding/binary"
	"iter"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func makeRecordKey(source, horizon types.Position) []byte {
	return appendPosition(makePositionKey(prefixRecord, source), horizon)
}

func makeProofSlotKey(recordKey []byte, record *types.FinalizedRecord) []byte {
	return append(makeKey(prefixProofSlot, record.Proof.Data.GetBlockSlot()), recordKey[1:]...)
}

func (b *Batch) putProofSlot(recordKey []byte, record *types.FinalizedRecord) {
	b.putValue(makeProofSlotKey(recordKey, record), new(record.SourceHeader.GetSlot()))
}

// PutRecord stores an adopted or backfilled record (NODE-STORE-5).
func (b *Batch) PutRecord(record *types.FinalizedRecord, horizon types.Position) {
	key := makeRecordKey(record.SourceHeader.Position, horizon)
	b.putValue(key, record)
	b.putProofSlot(key, record)
}

// GetRecord returns the record that was adopted for a source block and horizon, or nil.
func (s *Store) GetRecord(source, horizon types.Position) *types.FinalizedRecord {
	return loadValue[types.FinalizedRecord](s, makeRecordKey(source, horizon))
}

// FindRecord returns the first stored record whose source block is at or after position, or nil.
func (s *Store) FindRecord(position types.Position) (record *types.FinalizedRecord) {
	s.scanKeys(makePositionKey(prefixRecord, position), func(_, value []byte) bool {
		record = decodeValue[types.FinalizedRecord](s, value)
		return false
	})
	return record
}

// DeleteRecords deletes the records whose source block is at position.
func (b *Batch) DeleteRecords(position types.Position) {
	b.store.scanKeys(makePositionKey(prefixRecord, position), func(key, value []byte) bool {
		record := decodeValue[types.FinalizedRecord](b.store, value)
		if record.SourceHeader.Position != position {
			return false
		}
		b.deleteKey(key)
		b.deleteKey(makeProofSlotKey(key, record))
		return true
	})
}

// ListProofEpochs yields the epochs that have the block slot of a stored record's proof, latest first.
func (s *Store) ListProofEpochs(config *types.Config) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		iterator := s.newIterator(prefixProofSlot)
		defer iterator.Close()
		for isValid := iterator.Last(); s.checkSeek(iterator, isValid); {
			slot := binary.BigEndian.Uint64(iterator.Key()[1:])
			if !yield(config.GetEpoch(slot)) {
				return
			}
			isValid = iterator.SeekLT(makeKey(prefixProofSlot, config.EpochStart(slot)))
		}
	}
}

// FindLowestSourceSlot returns the slot of the lowest source block among the records whose proof's block slot is in epoch.
func (s *Store) FindLowestSourceSlot(config *types.Config, epoch uint64) (lowestSlot uint64, isFound bool) {
	s.scanKeys(makeKey(prefixProofSlot, epoch*config.SlotsPerEpoch), func(key, value []byte) bool {
		if config.GetEpoch(binary.BigEndian.Uint64(key[1:])) != epoch {
			return false
		}
		if slot := *decodeValue[uint64](s, value); !isFound || slot < lowestSlot {
			lowestSlot, isFound = slot, true
		}
		return true
	})
	return lowestSlot, isFound
}
