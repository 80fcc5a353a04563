package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"puddlewick.example/puddlewick/protocol/types"
)

// FormatSummary returns the status as one line.
func (s Status) FormatSummary() string {
	clock, rate, roots := fmt.Sprintf("slot %d", s.ClockSlot), "?", "roots agree"
	if s.ClockSlot < 0 {
		clock = fmt.Sprintf("%d slots to genesis", -s.ClockSlot)
	}
	if s.TransfersPerSecond != nil {
		rate = fmt.Sprintf("%.0f", *s.TransfersPerSecond)
	}
	if !s.DoRootsAgree {
		roots = "FINALIZED ROOTS DIFFER"
	} else if !slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return node.FinalizedStateRoot != types.Root{} }) {
		roots = "no roots"
	}
	return fmt.Sprintf("%s | head %d | finalized %d | %d/%d ready | %s | %s transfers/s",
		clock, s.HeadSlot, s.FinalizedSlot, s.ReadyCount, len(s.Nodes), roots, rate)
}

// FormatTable returns a header and at most maxRows rows: one for each node if they fit, otherwise
// one for each set of nodes with the same client, states and finalized root, the unhealthy first.
func (s Status) FormatTable(maxRows int) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	if len(s.Nodes) <= maxRows {
		fmt.Fprintln(table, "NODE\tCLIENT\tSTATE\tSIGNER\tPEERS\tHEAD\tHEAD ROOT\tFINALIZED\tSTATE ROOT")
		for _, node := range s.Nodes {
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d\t%d\t%s\t%d\t%s\n", node.Index, node.Client, node.State, node.Signer,
				node.PeerCount, node.HeadSlot, abbreviateRoot(node.HeadRoot), node.FinalizedSlot, abbreviateRoot(node.FinalizedStateRoot))
		}
	} else {
		fmt.Fprintln(table, "COUNT\tCLIENT\tSTATE\tSIGNER\tHEAD\tFINALIZED\tSTATE ROOT\tNODES")
		groups := groupNodes(s.Nodes)
		for row, group := range groups {
			if row >= maxRows-1 && row < len(groups)-1 {
				fmt.Fprintf(table, "(%d more rows; --json lists every node)\n", len(groups)-row)
				break
			}
			first := group[0]
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%d\t%s\t%s\n", len(group), first.Client, first.State, first.Signer,
				formatHeadRange(group), first.FinalizedSlot, abbreviateRoot(first.FinalizedStateRoot), formatIndices(group))
		}
	}
	_ = table.Flush() // A strings.Builder cannot fail.
	return text.String()
}

func groupNodes(nodes []NodeStatus) (groups [][]NodeStatus) {
	rowByKey := map[NodeStatus]int{}
	for _, node := range nodes {
		key := NodeStatus{Client: node.Client, State: node.State, Signer: node.Signer, FinalizedSlot: node.FinalizedSlot, FinalizedStateRoot: node.FinalizedStateRoot}
		if _, isKnown := rowByKey[key]; !isKnown {
			rowByKey[key], groups = len(groups), append(groups, nil)
		}
		groups[rowByKey[key]] = append(groups[rowByKey[key]], node)
	}
	getHealthRank := func(node NodeStatus) int {
		if node.State != "ready" || node.Signer == stateStopped {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(groups, func(first, second []NodeStatus) int {
		return cmp.Or(cmp.Compare(getHealthRank(first[0]), getHealthRank(second[0])), cmp.Compare(first[0].Client, second[0].Client),
			cmp.Compare(first[0].FinalizedSlot, second[0].FinalizedSlot))
	})
	return groups
}

func formatHeadRange(nodes []NodeStatus) string {
	lowest, highest := nodes[0].HeadSlot, nodes[0].HeadSlot
	for _, node := range nodes {
		lowest, highest = min(lowest, node.HeadSlot), max(highest, node.HeadSlot)
	}
	if lowest == highest {
		return fmt.Sprint(lowest)
	}
	return fmt.Sprintf("%d-%d", lowest, highest)
}

func formatIndices(nodes []NodeStatus) string {
	const maxIndexCount = 3
	var indices []string
	for _, node := range nodes[:min(len(nodes), maxIndexCount)] {
		indices = append(indices, fmt.Sprint(node.Index))
	}
	if len(nodes) > maxIndexCount {
		indices = append(indices, "...")
	}
	return strings.Join(indices, ",")
}

func abbreviateRoot(root types.Root) string {
	if root == (types.Root{}) {
		return "-"
	}
	return root.String()[:10]
}
