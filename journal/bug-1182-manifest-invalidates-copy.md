# 1182: one lost file made the second copy's intact one unreadable

**Found by** an independent test of the archive (model-labelled).

**How it showed.** The export listed a missing file with size 0, the copy procedure published that, and readers of the copy looked for the footer at offset 0.

**Cause.** The manifest's size described one copy, and readers relied on it for all.

**Fix.** A reader takes the size from the file: `fstat`, or `Content-Range` of the page that it needs anyway. A damaged file also keeps its listed size, for readers of 0.4.0. An unchanging entry alone would not do: a replacement may have another record, and 0.4.0 has already written wrong sizes.

**Test.** `TestLostFileLeavesItsCopyReadable` fails on 0.4.0; `TestRemoteFileHasItsOwnSize` covers HTTP. Its script passes. A copy whose manifest the program of 0.4.0 had damaged failed `verify`, `statement` and `audit` with that program, and passes all three now, from a directory and over HTTP.

**Cost.** A server must state the size in `Content-Range`. A wrong listed size can cost one more request. [One meaning of pruned](one-meaning-of-pruned.md) has the design and the measurements.
