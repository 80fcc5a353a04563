# Bug 208: a node on a slow disk stayed ready far behind

Found by an independent test of the stores (model-labelled).

**How it showed.** teal stays ready up to 54 slots behind on a slow disk or CPU.

SYNC-RETURN-2 now makes readiness expire by the clock, and has it tested without the store's lock when an answer is written.

## heron

heron did return to syncing on a slow disk, but had smaller forms of the mistake. It tested the deadlines only on a tick, tested readiness only before a head query's wait, noted a proof after a handoff's fsync, and held the sync machine's mutex during the fsync of the synced marker. All four are corrected. `TestDeadlineOfAProofOrCertificateExpiresWithoutATick` and `TestHeadQueryTestsReadinessAfterItsWait` failed without the first two; the other two have no test of their own. `teal_slow_disk_stays_ready.py --client heron` passes, with a ready head at most 2 slots behind, as do its control and `disk_stall_stays_ready.py`. Each test of readiness now goes over the peers.

## coot

coot already left `ready` on a hung disk, but tested its deadlines only at ticks, ignored certificates, and tested readiness only before a request's waits. Each read of the state now tests the deadlines without touching the store, and the API tests again before the first byte of an answer that depends on the head. `TestCertificateEndsReadinessWithoutATick` and `TestReadinessIsCheckedAfterAWait` failed before. `disk_stall_stays_ready.py` and its control pass. Cost: up to 12 surveys of the peers in a slot.

## teal

teal counted ticks, and both the ticks and the noting of proofs needed the ledger's lock, which a write holds. Readiness is now tested on the published snapshot, without that lock: at each request, again before its answer, and four times a slot. A certificate starts its deadline before the lock is taken, and a lock that is unavailable for more than four slots ends readiness. Test: `TestReadinessExpiresWhileTheLedgerIsLocked`, seen failing with the fix taken out. The scripts and their controls pass. Cost: a look at the peers' statuses for each test (not timed); an import or write of over four slots sends the node back to syncing.
