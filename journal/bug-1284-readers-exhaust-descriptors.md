# 1284: slow readers of segments ended a node

**Found by** an independent test of overload (model-labelled).

**Cause.** Each response held files open while its reader was slow. With 1,024 descriptors, heron and teal ran out.

**Fix.** NET-TRANSPORT-1: a reader holds only its connection's descriptor, and the direct port's limits follow the process's limit too. The script passes.

**Cost.** A file is opened again for each read, and a download fails if its file is pruned meanwhile.

Each client's fix, tests and figures: [heron](bug-1284-heron-reader-descriptors.md), [coot](bug-1284-coot-block-readers.md), [teal](bug-1284-teal-block-readers.md).
