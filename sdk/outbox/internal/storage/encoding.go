package storage

import (
	"encoding/binary"
	"iter"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// The encoded sizes. Integers are little-endian, and take 8 bytes except in a Stamp.
const (
	uetrBytes         = 16
	paymentBytes      = 64
	recordBytes       = paymentBytes + 50
	blockIDBytes      = 40
	stampBytes        = 8
	confirmedGapBytes = 24
	// maxFrameRecords keeps a frame, which a lookup reads whole, within readAheadBytes.
	maxFrameRecords = 32
)

// Payment has the fields of outbox.Payment, so that the two convert to each other.
type Payment struct {
	UETR                      sdk.UETR
	Sender, Recipient, Amount uint64
	ExpirySlot                uint64
	Digest                    Digest
}

// Digest is the first 16 bytes of a cryptographic hash.
type Digest [16]byte

// Stamp is the writer and the checked_height of a transfer (STF-LEDGER-1). Both are 0 before protocol version 3.
type Stamp struct{ Writer, CheckedHeight uint32 }

// Record is a finalized transfer.
type Record struct {
	Payment
	ID     types.TransferID
	Block  *sdk.BlockID // Shared by the records of a block.
	Index  uint64       // In the block.
	Result uint8
	// AdvancesNonce is set if it was its sender's next transfer when it was written. It is not
	// for an incoming transfer, for one after a gap, nor for a copy that adds a digest.
	AdvancesNonce bool
}

// Metadata is the SSZ payload of a snapshotFrame or, with only what has changed, of a metadataFrame.
type Metadata struct {
	IndexRoot uint64 `json:"index_root"`
	// AccountCount accounts, at least, are finalized.
	AccountCount uint64    `json:"account_count"`
	Pin          sdk.Pin   `json:"pin"`
	Members      []Member  `json:"members" limit:"256"`
	Accounts     []Account `json:"accounts" limit:"268435456"`
	// Cancelled has the queued payments that a cancellation replaces.
	Cancelled []sdk.UETR `json:"cancelled" limit:"268435456"`
}

// Member tells how far the outbox has read the finalized chain for a member.
type Member struct {
	Index uint64 `json:"index"`
	// The first positions that are unread for outgoing and for incoming transfers. Zero means that nothing is read.
	NextOutgoing types.Position `json:"next_outgoing"`
	NextIncoming types.Position `json:"next_incoming"`
	// OutgoingGap, unless empty, has the first unread transfer of each account whose FinalizedNonce is behind NextOutgoing.
	OutgoingGap sdk.PositionRange `json:"outgoing_gap"`
	// IncomingGaps are the unread positions before NextIncoming, in ascending order. The slice is immutable.
	IncomingGaps []sdk.PositionRange `json:"incoming_gaps" limit:"64"`
}

// MaxIncomingGaps is the limit of Member.IncomingGaps.
const MaxIncomingGaps = 64

// Account is what the outbox knows of an account. With only Index set, it is true of any account at its opening.
type Account struct {
	Index uint64 `json:"index"`
	// The file has a record for every transfer below FinalizedNonce. The last is in the block at Position.
	FinalizedNonce uint64         `json:"finalized_nonce"`
	PreviousHash   [8]byte        `json:"previous_hash"`
	Position       types.Position `json:"position"`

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
func appendRecords(output []byte, records []Record) []byte {
	output = appendIntegers(output, records[0].Block.Position.Encode())
	output = append(output, records[0].Block.Root[:]...)
	for index := range records {
		r := &records[index]
		hash := r.ID.Hash()
		var flags byte
		if r.AdvancesNonce {
			flags = 1
		}
		output = appendPayment(output, &r.Payment)
		output = appendIntegers(output, r.Index, r.ID.Nonce())
		output = append(append(output, hash[:]...), r.Result, flags)
	}
	return output
}

// appendStamps encodes the payload of a stampsFrame.
func appendStamps(output []byte, stamp Stamp, uetrs []sdk.UETR) []byte {
	output = binary.LittleEndian.AppendUint32(output, stamp.Writer)
	output = binary.LittleEndian.AppendUint32(output, stamp.CheckedHeight)
	for index := range uetrs {
		output = append(output, uetrs[index][:]...)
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

func (d *decoder) readPosition() types.Position { return types.DecodePosition(d.readInteger()) }

func (d *decoder) readUETR() sdk.UETR { return sdk.UETR(d.readBytes(uetrBytes)) }

func (d *decoder) readStamp() Stamp {
	return Stamp{binary.LittleEndian.Uint32(d.readBytes(4)), binary.LittleEndian.Uint32(d.readBytes(4))}
}

func (d *decoder) readPayment() Payment {
	return Payment{d.readUETR(), d.readInteger(), d.readInteger(), d.readInteger(), d.readInteger(), Digest(d.readBytes(16))}
}

// decodePayments yields the payments of a paymentsFrame.
func decodePayments(payload []byte) iter.Seq[Payment] {
	return func(yield func(Payment) bool) {
		for input := decoder(payload); len(input) > 0; {
			if !yield(input.readPayment()) {
				return
			}
		}
	}
}

// decodeRecords yields the records of a recordsFrame: all, or if only is not nil, those with that UETR.
func decodeRecords(payload []byte, only *sdk.UETR) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		input := decoder(payload)
		block := &sdk.BlockID{Position: input.readPosition(), Root: types.Root(input.readBytes(32))}
		for len(input) > 0 {
			fields := decoder(input.readBytes(recordBytes))
			if only != nil && sdk.UETR(fields) != *only {
				continue
			}
			r := Record{Payment: fields.readPayment(), Block: block, Index: fields.readInteger()}
			r.ID = types.NewTransferID(r.Sender, fields.readInteger(), types.Root(fields.readBytes(32)))
			r.Result, r.AdvancesNonce = fields[0], fields[1] == 1
			if !yield(r) {
				return
			}
		}
	}
}
