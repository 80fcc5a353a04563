package durable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// Register is a small value that outlives a torn write or the damage of one file: the files PATH.0 and PATH.1
// are overwritten in turn. It is not safe for concurrent use.
type Register[T any] struct {
	path     string
	sequence uint64
	// isReplaced tells for each file whether this process has created it, so that it can be overwritten.
	isReplaced [2]bool
}

// registerEntry is sealed, and follows its size in 4 bytes. Bytes of a longer, earlier entry may come after it.
type registerEntry[T any] struct {
	Sequence uint64
	Value    T
}

// OpenRegister returns a register and its newest readable value, which is nil if neither file exists.
func OpenRegister[T any](path string) (register *Register[T], value *T, err error) {
	register = &Register[T]{path: path}
	var damage error
	for index := range uint64(2) {
		entry, err := readRegisterEntry[T](register.getPath(index))
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, ErrDamaged):
			damage = fmt.Errorf("read %s: %w", register.getPath(index), err)
		case err != nil:
			return nil, nil, err
		case entry.Sequence > register.sequence:
			register.sequence, value = entry.Sequence, &entry.Value
		}
	}
	if value == nil && damage != nil {
		return nil, nil, damage
	}
	return register, value, nil
}

func (r *Register[T]) getPath(index uint64) string { return fmt.Sprintf("%s.%d", r.path, index) }

func readRegisterEntry[T any](path string) (*registerEntry[T], error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if len(data) < 4 || int(binary.LittleEndian.Uint32(data)) > len(data)-4 {
		return nil, fmt.Errorf("%w: the file ends at offset=%d, within its entry", ErrDamaged, len(data))
	}
	return Unseal[registerEntry[T]](data[4:][:binary.LittleEndian.Uint32(data)])
}

// Write sets the value durably.
func (r *Register[T]) Write(value T) (err error) {
	sealed, index := Seal(&registerEntry[T]{r.sequence + 1, value}), (r.sequence+1)%2
	data := append(binary.LittleEndian.AppendUint32(nil, uint32(len(sealed))), sealed...)
	if r.isReplaced[index] {
		err = overwriteFile(r.getPath(index), data)
	} else {
		err = ReplaceFile(r.getPath(index), data)
	}
	if err != nil {
		return err
	}
	r.isReplaced[index] = true
	r.sequence++
	return nil
}

// overwriteFile uses O_DSYNC, which unlike fsync does not commit the file system's journal for the modification time.
func overwriteFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DSYNC, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
