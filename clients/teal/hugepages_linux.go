package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// hugeHeapBytes is about the heap target with a state of 100,000 accounts, so a node uses nearly all of it anyway.
const hugeHeapBytes = 40 << 20

// requestHugePages asks for transparent huge pages for the start of the heap. A node wakes for each frame with a cold
// TLB, and nested page tables make each miss expensive (journal/teal-cpu.md). The slice is never touched, so it takes
// no memory, and after the collection the allocator reuses its addresses.
func requestHugePages() {
	_ = unix.Madvise(make([]byte, hugeHeapBytes), unix.MADV_HUGEPAGE) // A kernel without huge pages refuses.
	runtime.GC()
}
