package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/sdk"
)

// warnIfStale prints a warning unless finalizedSlot was the end of the chain within the last sdk.StallSlots.
// The output is proved up to that slot, so the command still succeeds.
func (c *connection) warnIfStale(command *cobra.Command, nodes *sdk.Pool, finalizedSlot uint64) {
	maxLag := sdk.StallSlots * time.Duration(c.network.Config.SlotDurationMs) * time.Millisecond
	if err := nodes.CheckAbsence(command.Context(), sdk.Coverage{RequestTime: time.Now().Add(-maxLag), FinalizedSlot: finalizedSlot}); err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "warning: the output ends at finalized slot=%d, and may lack later payments: %v\n", finalizedSlot, err)
	}
}
