# Bug 677: a clock that was briefly ahead deleted a stall's results

Found by an independent test of the core (model-labelled).

**How it showed.** With the clock a day ahead for five slots, a transfer was `history_unavailable` 17 slots after it became final, with a retention of 40.

**Cause.** The wait after finalization was measured by the system clock.

**Fix.** It is measured up to the finalized horizon at most (NODE-STORE-5).

## heron

- **Cause:** The retention period ended by the system clock alone.
- **Fix:** It ends by the lower of the clock and the finalized horizon.
- **Test:** `TestClockThatWasAheadNeitherShortensNorExtendsRetention` fails without the fix.
- **Cost:** Pruning pauses in a stall. Three tests that pruned by advancing only the clock have another set-up.
- **Mistakes:** The first fix trusted the clock while the node was ready. The horizon is simpler and needs no peer.

## coot

coot measured the retention wait by its clock alone. It now measures up to the lower of the clock and the finalized horizon. `TestClockAheadDoesNotShortenRetention` fails without the fix, and the script passes with `--case ahead`. Cost: the wait does not advance in a stall.

## teal

The retention period ended by the clock alone. It now also waits for the finalized horizon. `TestClockThatIsAheadDoesNotShortenRetention` failed with the fix taken out. teal prunes once an epoch, so the horizon's lag would have cost a whole epoch; it prunes again when the horizon has caught up. `TestRetentionCountsFromFinalizationAcrossARestart` now waits those 2 slots longer. Cost: history is kept longer by the lag of finality.
