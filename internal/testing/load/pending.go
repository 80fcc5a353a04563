package load

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"puddlewick.example/puddlewick/sdk"
)

// pendingTimeoutSlots bounds the wait for pending transfers of which none is included.
const pendingTimeoutSlots = 32

// WaitForEarlierTransfers returns once no node that answers has a pending transfer. A run starts each
// account at the head's nonce, so its transfers would conflict with those that an interrupted run left.
// It also returns if a node's count rises: another program is then sending, which must use other accounts.
func WaitForEarlierTransfers(ctx context.Context, options Options) error {
	nodes := slices.Concat(options.BankNodes...)
	slices.SortStableFunc(nodes, func(a, b Node) int { return a.Index - b.Index })
	nodes = slices.CompactFunc(nodes, func(a, b Node) bool { return a.Index == b.Index })
	lastCounts, unchangedSlotCount := map[int]int{}, 0
	for hadPending := false; ; hadPending = true {
		pendingNode := -1
		for node, count := range fetchPendingCounts(ctx, nodes) {
			if lastCount, isKnown := lastCounts[node]; isKnown && count > lastCount {
				return nil
			} else if count < lastCount {
				unchangedSlotCount = 0
			}
			lastCounts[node] = count
			if count > 0 {
				pendingNode = node
			}
		}
		if pendingNode < 0 && !hadPending {
			return nil
		}
		if pendingNode >= 0 && unchangedSlotCount == pendingTimeoutSlots {
			return fmt.Errorf("node=%d has had %d pending transfers for %d slots, expected none, because their nonces could conflict with this run's; "+
				"start again when blocks include them",
				pendingNode, lastCounts[pendingNode], pendingTimeoutSlots)
		}
		unchangedSlotCount++
		// After the last inclusion, this lets its block reach every node.
		if err := sdk.Sleep(ctx, getSlotDuration(options.Chain.Config)); err != nil || pendingNode < 0 {
			return err
		}
	}
}

// fetchPendingCounts returns the count of queued transfers by node index, without the nodes that fail to answer.
func fetchPendingCounts(ctx context.Context, nodes []Node) map[int]int {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	counts := map[int]int{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, node := range nodes {
		requests.Go(func() {
			if count, err := fetchPendingCount(ctx, node); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				counts[node.Index] = count
			}
		})
	}
	requests.Wait()
	return counts
}

func fetchPendingCount(ctx context.Context, node Node) (count int, err error) {
	text, err := node.API.GetMetrics(ctx)
	if err != nil {
		return 0, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	for _, metric := range families["puddlewick_pending_transfers"].GetMetric() {
		count += int(metric.GetGauge().GetValue())
	}
	return count, err
}
