package policy

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
)

// maxFileBytes allows about 80,000 accounts.
const maxFileBytes = 1 << 20

// ErrInvalidFile is no verdict on a payment.
var ErrInvalidFile = errors.New("the policy is invalid, so no new payment is accepted")

// File is the latest content of a policy file. A nil File allows every payment. Check is safe for concurrent use.
type File struct {
	path    string
	current atomic.Pointer[revision]
}

// revision has, with err, the latest valid rules.
type revision struct {
	content []byte
	rules   *rules
	err     error
}

// Open fails unless the file at path is valid.
func Open(path string) (*File, error) {
	file := &File{path: path}
	if _, err := file.Reload(); err != nil {
		return nil, err
	}
	return file, nil
}

// Reload reads the file again. It returns what GetError then returns, and whether the content or that error is new.
func (f *File) Reload() (hasChanged bool, err error) {
	previous, next := f.current.Load(), &revision{}
	next.content, err = readLimitedFile(f.path)
	if err == nil && previous != nil && previous.err == nil && bytes.Equal(next.content, previous.content) {
		return false, nil
	}
	if err == nil {
		next.rules, err = parseRules(next.content)
	}
	if err != nil {
		next.err = fmt.Errorf("%w: --policy=%s: %w", ErrInvalidFile, f.path, err)
	}
	if err != nil && previous != nil {
		next.rules = previous.rules
	}
	f.current.Store(next)
	return err == nil || previous == nil || fmt.Sprint(previous.err) != next.err.Error(), next.err
}

func readLimitedFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", maxFileBytes)
	}
	return content, err
}

// GetError returns why the file is invalid, or nil.
func (f *File) GetError() error {
	if f == nil {
		return nil
	}
	return f.current.Load().err
}

// Check returns nil, a *Violation, or the error of GetError. amount is in minor units.
func (f *File) Check(sender, recipient, amount uint64) error {
	if f == nil {
		return nil
	}
	current := f.current.Load()
	if current.err != nil {
		return current.err
	}
	return current.rules.checkPayment(sender, recipient, amount)
}

// CheckQueued is Check for a payment that was accepted earlier. While the file is invalid, its latest valid content applies. f must not be nil.
func (f *File) CheckQueued(sender, recipient, amount uint64) error {
	return f.current.Load().rules.checkPayment(sender, recipient, amount)
}
