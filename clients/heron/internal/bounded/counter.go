package bounded

// SlotCounter counts events in one clock slot. Its zero value is ready to use.
type SlotCounter struct {
	slot  int64
	count int
}

// Increment returns the number of events in slot, this one included.
func (c *SlotCounter) Increment(slot int64) int {
	if c.slot != slot {
		*c = SlotCounter{slot: slot}
	}
	c.count++
	return c.count
}

// GetCount returns the number of events in slot.
func (c *SlotCounter) GetCount(slot int64) int {
	if c.slot != slot {
		return 0
	}
	return c.count
}
