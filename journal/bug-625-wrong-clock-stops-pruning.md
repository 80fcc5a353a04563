# Bug 625: heron stops pruning for as long as its clock once was ahead

Found by an independent test of the nodes (model-labelled).

## How it showed

The clock was a day ahead for 12 slots. After its correction and a restart, `earliest_slot` was still 11 at finalized slot 94.

## Cause

heron stores the clock slot of each epoch's finalization. `ExpireFinalizations` stopped at the first one that had not expired, which was a day in the future.

## Fix

It skips a time that is after the current clock slot. Those blocks expire with the next finalization that has a correct time. Rewriting the stored time was rejected: a clock that is briefly behind would then shorten the retention period. A stored time is also never below its block's slot.

## Test

`TestClockThatWasAheadNeitherShortensNorExtendsRetention` fails without the fix. The script and its control pass.

## Cost

The scan reads the entries with future times until a later one expires.
