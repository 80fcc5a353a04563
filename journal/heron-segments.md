# heron and several segments in a slot

**Positions.** `types.Position` is a struct and not a named integer, so that `position + 1` and a comparison with a slot do not compile. The log files that were called segments were renamed first.

A review had found six assumptions of one block a slot or of two versions. Each now has a test:

| Assumption | Test |
|---|---|
| Two blocks of a proposer in a slot are evidence | `TestOnlyTwoBlocksAtOnePositionAreEvidence` |
| The head's chain and the transfer index have one block for each slot | `TestIndexFindsEachSegmentsTransfersAndResultsAcrossAReorgAndARestart` |
| A result fits 3 bits | `TestIndexRefusesAResultThatDoesNotFit` |
| A state has two lists, and two shapes | `TestChainRestartsInEachShapeOfTheState` |
| An anchor has 32 headers | `TestCheckpointSyncWithALongAnchorEndsInsideASlot` |

**Store keys.** Encoded positions as keys would put every segment after every older block, so each range by slot would need two scans. Rewriting all keys would make the first start proportional to the history's transfers. A key is instead the slot, with one more byte for a segment: old keys stay valid, and the order is the chain's. Format 3 only adds an index of the records by their proof's slot, and deletes the times of finalization (`TestFormat2IsConvertedInSeveralBatches`). The price is that an earlier release refuses the converted directory, even before version 3 begins.

**The fsync of a block** ran after the transition, under the import lock, so it delayed the next block. It now runs beside the transition. The import then exchanges its lock for `Chain.committing`, which keeps the commits in order. A block is still visible only after its fsync (`TestFsyncOfABlockDelaysItsVisibilityButNoOtherTransition`).

**Timers.** About 100 inline fractions of a slot became the table in `timing`. Its types separate times within a slot, slot timers, waits on every block's path, and timers of the segment interval. The third group is what faster segments must revisit.

**Cost of an empty segment.** `BenchmarkEmptySegment` imports one with both vote rounds, for 600 groups and a store on disk: 7.7, 9.2 and 8.1 ms. Most of it is four pairing checks. The machine was shared, so the timings are only indicative.

**Found by the fuzzer,** and present in earlier releases: for a proposal in a slot below the head's, an unsigned subtraction overwrote all recent roots, so a certified ancestor looked stranded (FC-CERT-3). It needs a slot of 64 or more (`TestCertifiedAncestorIsNotStrandedForASlotBelowTheHead`).
