package pool

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
)

// senderRun is some consecutive transfers of one sender.
type senderRun struct {
	member, sender uint64
	count          int
}

func sumCounts(runs []senderRun) (sum int) {
	for _, r := range runs {
		sum += r.count
	}
	return sum
}

// shareEvenly lowers the counts so that they add up to at most limit. The result is that of
// taking one from each in turn, starting at firstIndex.
func shareEvenly(counts []int, limit, firstIndex int) {
	sumCapped := func(level int) (sum int) {
		for _, count := range counts {
			sum += min(count, level)
		}
		return sum
	}
	if sumCapped(limit+1) <= limit {
		return
	}
	level := sort.Search(limit+1, func(level int) bool { return sumCapped(level+1) > limit })
	spare := limit - sumCapped(level)
	for offset := range counts {
		if count := &counts[(firstIndex+offset)%len(counts)]; *count > level {
			*count = level + min(spare, 1)
			spare = max(spare-1, 0)
		}
	}
}

// shareFairly sorts the runs and lowers their counts to a total of at most limit: evenly among
// the members, then among each member's senders (FORWARD-5). The slot decides who gets a remainder.
func shareFairly(runs []senderRun, limit int, slot uint64, memberCount int) {
	if sumCounts(runs) > limit {
		sortRuns(runs, func(sender uint64) uint64 { return rand.NewPCG(slot, sender).Uint64() })
		lowerCounts(runs, limit, slot, memberCount)
	}
	sortRuns(runs, func(sender uint64) uint64 { return sender })
}

func sortRuns(runs []senderRun, getSenderKey func(sender uint64) uint64) {
	slices.SortFunc(runs, func(a, b senderRun) int {
		return cmp.Or(cmp.Compare(a.member, b.member), cmp.Compare(getSenderKey(a.sender), getSenderKey(b.sender)))
	})
}

// lowerCounts takes runs that are sorted by member, and gives a member's remainder to its first runs.
func lowerCounts(runs []senderRun, limit int, slot uint64, memberCount int) {
	memberShares, senderShares := make([]int, memberCount), make([]int, len(runs))
	for index, r := range runs {
		memberShares[r.member] += r.count
		senderShares[index] = r.count
	}
	shareEvenly(memberShares, limit, int(slot%uint64(memberCount)))
	for start, end := 0, 0; start < len(runs); start = end {
		for end < len(runs) && runs[end].member == runs[start].member {
			end++
		}
		shareEvenly(senderShares[start:end], memberShares[runs[start].member], 0)
	}
	for index := range runs {
		runs[index].count = senderShares[index]
	}
}
