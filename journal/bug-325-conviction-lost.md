# Bug 325: a conviction in an orphaned block was lost

Found by an independent test of consensus (model-labelled).

**How it showed.** A conviction in an orphaned block is lost after a restart.

FC-BUILD-3 now pools the evidence of unfinalized blocks.

## heron

heron pooled only gossiped evidence. It now pools that of each imported block. At start-up it reads unfinalized blocks only until it has the evidence for each conviction that the finalized state lacks. `TestEvidenceInAnUnfinalizedBlockIsPooledOnImportAndAtStartUp` failed in both cases without the fix. The script and its control pass.

## coot

coot now pools the evidence of each imported block. At start-up it reads the head's unfinalized blocks for evidence, if the head's convictions differ from the finalized ones. `TestEvidenceOfAnUnfinalizedBlockIsPooled` failed before. The script and its control pass.

## teal

teal pooled only gossiped evidence. It now also pools that of imported blocks, and of its head's unfinalized chain at start-up. Test: `TestEvidenceOfAnUnfinalizedBlockIsPooledAcrossARestart`, seen failing with the fix taken out. The scripts and their controls pass.
