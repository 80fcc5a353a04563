package store

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
)

// finalityTime says that the blocks up to FinalizedSlot were finalized in ClockSlot or earlier.
type finalityTime struct{ ClockSlot, FinalizedSlot uint64 }

// findFinalityTime returns the latest entry up to clockSlot, or the zero value.
func (s *Store) findFinalityTime(clockSlot uint64) (*finalityTime, error) {
	entry, err := queryFirst[finalityTime](s.database, "SELECT entry FROM finality_times WHERE clock_slot <= ? ORDER BY clock_slot DESC LIMIT 1", clockSlot)
	if errors.Is(err, chain.ErrNotFound) {
		return new(finalityTime), nil
	}
	if err == nil && entry.ClockSlot > clockSlot {
		return nil, fmt.Errorf("%w: a time of finalization has clock_slot=%d, expected at most %d", durable.ErrDamaged, entry.ClockSlot, clockSlot)
	}
	return entry, err
}

// PutFinalityTime records that the blocks up to finalizedSlot were finalized by clockSlot (NODE-STORE-5).
func (s *Store) PutFinalityTime(finalizedSlot, clockSlot uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest, err := s.findFinalityTime(clockSlot)
	if err != nil || latest.FinalizedSlot >= finalizedSlot {
		return err
	}
	return s.insertFinalityTime(finalityTime{clockSlot, finalizedSlot})
}

func (s *Store) insertFinalityTime(entry finalityTime) error {
	return s.database.execute("INSERT OR REPLACE INTO finality_times VALUES (?, ?)", entry.ClockSlot, durable.Seal(&entry))
}

// DelayFinalityTimes adds slotCount to each stored time.
func (s *Store) DelayFinalityTimes(slotCount uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries, err := querySealed[finalityTime](s.database, "SELECT entry FROM finality_times")
	if err != nil {
		return err
	}
	if err := s.database.execute("DELETE FROM finality_times"); err != nil {
		return err
	}
	for _, entry := range entries {
		if err := s.insertFinalityTime(finalityTime{entry.ClockSlot + slotCount, entry.FinalizedSlot}); err != nil {
			return err
		}
	}
	return nil
}

// ExpireFinalityTimes returns the highest slot that is known to have been finalized by clockSlot, and deletes the earlier times.
func (s *Store) ExpireFinalityTimes(clockSlot uint64) (finalizedSlot uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, err := s.findFinalityTime(clockSlot)
	if err != nil {
		return 0, err
	}
	return entry.FinalizedSlot, s.database.execute("DELETE FROM finality_times WHERE clock_slot < ?", entry.ClockSlot)
}
