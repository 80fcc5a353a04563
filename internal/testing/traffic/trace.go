// Package traffic reads, writes and generates traffic traces: CSV files with the
// header offset_ms,sender,recipient,amount (docs/bank/load.md).
package traffic

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/internal/paymentfile"
)

// maxOffsetMs is a year. It refuses Unix timestamps in place of offsets.
const maxOffsetMs = 365 * 24 * 3600 * 1000

var columns = []string{"offset_ms", "sender", "recipient", "amount"}

// Phase tells which part of a generated load a row belongs to. A file does not record it.
type Phase uint8

// The phases.
const (
	PhaseSteady Phase = iota
	PhaseBurst
	PhaseBulk
	PhaseCount
)

func (p Phase) String() string { return [...]string{"steady", "burst", "bulk"}[p] }

// Row is one transfer. Identical rows are separate transfers.
type Row struct {
	// Offset is the intended submit time, from the start of the run.
	Offset                    time.Duration
	Sender, Recipient, Amount uint64
	Phase                     Phase
}

// Source yields rows in ascending Offset. Use slices.Values for the result of Read.
type Source = iter.Seq[Row]

// Read validates a whole trace and returns its rows, stably sorted by offset.
// An error names the line. A row takes 40 bytes of memory.
func Read(input io.Reader, accountCount uint64, separator paymentfile.DecimalSeparator) (rows []Row, err error) {
	err = paymentfile.ReadIntegerTable(input, columns, separator, func(values []uint64) error {
		if values[0] > maxOffsetMs {
			return fmt.Errorf("offset_ms=%d, expected at most %d", values[0], maxOffsetMs)
		}
		if max(values[1], values[2]) >= accountCount {
			return fmt.Errorf("sender=%d and recipient=%d, expected account indices below %d", values[1], values[2], accountCount)
		}
		rows = append(rows, Row{Offset: time.Duration(values[0]) * time.Millisecond, Sender: values[1], Recipient: values[2], Amount: values[3]})
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Compare(a.Offset, b.Offset) })
	return rows, nil
}

// ReadFile is Read for a path.
func ReadFile(path string, accountCount uint64, separator paymentfile.DecimalSeparator) ([]Row, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read trace: %w", err)
	}
	defer file.Close()
	rows, err := Read(file, accountCount, separator)
	if err != nil {
		return nil, fmt.Errorf("trace %s: %w", path, err)
	}
	return rows, nil
}

// Write writes the header and every row of source.
func Write(output io.Writer, source Source) error {
	writer := bufio.NewWriter(output)
	fmt.Fprintln(writer, strings.Join(columns, ","))
	for row := range source {
		if _, err := fmt.Fprintf(writer, "%d,%d,%d,%d\n", row.Offset.Milliseconds(), row.Sender, row.Recipient, row.Amount); err != nil {
			return err
		}
	}
	return writer.Flush()
}
