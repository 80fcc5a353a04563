package chain

import (
	"fmt"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Pin is a checkpoint that the operator trusts (SYNC-PIN-1).
type Pin struct {
	Root  types.Root
	Epoch uint64
}

func (p *Pin) String() string { return fmt.Sprintf("%s:%d", p.Root, p.Epoch) }

// GetPin returns --wss-checkpoint. It is not nil while IsPinEstablished is false.
func (c *Chain) GetPin() *Pin { return c.options.Pin }

// IsPinEstablished reports whether there is no pin or the finalized chain is known to have it.
func (c *Chain) IsPinEstablished() bool { return c.isPinEstablished.Load() }

// GetUnfinalizedPin returns the pin if its epoch is not finalized on this node yet, and otherwise nil.
func (c *Chain) GetUnfinalizedPin() *Pin {
	if c.IsPinEstablished() || c.options.Pin.Epoch <= c.Network.GetEpoch(c.GetView().Source.GetSlot()) {
		return nil
	}
	return c.options.Pin
}

// CheckPin tries to establish the pin. It returns an error if the finalized chain has another checkpoint.
func (c *Chain) CheckPin() error {
	if c.IsPinEstablished() {
		return nil
	}
	pin := c.options.Pin
	checkpoint, _ := c.Tree.GetCheckpoint(pin.Epoch)
	if checkpoint == nil {
		return nil
	}
	if checkpoint.Root != pin.Root {
		return types.Reject("SYNC-PIN-1", types.CodeWrongCheckpoint, "the checkpoint of epoch=%d is %s, expected %s from --wss-checkpoint",
			pin.Epoch, checkpoint.Root, pin.Root)
	}
	c.SetFlag(pin.String())
	c.isPinEstablished.Store(true)
	return nil
}
