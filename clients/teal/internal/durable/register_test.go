package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

func TestRegisterSurvivesATornWriteAndReportsTotalLoss(t *testing.T) {
	path := filepath.Join(t.TempDir(), "count")
	register, _, err := OpenRegister[uint64](path)
	testchain.Check(t, err)
	testchain.Check(t, errors.Join(register.Write(1), register.Write(2), register.Write(3)))
	for _, expected := range []uint64{3, 2} {
		_, value, err := OpenRegister[uint64](path)
		if err != nil || *value != expected {
			t.Fatalf("value=%v and error=%v, expected %d", value, err, expected)
		}
		testchain.Check(t, os.Truncate(register.getPath(expected%2), 9))
	}
	if _, _, err := OpenRegister[uint64](path); !errors.Is(err, ErrDamaged) {
		t.Errorf("error=%v with both files cut, expected %v", err, ErrDamaged)
	}
}
