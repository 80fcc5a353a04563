package heaplimit

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// hugePageBytes is below the heap of any running node, so rounding up to huge pages costs little memory.
const hugePageBytes = 40 << 20

// AdviseHugePages asks for huge pages for the addresses that the heap uses first. Call it before the state is loaded.
// A segment's work is spread over the heap, so this saves TLB misses (journal/coot-segment-cost.md). A refusal is harmless.
func AdviseHugePages() {
	_ = unix.Madvise(make([]byte, hugePageBytes), unix.MADV_HUGEPAGE)
	runtime.GC() // The advice stays with the freed range.
}
