package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// An entry is the sender (4 bytes), the count of its transfers (4) and the nonce of the first (8).
const senderEntryBytes = 16

// maxFailureDuration limits a search's failed requests to one location, after the first, which may take a progressTimeout.
// No other location is asked meanwhile.
const maxFailureDuration = 5 * time.Second

// nonceRange is a sender's transfers in one file. Their nonces are consecutive.
type nonceRange struct {
	first uint64
	count uint32
}

// SenderTable has the nonces that each sender has used in a file (ARCHIVE-FILE-2).
type SenderTable map[uint32]nonceRange

// AddBlock adds the transfers of the next block.
func (t SenderTable) AddBlock(block *types.SignedBlock) {
	for index := range block.Body.Transfers {
		transfer := &block.Body.Transfers[index].Transfer
		nonces := t[uint32(transfer.Sender)]
		if nonces.count == 0 {
			nonces.first = transfer.Nonce
		}
		nonces.count++
		t[uint32(transfer.Sender)] = nonces
	}
}

// Encode returns the entries in ascending order of the senders.
func (t SenderTable) Encode() []byte {
	encoded := make([]byte, 0, len(t)*senderEntryBytes)
	for _, sender := range slices.Sorted(maps.Keys(t)) {
		encoded = binary.LittleEndian.AppendUint32(encoded, sender)
		encoded = binary.LittleEndian.AppendUint32(encoded, t[sender].count)
		encoded = binary.LittleEndian.AppendUint64(encoded, t[sender].first)
	}
	return encoded
}

// findSender searches the table in the file, and so verifies no checksum. The count is zero if the sender has no entry.
func findSender(content storedFile, sender uint64) (nonceRange, error) {
	size, err := content.getSize()
	if err != nil {
		return nonceRange{}, err
	}
	footer, offset, err := readFooter(content, size)
	if err != nil {
		return nonceRange{}, err
	}
	for low, high := int64(0), int64(footer.SenderCount); low < high; {
		middle := (low + high) / 2
		entry, err := readSection(content, offset+middle*senderEntryBytes, senderEntryBytes)
		if err != nil {
			return nonceRange{}, err
		}
		switch cmp.Compare(uint64(binary.LittleEndian.Uint32(entry)), sender) {
		case -1:
			low = middle + 1
		case 1:
			high = middle
		default:
			return nonceRange{binary.LittleEndian.Uint64(entry[8:]), binary.LittleEndian.Uint32(entry[4:])}, nil
		}
	}
	return nonceRange{}, nil
}

// IncludedTransfer is the transfer at Index in Block.
type IncludedTransfer struct {
	Block *types.SignedBlock
	Index int
}

// FindTransfer returns the transfer of sender that has nonce. A failure does not show that there is none.
// It bisects the files, and reads the tables between a midpoint and the sender's next transfer.
func (a *Archive) FindTransfer(ctx context.Context, sender, nonce uint64) (IncludedTransfer, error) {
	return querySources(ctx, a, func(s *source, manifest *Manifest) (IncludedTransfer, error) {
		var failure error
		var failureDuration time.Duration
		hasFailedRequest := false
		for low, high := 0, len(manifest.Files); low < high; {
			middle := (low + high) / 2
			next := middle
			var nonces nonceRange
			for ; next < high && nonces.count == 0 && ctx.Err() == nil; next++ {
				startTime := time.Now()
				err := s.visitContent(ctx, manifest.Files[next], func(content storedFile) (err error) {
					nonces, err = findSender(content, sender)
					return err
				})
				if err != nil && !IsFileFailure(err) { // It concerns one file if the manifest is still readable.
					_, manifestError := s.refreshManifest(ctx)
					if hasFailedRequest {
						failureDuration += time.Since(startTime)
					}
					if hasFailedRequest = true; manifestError != nil || failureDuration > maxFailureDuration {
						return IncludedTransfer{}, err
					}
				}
				failure = cmp.Or(failure, err) // The transfer is probably in another file.
			}
			switch {
			case nonces.count == 0 || nonce < nonces.first:
				high = middle
			case nonce-nonces.first >= uint64(nonces.count):
				low = next
			default:
				return s.findTransferInFile(ctx, manifest.Files[next-1], sender, nonce)
			}
		}
		return IncludedTransfer{}, cmp.Or(context.Cause(ctx), failure, ErrNotArchived)
	})
}

func (s *source) findTransferInFile(ctx context.Context, entry FileEntry, sender, nonce uint64) (result IncludedTransfer, err error) {
	err = s.visitFile(ctx, entry, func(file *File, content io.ReaderAt) error {
		var damage error
		for blockIndex := range file.Blocks {
			block, err := file.ReadBlock(content, blockIndex)
			if errors.Is(err, ErrDamaged) {
				damage = err
				continue
			}
			if err != nil {
				return err
			}
			for index := range block.Body.Transfers {
				if transfer := &block.Body.Transfers[index].Transfer; transfer.Sender == sender && transfer.Nonce == nonce {
					result = IncludedTransfer{block, index}
					return nil
				}
			}
		}
		return cmp.Or(damage, fmt.Errorf("%w: its sender table lists nonce=%d of account=%d, which no block has", ErrDamaged, nonce, sender))
	})
	return result, err
}
