package recording

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"runtime"

	"github.com/klauspost/compress/gzip"

	"puddlewick.example/puddlewick/protocol/parallel"
)

// decodeChunkBytes of lines are decoded by one goroutine.
const decodeChunkBytes = 1 << 20

// readStream yields the records of a stream file, and decodes them on every core. An error is the last thing that it yields.
func readStream[T any](path string) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		lines := func(yield func(chunk[byte]) bool) {
			if err := readLines(path, yield); err != nil {
				yield(chunk[byte]{err: err})
			}
		}
		for records := range parallel.Map(lines, 2*runtime.GOMAXPROCS(0), decodeLines[T]) {
			for _, record := range records.values {
				if !yield(record, nil) {
					return
				}
			}
			if records.err != nil {
				yield(*new(T), fmt.Errorf("read %s: %w", path, records.err))
				return
			}
		}
	}
}

// readLines yields the decompressed file in chunks of whole lines.
func readLines(path string, yield func(chunk[byte]) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(bufio.NewReaderSize(file, decodeChunkBytes))
	if err != nil {
		return err
	}
	for reader := bufio.NewReader(decompressor); ; {
		lines := bytes.NewBuffer(make([]byte, 0, decodeChunkBytes+reader.Size()))
		_, err = io.CopyN(lines, reader, decodeChunkBytes)
		if err == nil {
			var remainder []byte
			remainder, err = reader.ReadBytes('\n')
			lines.Write(remainder)
		}
		isComplete := errors.Is(err, io.EOF)
		if !isComplete {
			lines.Truncate(bytes.LastIndexByte(lines.Bytes(), '\n') + 1)
		}
		if !yield(chunk[byte]{values: lines.Bytes()}) || isComplete {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func decodeLines[T any](lines chunk[byte]) chunk[T] {
	records := make([]T, 0, bytes.Count(lines.values, []byte("\n")))
	for line := range bytes.Lines(lines.values) {
		records = append(records, *new(T))
		if err := json.Unmarshal(line, &records[len(records)-1]); err != nil {
			return chunk[T]{records[:len(records)-1], err}
		}
	}
	return chunk[T]{records, lines.err}
}
