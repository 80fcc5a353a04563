package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// selectCurrentNode switches to a node that proves every block that affects subject and is finalized now, and returns its finalized slot.
// It waits for sdk.StallSlots, so that a few empty slots fail no command. With sdk.ErrInconclusive, it returns the highest proved slot.
func (c *connection) selectCurrentNode(ctx context.Context, nodes *sdk.Pool, subject *sdk.Subject) (uint64, error) {
	requestTime := time.Now()
	deadline := requestTime.Add(sdk.StallSlots * time.Duration(c.network.Config.SlotDurationMs) * time.Millisecond)
	endSlot, err := nodes.ConfirmSubjectSlot(ctx, requestTime, subject)
	for errors.Is(err, sdk.ErrInconclusive) && ctx.Err() == nil && time.Now().Before(deadline) {
		endSlot, err = nodes.ConfirmSubjectSlot(ctx, requestTime, subject)
	}
	if err != nil {
		return endSlot, err
	}
	return sdk.Call(ctx, nodes, func(client *sdk.Client) (uint64, error) {
		header, err := nodes.GetVerifier().GetFinalizedHeader(ctx, client)
		if err != nil {
			return 0, err
		}
		return endSlot, checkEndSlot(header.Position.Unreviewed(), endSlot)
	})
}

func checkEndSlot(finalizedSlot, expectedSlot uint64) error {
	if finalizedSlot < expectedSlot {
		return fmt.Errorf("a node proves finalized slot=%d, expected at least %d; repeat the command", finalizedSlot, expectedSlot)
	}
	return nil
}
