package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

const (
	probeInterval = 500 * time.Millisecond
	// maxHealthyLagSlots allows for one empty slot.
	maxHealthyLagSlots = 2
)

// outageMonitor ends all waits while the gateway has no ready node, or its outbox is stalled. Otherwise its callers
// would wait without end, although another gateway could settle their payments.
type outageMonitor struct {
	mutex sync.Mutex
	// period is cancelled when an outage starts, and replaced when it ends.
	period    context.Context
	endPeriod context.CancelCauseFunc
}

// setOutage starts an outage, or with nil ends it.
func (m *outageMonitor) setOutage(cause error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if cause != nil {
		m.endPeriod(cause)
	} else if m.period == nil || m.period.Err() != nil {
		m.period, m.endPeriod = context.WithCancelCause(context.Background())
	}
}

func (m *outageMonitor) getPeriod() context.Context {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.period
}

func (m *outageMonitor) cancelOnOutage(parent context.Context) (context.Context, context.CancelFunc) {
	period := m.getPeriod()
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(period, func() { cancel(context.Cause(period)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// monitorNodes declares an outage after nodeTimeout without a ready node. It returns when ctx
// ends, or with the error that has stopped the outbox, which only a restart opens again.
func (g *Gateway) monitorNodes(ctx context.Context) error {
	lastReadyAt := time.Now()
	for sdk.Sleep(ctx, probeInterval) == nil {
		if failure := g.Outbox.GetStatistics().Failure; failure != nil {
			return failure
		}
		if stall := g.Outbox.CheckFile(); stall != nil {
			g.monitor.setOutage(stall)
			continue
		}
		err := g.probeNodes(ctx)
		if err == nil {
			lastReadyAt = time.Now()
			g.monitor.setOutage(nil)
		} else if time.Since(lastReadyAt) >= nodeTimeout {
			g.monitor.setOutage(fmt.Errorf("no node has been ready for %s: %w", nodeTimeout, err))
		}
	}
	return nil
}

func (g *Gateway) probeNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	_, err := sdk.Call(ctx, g.Nodes, func(client *sdk.Client) (sdk.SyncStatus, error) {
		status, err := client.GetSyncStatus(ctx)
		if err == nil && status.IsSyncing {
			err = sdk.ErrSyncing
		}
		return status, err
	})
	return err
}

// waitForStage has no timeout while a node is ready: in a stall, no other gateway would do better.
func (g *Gateway) waitForStage(ctx context.Context, batch []outbox.Payment, stage outbox.Stage) ([]outbox.Result, error) {
	ctx, cancel := g.monitor.cancelOnOutage(ctx)
	defer cancel()
	return g.Outbox.WaitFor(ctx, batch, stage)
}

// withProofTimeout bounds a request that may need a current proof. In an outage it ends after nodeTimeout, until which the outbox's file may answer it.
func (g *Gateway) withProofTimeout(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(parent, g.Nodes.GetProofTimeout())
	ctx, cancelCause := context.WithCancelCause(ctx)
	timer := time.AfterFunc(nodeTimeout, func() {
		period := g.monitor.getPeriod()
		select {
		case <-period.Done():
			cancelCause(context.Cause(period))
		case <-ctx.Done():
		}
	})
	return ctx, func() {
		timer.Stop()
		cancelCause(nil)
		cancel()
	}
}

// getFinalityLag returns the slots from the last proved block to the clock.
func getFinalityLag(config types.Config, statistics outbox.Statistics) uint64 {
	return uint64(max(config.SlotAt(time.Now().UnixMilli())-int64(statistics.FinalizedSlot), 0))
}

// getLagLimit returns the time as of which a gateway that is not behind has read the chain.
func (g *Gateway) getLagLimit() time.Time {
	return time.Now().Add(-maxLagSlots * time.Duration(g.Config.SlotDurationMs) * time.Millisecond)
}

// checkReaders fails if the outbox has stopped reading although finality has advanced, which a stall cannot cause.
func (g *Gateway) checkReaders(ctx context.Context) error {
	provedSlot := g.Nodes.GetVerifier().GetProvedPosition().GetSlot()
	if err := g.Outbox.CheckCurrent(ctx, g.getLagLimit()); err != nil {
		return err
	}
	position, err := g.Outbox.GetReadPosition(ctx)
	if err == nil && position.GetSlot()+maxLagSlots < provedSlot {
		err = fmt.Errorf("the outbox has read up to slot=%d, but slot=%d is finalized; add a node that is current", position.GetSlot(), provedSlot)
	}
	return err
}

// checkReachedStake fails if finality lags, and the stake that none of the nodes reaches could be finalizing without them.
// While they reach over a third, the whole network has stalled, and no other gateway would do better.
func (g *Gateway) checkReachedStake(ctx context.Context) error {
	lag := getFinalityLag(g.Config, g.Outbox.GetStatistics())
	if lag <= maxHealthyLagSlots {
		return nil
	}
	statuses := sdk.CallSample(ctx, g.Nodes, func(ctx context.Context, client *sdk.Client) (sdk.SyncStatus, error) {
		return client.GetSyncStatus(ctx)
	})
	isConnected := func(status *sdk.SyncStatus) bool {
		return status.TotalStake == 0 || status.ReachedStake > status.TotalStake/3
	}
	if len(statuses) == 0 || slices.ContainsFunc(statuses, isConnected) {
		return nil
	}
	return fmt.Errorf("finality_lag_slots=%d, and a node has reached_stake=%d of total_stake=%d, expected over a third at one node; this site may be cut off",
		lag, statuses[0].ReachedStake, statuses[0].TotalStake)
}

func (g *Gateway) getHealth(writer http.ResponseWriter, request *http.Request) error {
	if err := g.requireCheckedMember(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), nodeTimeout)
	defer cancel()
	err := cmp.Or(g.Policy.GetError(), g.Outbox.CheckFile())
	if err == nil {
		err = g.probeNodes(ctx)
	}
	if err == nil {
		err = g.Outbox.CheckSigning(ctx)
	}
	if err == nil {
		err = g.checkReaders(ctx)
	}
	if err == nil {
		err = g.checkReachedStake(ctx)
	}
	if err == nil {
		err = g.instant.CheckClock(ctx)
	}
	for index := 0; err == nil && index < len(g.Members); index++ {
		err = g.instant.CheckCredential(ctx, g.Members[index])
	}
	if failure, isClassified := errors.AsType[*gatewayapi.Error](err); isClassified && failure.HTTPStatus == http.StatusServiceUnavailable {
		return failure
	}
	if err != nil {
		return gatewayapi.NewError(gatewayapi.ErrUnavailable, "%v", err)
	}
	statistics := g.Outbox.GetStatistics()
	writeData(writer, gatewayapi.Health{
		GenesisRoot: g.Nodes.GetGenesisRoot(), FinalizedSlot: statistics.FinalizedSlot,
		FinalityLagSlots: getFinalityLag(g.Config, statistics), QueuedCount: uint64(statistics.QueuedCount),
	})
	return nil
}
