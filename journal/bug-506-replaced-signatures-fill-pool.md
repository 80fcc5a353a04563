# Bug 506: teal counted replaced signatures against its pool

Found by an independent test of the core (model-labelled).

**How it showed.** After two account key rotations under a backlog, a member got `pool_full` with 600 of 1,000 transfers held.

## teal

teal's log has a record for each signature, and it counted records. It now counts each transfer once, and has no limit on renewals, each of which needs a key rotation. Test: `TestReplacedSignaturesTakeNoRoom`, seen failing with the fix taken out. The script passes; its control was not run. Cost: a temporary digest for each stale transfer during a scan.
