package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// userAccountCount accounts are left out of the demonstration load, so that the user's
	// transfers never compete with it for a nonce.
	userAccountCount = 100
	// resumeDrainSlots lets the transfers of an earlier run, which the nodes still hold, be included.
	resumeDrainSlots = 8
)

// demonstrationLoad is the traffic of `devnet up --load`.
type demonstrationLoad struct {
	source traffic.Source
	// failure is why the load ended, if it has.
	failure atomic.Pointer[error]
}

// newDemonstrationLoad returns nil for a rate of 0.
func newDemonstrationLoad(accountCount, memberCount uint64, rate float64) (*demonstrationLoad, error) {
	if rate == 0 {
		return nil, nil
	}
	if accountCount < userAccountCount+2 {
		return nil, fmt.Errorf("--load with accounts=%d, expected at least %d", accountCount, userAccountCount+2)
	}
	source, err := traffic.Generate(traffic.Profile{Seed: uint64(time.Now().UnixNano()), Rate: rate,
		FirstAccount: userAccountCount, AccountCount: accountCount, MemberCount: memberCount})
	if err != nil {
		return nil, fmt.Errorf("--load: %w", err)
	}
	return &demonstrationLoad{source: source}, nil
}

// runLoad sends transfers until ctx ends or the load fails.
func (l *demonstrationLoad) runLoad(ctx context.Context, directory *devnetdir.Directory) {
	if err := l.sendTransfers(ctx, directory); ctx.Err() == nil {
		l.failure.Store(&err)
	}
}

func (l *demonstrationLoad) sendTransfers(ctx context.Context, directory *devnetdir.Directory) error {
	pool, err := directory.NewPool(0)
	if err != nil {
		return err
	}
	defer pool.Close()
	state, firstSlot := sdk.Head, uint64(1)
	if clockSlot := directory.Network.Config.SlotAt(time.Now().UnixMilli()); clockSlot > resumeDrainSlots {
		state, firstSlot = sdk.Finalized, uint64(clockSlot)+resumeDrainSlots
	}
	if _, err := governance.WaitForState(ctx, pool, state, func(core *types.StateCore) bool { return core.Position.GetSlot() >= firstSlot }); err != nil {
		return err
	}
	options, err := load.NewOptions(directory)
	if err != nil {
		return err
	}
	report, err := load.Run(ctx, l.source, options)
	if err != nil {
		return err
	}
	return errors.Join(errors.New("it ended"), report.Err())
}

// getNotice returns a line to append to the status, or "".
func (l *demonstrationLoad) getNotice() string {
	if failure := l.failure.Load(); failure != nil {
		return "\nThe demonstration load stopped: " + strings.ReplaceAll((*failure).Error(), "\n", "; ")
	}
	return ""
}
