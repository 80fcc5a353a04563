# 1581: one bad or unreachable manifest fails an audit beside an intact archive (open)

Found by an independent test of the archive's fixes (model-labelled). It is the rest of [1567](bug-1567-forged-archive-failed-an-audit.md).

**Steps.** Run `devnet add-group`, wait for the set change, export an archive, and copy it. `audit --archive COPY --archive INTACT`, without `--node`, exits 1 in each of these cases:

- The copy's `manifest` is cut by 9 bytes. The order does not matter.
- The copy is a URL that refuses connections. The order does not matter.
- The copy's `manifest` was deleted, and rebuilt by an export that reached no node. The error is `unknown_set`. With the intact archive first, it exits 0.

**Promise.** [The archive](../docs/operator/archive.md): "If one is damaged or forged, the reader uses the next", and an audit needs only one location without a forged file (H7).

**Cause.** `RunArchive` returns any error of `GetManifests`, although that also returns the readable manifests. It selects `latest`, with its handoffs and its end, once, outside `tryLocations`.

**0.4.0** has all three.
