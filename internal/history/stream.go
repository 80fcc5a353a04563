package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// Stream writes records as compressed JSON lines. It is safe for concurrent use.
// The first write error is kept and returned by Writer.Close.
type Stream[T any] struct {
	mutex      sync.Mutex
	file       *os.File
	compressor *gzip.Writer
	buffer     *bufio.Writer
	count      int
	err        error
}

func createStream[T any](path string) (*Stream[T], error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	return &Stream[T]{file: file, compressor: compressor, buffer: bufio.NewWriterSize(compressor, 1<<16)}, nil
}

// Append adds one record.
func (s *Stream[T]) Append(record T) {
	line, err := json.Marshal(&record)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		_, err = s.buffer.Write(append(line, '\n'))
	}
	if s.err == nil {
		s.err = err
	}
	s.count++
}

func (s *Stream[T]) close() (count int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.count, errors.Join(s.err, s.buffer.Flush(), s.compressor.Close(), s.file.Close())
}

// readStream yields the records of a stream file. An error is the last thing that it yields.
func readStream[T any](path string) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		if err := decodeStream(path, yield); err != nil {
			yield(*new(T), fmt.Errorf("read %s: %w", path, err))
		}
	}
}

func decodeStream[T any](path string, yield func(T, error) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	for decoder := json.NewDecoder(decompressor); ; {
		var record T
		if err := decoder.Decode(&record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if !yield(record, nil) {
			return nil
		}
	}
}
