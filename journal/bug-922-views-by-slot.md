# Bug 922: the dashboard and `devnet status` took a slot for one block

Found by a search for readers that skip a segment (model-labelled). Both were converted to positions while every slot still had one segment, and kept keys of plain slots, which the `Position` type cannot detect.

| Reader | With several segments in a slot | Now |
|---|---|---|
| The dashboard's verdict, and `roots_agree` | A false conflict whenever two nodes had finalized different segments of one slot | Roots are compared by position |
| Throughput, and the timeline's bars | Counted only the last segment | One cell and one sum for each slot |
| Proposed slots | Credited the backup of a view change | The initial segment decides |
| A search for a slot | "No node can answer", after 409 `multiple_segments` | Links to each segment |

**Tests.** `internal/dashboard/segments_test.go` and `TestRootsOfDifferentSegmentsAreNotCompared`.
