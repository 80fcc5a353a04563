package recording

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"runtime"
	"sync"

	"github.com/klauspost/compress/gzip"

	"puddlewick.example/puddlewick/protocol/parallel"
)

const (
	// batchRecordCount records form one gzip member.
	batchRecordCount = 4096
	// maxQueuedBatches hold the results of an epoch of 100,000-transfer blocks, which arrive at once, in about 700 MB.
	maxQueuedBatches = 1024
)

// Stream writes records as compressed JSON lines. It encodes them in the background, so that recording
// does not delay a bank. It is safe for concurrent use. Writer.Close returns the first write error.
type Stream[T any] struct {
	batches chan []T
	outcome chan error

	mutex sync.Mutex
	batch []T
	count int
}

func createStream[T any](path string) (*Stream[T], error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	s := &Stream[T]{batches: make(chan []T, maxQueuedBatches), outcome: make(chan error, 1)}
	go func() { s.outcome <- errors.Join(s.writeBatches(file), file.Close()) }()
	return s, nil
}

// Append adds one record, which the caller must not modify afterwards. It blocks only if the queue is full.
func (s *Stream[T]) Append(record T) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.count++
	s.batch = append(s.batch, record)
	if len(s.batch) == batchRecordCount {
		s.batches <- s.batch
		s.batch = make([]T, 0, batchRecordCount)
	}
}

func (s *Stream[T]) closeFile() (count int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batches <- s.batch
	s.batch = nil
	close(s.batches)
	return s.count, <-s.outcome
}

// writeBatches leaves three quarters of the cores to the banks. After an error it still drains the queue.
func (s *Stream[T]) writeBatches(file *os.File) (err error) {
	batches := func(yield func([]T) bool) {
		for batch := range s.batches {
			yield(batch)
		}
	}
	for member := range parallel.Map(batches, max(runtime.GOMAXPROCS(0)/4, 1), encodeBatch) {
		err = cmp.Or(err, member.err)
		if err == nil {
			_, err = file.Write(member.values)
		}
	}
	return err
}

// chunk is a run of a stream's bytes or records, and the error that follows them.
type chunk[T any] struct {
	values []T
	err    error
}

func encodeBatch[T any](batch []T) chunk[byte] {
	var compressed bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed) // The level is valid.
	encoder := json.NewEncoder(compressor)
	for index := range batch {
		if err := encoder.Encode(&batch[index]); err != nil {
			return chunk[byte]{err: err}
		}
	}
	err := compressor.Close()
	return chunk[byte]{compressed.Bytes(), err}
}
