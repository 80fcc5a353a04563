package storage

import "puddlewick.example/puddlewick/sdk"

// maxFrameStamps keeps a frame within maxBufferBytes.
const maxFrameStamps = 8192

// RecordWriter collects records into frames. The caller ends with Flush.
type RecordWriter struct {
	store   *Store
	records []Record
}

// NewRecordWriter reserves memory for count records.
func (s *Store) NewRecordWriter(count int) *RecordWriter {
	s.log.reserveBytes(count * (recordBytes + 2)) // 2 bytes are a record's share of its frame.
	return &RecordWriter{store: s}
}

// PutRecord applies r at once. FindRecords has it after the next Flush.
func (w *RecordWriter) PutRecord(r Record) {
	if len(w.records) == maxFrameRecords || len(w.records) > 0 && *w.records[0].Block != *r.Block {
		w.Flush()
	}
	w.records = append(w.records, r)
	w.store.applyRecord(&w.records[len(w.records)-1])
}

// GetBuffered returns the records since the last Flush. They are valid until the next call of the writer.
func (w *RecordWriter) GetBuffered() []Record { return w.records }

// Flush appends the buffered records.
func (w *RecordWriter) Flush() {
	if len(w.records) == 0 {
		return
	}
	offset := w.store.log.appendFrame(recordsFrame, blockIDBytes+len(w.records)*recordBytes, func(output []byte) []byte {
		return appendRecords(output, w.records)
	})
	for index := range w.records {
		w.store.index.addRecord(w.records[index].UETR, offset)
	}
	w.records = w.records[:0]
}

// StampWriter collects equal stamps into frames. The caller ends with Flush, before it stores a record.
type StampWriter struct {
	store *Store
	stamp Stamp
	uetrs []sdk.UETR
}

// NewStampWriter returns a writer that may be used in any number of transactions.
func (s *Store) NewStampWriter() *StampWriter { return &StampWriter{store: s} }

// PutStamp gives a queued payment its stamp, and applies that at once.
func (w *StampWriter) PutStamp(uetr sdk.UETR, stamp Stamp) {
	w.appendStamp(uetr, stamp)
	w.store.queue.ApplyStamp(uetr, stamp)
}

func (w *StampWriter) appendStamp(uetr sdk.UETR, stamp Stamp) {
	if stamp != w.stamp || len(w.uetrs) == maxFrameStamps {
		w.Flush()
	}
	w.stamp, w.uetrs = stamp, append(w.uetrs, uetr)
}

// Flush appends the buffered stamps.
func (w *StampWriter) Flush() {
	if len(w.uetrs) == 0 {
		return
	}
	w.store.log.appendFrame(stampsFrame, stampBytes+len(w.uetrs)*uetrBytes, func(output []byte) []byte { return appendStamps(output, w.stamp, w.uetrs) })
	w.uetrs = w.uetrs[:0]
}
