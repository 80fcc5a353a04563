package dashboard

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxNodeRows bounds each list of nodes. The grid shows them all.
const maxNodeRows = 8

// A node's condition is also its CSS class. The order is that of seriousness.
const (
	conditionConflict    = "conflict"
	conditionDiverged    = "diverged"
	conditionOutdated    = "outdated"
	conditionUnreachable = "unreachable"
	conditionIsolated    = "isolated"
	conditionBehind      = "behind"
	conditionSyncing     = "syncing"
	conditionReady       = "ready"
)

var conditionOrder = []string{conditionConflict, conditionDiverged, conditionOutdated, conditionUnreachable, conditionIsolated, conditionBehind}

type nodesView struct {
	Clients                                                                  []*clientRow
	Joining, Problems                                                        []nodeRow
	ReadyCount, SyncingCount, UnreachableCount, DivergedCount, ConflictCount int
	OutdatedCount, IsolatedCount, BehindCount                                int
	HiddenJoiningCount, HiddenProblemCount                                   int
}

// clientRow is the nodes of one client, with the latest block that one of them has finalized.
type clientRow struct {
	Name              string
	Nodes             []nodeRow
	finalizedPosition types.Position
	StateRoot         string
	// MatchCount ready nodes have their finalized block on the network's finalized chain, and MismatchCount contradict the network.
	MatchCount, MismatchCount int
}

// FormatFinalized names the block that has StateRoot.
func (r *clientRow) FormatFinalized() string { return formatPosition(r.finalizedPosition) }

// GetUncomparedCount returns the nodes that are unreachable, not ready or too far behind.
func (r *clientRow) GetUncomparedCount() int { return len(r.Nodes) - r.MatchCount - r.MismatchCount }

type nodeRow struct {
	Name, MemberName, ClientName, Condition, Detail string
	ProgressPercent                                 uint64
}

func buildNodesView(o *observation) (v nodesView) {
	agreements := o.compareFinalizedBlocks()
	clients := map[string]*clientRow{}
	for _, node := range o.nodes {
		if clients[node.ClientName] == nil {
			clients[node.ClientName] = &clientRow{Name: node.ClientName}
		}
		client, row := clients[node.ClientName], describeNode(o, &node)
		if header := node.Finalized.Header; node.hasFinalized() && (client.StateRoot == "" || header.Position.IsAfter(client.finalizedPosition)) {
			client.finalizedPosition, client.StateRoot = header.Position, abbreviateRoot(header.StateRoot)
		}
		switch result := agreements[node.Name]; {
		case result == agreementConflict && node.hasFinalized():
			row.Condition, row.Detail = conditionConflict, fmt.Sprintf("finalized %s at slot %d", abbreviateRoot(node.Finalized.Root), node.FinalizedSlot)
		case result == agreementConflict:
			row.Condition, row.Detail = conditionConflict, fmt.Sprintf("finalized a block of slot %d that the other chain lacks", node.FinalizedSlot)
		case result == agreementMatch && node.State == sdk.NodeReady:
			client.MatchCount++
		}
		if row.Condition == conditionConflict || row.Condition == conditionDiverged {
			client.MismatchCount++
		}
		client.Nodes = append(client.Nodes, row)
		v.addNode(row)
	}
	for _, name := range slices.Sorted(maps.Keys(clients)) {
		v.Clients = append(v.Clients, clients[name])
	}
	slices.SortStableFunc(v.Problems, func(first, second nodeRow) int {
		return cmp.Compare(slices.Index(conditionOrder, first.Condition), slices.Index(conditionOrder, second.Condition))
	})
	v.Joining, v.HiddenJoiningCount = truncateRows(v.Joining)
	v.Problems, v.HiddenProblemCount = truncateRows(v.Problems)
	return v
}

// describeUnready names the most serious reason why nodes are not ready.
func (v *nodesView) describeUnready() string {
	switch {
	case v.DivergedCount+v.ConflictCount > 0:
		return fmt.Sprintf("%d disagreeing", v.DivergedCount+v.ConflictCount)
	case v.OutdatedCount > 0:
		return fmt.Sprintf("%d outdated", v.OutdatedCount)
	case v.UnreachableCount == 0 && v.IsolatedCount+v.BehindCount > 0:
		return fmt.Sprintf("%d isolated · %d behind", v.IsolatedCount, v.BehindCount)
	case v.SyncingCount+v.UnreachableCount > 0:
		return fmt.Sprintf("%d syncing · %d unreachable", v.SyncingCount, v.UnreachableCount)
	}
	return "on " + formatQuantity(len(v.Clients), "client")
}

func truncateRows(rows []nodeRow) (shown []nodeRow, hiddenCount int) {
	return rows[:min(len(rows), maxNodeRows)], max(len(rows)-maxNodeRows, 0)
}

func (v *nodesView) addNode(row nodeRow) {
	switch row.Condition {
	case conditionReady:
		v.ReadyCount++
		return
	case conditionSyncing:
		v.SyncingCount++
		v.Joining = append(v.Joining, row)
		return
	case conditionBehind:
		v.BehindCount++
	case conditionIsolated:
		v.IsolatedCount++
	case conditionUnreachable:
		v.UnreachableCount++
	case conditionOutdated:
		v.OutdatedCount++
	case conditionDiverged:
		v.DivergedCount++
	case conditionConflict:
		v.ConflictCount++
	}
	v.Problems = append(v.Problems, row)
}

func describeNode(o *observation, node *nodeState) nodeRow {
	row := nodeRow{Name: node.Name, ClientName: node.ClientName, Condition: conditionReady,
		Detail: fmt.Sprintf("head at slot %d, finalized %d", node.HeadSlot, node.FinalizedSlot)}
	if node.Member != nil {
		row.MemberName = formatMember(o.core, *node.Member)
	}
	switch {
	case o.time.Before(node.startDeadline):
		row.Condition, row.Detail = conditionSyncing, "starting"
	case node.err != nil:
		row.Condition, row.Detail = conditionUnreachable, describeNodeError(node.err)
	case node.State == sdk.NodeUpgradeRequired:
		row.Condition, row.Detail = conditionOutdated, "it lacks the network's protocol version"
	case node.State == sdk.NodeDiverged:
		row.Condition = conditionDiverged
	case node.hasNoPeer:
		row.Condition, row.Detail = conditionIsolated, "it has no peer"
	case node.Phase == "connecting":
		row.Condition, row.Detail = conditionIsolated, "it lacks the peers that it needs to sync"
	case o.isIsolated(node):
		row.Condition = conditionIsolated
		row.Detail = fmt.Sprintf("it reaches %.1f%% of the stake; %s", health.GetPercent(node.ReachedStake, node.TotalStake), row.Detail)
	case node.State != sdk.NodeReady:
		row.Condition, row.ProgressPercent = conditionSyncing, min(node.ProgressPercent, 100)
		row.Detail = fmt.Sprintf("%.24s, %d%%, %d s left", node.Phase, row.ProgressPercent, node.SecondsLeft)
	case !o.isFollowingHead(node):
		row.Condition = conditionBehind
	}
	return row
}

func describeNodeError(err error) string {
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return "connection refused: it is not running, or not on this port"
	case errors.Is(err, context.DeadlineExceeded):
		return "no answer in " + formatDuration(requestTimeout)
	case errors.Is(err, sdk.ErrUnauthorized):
		return "it refuses the token: check --token-file"
	case isCertificateError:
		return fmt.Sprintf("its certificate is not trusted: check --ca-file (%.240s)", err)
	}
	return fmt.Sprintf("%.240s", err)
}
