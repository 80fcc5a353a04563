package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/recordlog"
	"puddlewick.example/puddlewick/clients/coot/internal/transferindex"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// FindTransfers implements chain.Store. It calls isCanonical at most once for each block.
func (s *Store) FindTransfers(ids []types.TransferID, isCanonical func(position types.Position, location uint64) bool) ([]chain.TransferRecord, error) {
	var readErr error
	var errorLocation uint64
	isCanonicalAt := map[uint64]bool{}
	useUnlessPruned := func(location uint64, use func(*blockRecord) error) {
		err := s.useBlockRecord(location, use)
		// The index keeps the entries of a block that was discarded for its damage.
		isDead := errors.Is(err, pagefile.ErrDamaged) && !isCanonicalAt[location] && s.Get(makeFreedKey(recordlog.Position(location))) != nil
		if readErr == nil && !isDead && !errors.Is(err, chain.ErrHistoryUnavailable) {
			readErr, errorLocation = err, location
		}
	}
	matches, err := s.index.FindTransfers(ids, func(location uint64) bool {
		result, isKnown := isCanonicalAt[location]
		if !isKnown {
			useUnlessPruned(location, func(block *blockRecord) error {
				result = isCanonical(block.signedHeader.Header.Position, location)
				return nil
			})
			isCanonicalAt[location] = result
		}
		return result
	})
	s.checkIndex(err)
	records, matchesByLocation := make([]chain.TransferRecord, len(ids)), map[uint64][]transferindex.Match{}
	for _, match := range matches {
		matchesByLocation[match.Location] = append(matchesByLocation[match.Location], match)
	}
	for location, blockMatches := range matchesByLocation {
		useUnlessPruned(location, func(block *blockRecord) error { return block.readTransfers(blockMatches, records) })
	}
	if errors.Is(readErr, pagefile.ErrDamaged) && s.isDeadRecord(errorLocation) {
		s.checkIndex(readErr) // A rebuilt index has no entry for this record.
	}
	if errors.Is(readErr, pagefile.ErrDamaged) || pagefile.IsUnreadable(readErr) {
		s.Fail(readErr)
	} else if readErr != nil {
		return nil, readErr
	}
	for index, id := range ids {
		if transfer := &records[index].Signed.Transfer; records[index].Location != 0 && (transfer.GetSender() != id.Sender || transfer.Nonce != id.Nonce) {
			s.checkIndex(fmt.Errorf("the index entry for sender=%d nonce=%d names another transfer: %w", id.Sender, id.Nonce, pagefile.ErrDamaged))
		}
	}
	return records, nil
}

// readTransfers sets records[match.IDIndex] for each match in this block. A valid block ends with its transfers and then
// their results. The position table and those two parts are each read in ascending order, so that no page is read twice.
func (r *blockRecord) readTransfers(matches []transferindex.Match, records []chain.TransferRecord) (err error) {
	buffer := make([]byte, types.SignedTransferBytes)
	readBytes := func(offset int64, length int) []byte {
		if err == nil {
			_, err = r.ReadAt(buffer[:length], offset)
		}
		return buffer
	}
	tableStart := blockPrefixBytes + r.blockBytes
	resultsStart := tableStart - r.transferCount
	transfersStart := resultsStart - r.transferCount*types.SignedTransferBytes

	slices.SortFunc(matches, func(left, right transferindex.Match) int { return cmp.Compare(left.TableIndex, right.TableIndex) })
	ordered := make([]*chain.TransferRecord, len(matches))
	for index, match := range matches {
		record := &records[match.IDIndex]
		record.Location, record.Index = match.Location, int(binary.LittleEndian.Uint32(readBytes(tableStart+4*int64(match.TableIndex), 4)))
		ordered[index] = record
	}
	slices.SortFunc(ordered, func(left, right *chain.TransferRecord) int { return cmp.Compare(left.Index, right.Index) })
	for _, record := range ordered {
		record.Signed = types.DecodeTransfer(readBytes(transfersStart+int64(record.Index)*types.SignedTransferBytes, types.SignedTransferBytes))
	}
	for _, record := range ordered {
		record.Result = readBytes(resultsStart+int64(record.Index), 1)[0]
	}
	return err
}
