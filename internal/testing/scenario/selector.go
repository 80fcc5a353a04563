package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/protocol/types"
)

// parseSelector returns the ascending node indices that text names. An index may name a node that has
// joined, so it is below nodeCount; "all", a client and a percentage name only the network's initial nodes.
func parseSelector(text string, network devnet.Options, nodeCount int) ([]int, error) {
	var nodes []int
	for term := range strings.SplitSeq(text, ",") {
		term = strings.ToLower(strings.ReplaceAll(term, " ", ""))
		if excludedTerm, isExclusion := strings.CutPrefix(term, "not:"); isExclusion {
			excluded, err := parseSelector(excludedTerm, network, nodeCount)
			if err != nil {
				return nil, err
			}
			nodes = slices.DeleteFunc(nodes, func(node int) bool { return slices.Contains(excluded, node) })
			if len(nodes) == 0 {
				return nil, fmt.Errorf("term=%q, which leaves no node, expected it after terms that select more", term)
			}
			continue
		}
		if memberRange, isMemberTerm := strings.CutPrefix(term, "members:"); isMemberTerm {
			memberNodes, err := listMemberNodes(memberRange, network)
			if err != nil {
				return nil, err
			}
			nodes = append(nodes, memberNodes...)
			continue
		}
		first, end, step := 0, network.NodeCount, 1
		if position := slices.Index(network.Clients, term); position >= 0 {
			first, step = position, len(network.Clients)
		} else if term != "all" {
			var ok bool
			first, end, ok = parseRange(term, network.NodeCount)
			if !ok || end > nodeCount {
				return nil, fmt.Errorf("term=%q, expected all, a client (%s), an index or range in 0-%d, a share such as 30%% or 30%%-60%%, or members: and an index, "+
					"range or share",
					term, strings.Join(network.Clients, ", "), nodeCount-1)
			}
		}
		for index := first; index < end; index += step {
			nodes = append(nodes, index)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), nil
}

// parseProposerSelector reports whether text is "proposer", which has view 0, or "backup:VIEW".
func parseProposerSelector(text string) (isProposer bool, view uint64, err error) {
	term := strings.ToLower(strings.ReplaceAll(text, " ", ""))
	number, isBackup := strings.CutPrefix(term, "backup:")
	if !isBackup {
		return term == "proposer", 0, nil
	}
	view, err = strconv.ParseUint(number, 10, 64)
	if err != nil || view < 1 || view >= types.ViewCount {
		return false, 0, fmt.Errorf("term=%q, expected backup:1 to backup:%d by itself", term, types.ViewCount-1)
	}
	return true, view, nil
}

// listMemberNodes returns the initial nodes of a range of members. A share is of the members that have a node.
func listMemberNodes(memberRange string, network devnet.Options) (nodes []int, err error) {
	memberCount := min(int(network.MemberCount), network.NodeCount)
	first, end, ok := parseRange(memberRange, memberCount)
	if !ok || end > memberCount {
		return nil, fmt.Errorf("members=%q, expected an index or range in 0-%d, or a share such as 33%%", memberRange, memberCount-1)
	}
	for index := range network.NodeCount {
		if member := index % memberCount; first <= member && member < end {
			nodes = append(nodes, index)
		}
	}
	return nodes, nil
}

// parseRange returns the indices first..end-1. A share is rounded down, but has at least one node.
func parseRange(term string, nodeCount int) (first, end int, ok bool) {
	isShare := strings.HasSuffix(term, "%")
	low, high, isRange := strings.Cut(term, "-")
	if !isRange {
		high = low
	}
	if isShare {
		low, high = strings.TrimSuffix(low, "%"), strings.TrimSuffix(high, "%")
		if !isRange {
			low = "0"
		}
	}
	from, fromErr := strconv.ParseUint(low, 10, 16)
	to, toErr := strconv.ParseUint(high, 10, 16)
	ok = fromErr == nil && toErr == nil && from <= to
	if !isShare {
		return int(from), int(to) + 1, ok
	}
	first = int(from) * nodeCount / 100
	return first, max(int(to)*nodeCount/100, first+1), ok && from < to && to <= 100
}
