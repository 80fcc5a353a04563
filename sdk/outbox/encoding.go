package outbox

import (
	"encoding/binary"
	"iter"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// The encoded sizes. Integers take 8 bytes and are little-endian.
const (
	paymentBytes      = 64
	recordBytes       = paymentBytes + 50
	blockIDBytes      = 40
	confirmedGapBytes = 24
	// maxFrameRecords keeps a frame, which a lookup reads whole, within readAheadBytes.
	maxFrameRecords = 32
)

// record is a finalized transfer.
type record struct {
	Payment
	id     types.TransferID
	block  *sdk.BlockID // Shared by the records of a block.
	index  uint64       // In the block.
	result uint8
	// movesTip is set if it was its sender's next transfer when it was written. It is not
	// for an incoming transfer, for one after a gap, nor for a copy that adds a digest.
	movesTip bool
	// hasConflictingClaim is set if its claim has other details than the queued payment. It is not stored.
	hasConflictingClaim bool
}

func newPayment(transfer *types.Transfer) Payment {
	payment := Payment{UETR: transfer.Reference, Sender: transfer.Sender, Recipient: transfer.Recipient, Amount: transfer.Amount, ExpirySlot: decodeExpiry(transfer.ExpirySlot)}
	payment.UETR = payment.convertReference()
	return payment
}

// metadata is the SSZ payload of a snapshotFrame or, with only what has changed, of a metadataFrame.
type metadata struct {
	IndexRoot uint64 `json:"index_root"`
	// AccountCount accounts, at least, are finalized.
	AccountCount uint64         `json:"account_count"`
	Pin          sdk.Pin        `json:"pin"`
	Members      []memberState  `json:"members" limit:"256"`
	Accounts     []accountState `json:"accounts" limit:"268435456"`
	// Cancelled has the queued payments whose UETR another account of their member has finalized.
	Cancelled []UETR `json:"cancelled" limit:"268435456"`
}

// memberState tells how far the outbox has read the finalized chain for a member.
type memberState struct {
	Index uint64 `json:"index"`
	// The first slots that are unread for outgoing and for incoming transfers.
	OutgoingSlot uint64 `json:"outgoing_slot"`
	IncomingSlot uint64 `json:"incoming_slot"`
	// OutgoingGap, unless empty, has the first unread transfer of each account whose tip is behind OutgoingSlot.
	OutgoingGap slotRange `json:"outgoing_gap"`
	// IncomingGaps are the unread slots before IncomingSlot, in ascending order. The slice is immutable.
	IncomingGaps []slotRange `json:"incoming_gaps" limit:"64"`
}

// accountState is what the outbox knows of an account. With only Index set, it is true of any account at its opening.
type accountState struct {
	Index uint64 `json:"index"`
	// The tip: the outbox has a record for every finalized transfer below Nonce. The last is in Slot.
	Nonce        uint64  `json:"nonce"`
	PreviousHash [8]byte `json:"previous_hash"`
	Slot         uint64  `json:"slot"`

	IsSender  bool        `json:"is_sender"` // The outbox has queued a payment from it, and the next two fields are set.
	Member    uint64      `json:"member"`
	PublicKey types.EdKey `json:"public_key"`
}

func appendIntegers(output []byte, integers ...uint64) []byte {
	for _, integer := range integers {
		output = binary.LittleEndian.AppendUint64(output, integer)
	}
	return output
}

func appendPayment(output []byte, p *Payment) []byte {
	output = append(output, p.UETR[:]...)
	output = appendIntegers(output, p.Sender, p.Recipient, p.Amount, p.ExpirySlot)
	return append(output, p.Digest[:]...)
}

// appendRecords encodes the payload of a recordsFrame. The records share one block.
func appendRecords(output []byte, records []record) []byte {
	output = appendIntegers(output, records[0].block.Position.Unreviewed())
	output = append(output, records[0].block.Root[:]...)
	for index := range records {
		r := &records[index]
		hash := r.id.Hash()
		var flags byte
		if r.movesTip {
			flags = 1
		}
		output = appendPayment(output, &r.Payment)
		output = appendIntegers(output, r.index, r.id.Nonce())
		output = append(append(output, hash[:]...), r.result, flags)
	}
	return output
}

// decoder consumes a payload whose checksum was verified.
type decoder []byte

func (d *decoder) readBytes(count int) []byte {
	value := (*d)[:count]
	*d = (*d)[count:]
	return value
}

func (d *decoder) readInteger() uint64 { return binary.LittleEndian.Uint64(d.readBytes(8)) }

func (d *decoder) readPayment() Payment {
	return Payment{UETR(d.readBytes(16)), d.readInteger(), d.readInteger(), d.readInteger(), d.readInteger(), Digest(d.readBytes(16))}
}

// decodeRecords yields the records of a recordsFrame: all, or if only is not nil, those with that UETR.
func decodeRecords(payload []byte, only *UETR) iter.Seq[record] {
	return func(yield func(record) bool) {
		input := decoder(payload)
		block := &sdk.BlockID{Position: types.UnreviewedPosition(input.readInteger()), Root: types.Root(input.readBytes(32))}
		for len(input) > 0 {
			fields := decoder(input.readBytes(recordBytes))
			if only != nil && UETR(fields) != *only {
				continue
			}
			r := record{Payment: fields.readPayment(), block: block, index: fields.readInteger()}
			r.id = types.NewTransferID(r.Sender, fields.readInteger(), types.Root(fields.readBytes(32)))
			r.result, r.movesTip = fields[0], fields[1] == 1
			if !yield(r) {
				return
			}
		}
	}
}
