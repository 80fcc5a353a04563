# 1581: one bad or unreachable manifest fails an audit beside an intact archive

Found by an independent test of the archive's fixes (model-labelled). It is the rest of [1567](bug-1567-forged-archive-failed-an-audit.md).

**Steps.** Run `devnet add-group`, wait for the set change, export an archive, and copy it. `audit --archive COPY --archive INTACT`, without `--node`, exits 1 in each of these cases:

- The copy's `manifest` is cut by 9 bytes. The order does not matter.
- The copy is a URL that refuses connections. The order does not matter.
- The copy's `manifest` was deleted, and rebuilt by an export that reached no node. The error is `unknown_set`. With the intact archive first, it exits 0.

**Promise.** [The archive](../docs/operator/archive.md): "If one is damaged or forged, the reader uses the next", and an audit needs only one location without a forged file (H7).

**Cause.** `RunArchive` returns any error of `GetManifests`, although that also returns the readable manifests. It selects `latest`, with its handoffs and its end, once, outside `tryLocations`.

**0.4.0** has all three.

**Fix.** `findLastProvedHeader` takes the latest end of a readable manifest that some location's record and some manifest's handoffs prove. An unreadable manifest is reported only if there is no such end, or a gap before it.

**Test.** `TestArchiveAuditUsesTheIntactManifest` fails without the fix, for a cut manifest, one without handoffs and one with a forged end. Its script passes.

**Cost.** If only the longer archive is bad, the audit succeeds up to the end of the shorter one, whose slot it prints. `archive verify` checks one location. A gap is reported after the genesis is hashed, and no longer before.
