# Bug 511: the only surviving store was refused

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** After an outage that left one current store, at a member that was admitted or had rotated its key after the other nodes' state, they refused it. Finality stopped, and nodes restored from backups were ready without a settled payment.

**Cause.** A node accepted a credential that it could not verify only on a connection that it dialled, and only while it was syncing.

**Fix.** In a stall or while syncing, a node asks such a peer for its record, and follows it only if that proves later finality (NET-SESSION-5). Dialling back was rejected, because anyone could then make a node dial any address.

## heron

- **Cause:** Only a syncing node kept an unverifiable peer, and only one that it had dialled.
- **Fix:** `p2p/probe.go` and `syncer/probe.go` implement NET-SESSION-5. A probed peer gets no penalty, since free keys would only fill the tables.
- **Test:** `TestProbeKeepsOnlyAPeerWithLaterFinality` fails without the fix.
- **Cost:** While syncing or in a stall, such a refusal takes up to 10 s. The script passes by default and with `--control`. `--restore --rotation` passes in a copy in which the new key also signs the rotation, as `governance submit` now requires.
- **Mistakes:** The first draft read the sync state before it locked the session, so a periodic check could have refused a peer that had just been kept.

## coot

coot kept a peer with a failing credential only if it had dialled it while syncing. It now probes by NET-SESSION-5. `TestStalledNodeKeepsAnUnknownMemberOnlyWithALaterRecord` fails without the fix; `TestProbeEndsReadinessOnlyWithAValidRecord` covers the record. The script passes, also with `--restore` and `--control`. `--rotation` passes in a copy that adds the new key's signature, which a rotation now needs. Cost: such a refusal comes up to 10 s later, and up to eight such peers are exempt from the 512 KiB limit before authentication.

## teal

teal refused every inbound credential that its state could not verify. It now probes such peers (NET-SESSION-5). It requests the record even if a proof is waiting, or a survivor that reconnects would be refused for good. A probed peer's goodbye does not change the credential that teal presents. `TestInboundStrangerIsKeptOnlyAfterASuccessfulProbe` timed out, and `TestOnlyALaterRecordOfAProbeEndsReadiness` failed with the fix taken out. Cost: while syncing or in a stall, two strangers at a time can each have 16 MiB read and a record verified.

## Across the clients

The conformance cases `session/probe` and `session/failed_probes` failed on all three clients before, and pass now. In the second, a stranger that sends no status, forges its record or withholds it gets no status, certificate, gossip or response and is refused, the last within 20 s, and the node stays ready. No case checks the limits on the number of probes.

The expected failure, with nine founders' nodes restored from backups, passed and is deleted. A stricter copy, which requires newly finalized blocks, passed too (one run each). In `session/no_credential`, the peer with a forged credential no longer announces a later horizon, since a node in a stall may now fetch that record.
