# The signer's record on disk

## Problem

Every signer fsyncs its record before every vote, so that write is on the path to finality. On a development machine 600 signers do it on one disk at the same moment.

## Options

`BenchmarkSave` in `internal/signer/store` runs both. ext4 on a virtual disk of a loaded machine, three runs; the second column is the time until the last of 600 concurrent saves has finished.

| | One signer | 600 signers |
|---|---|---|
| Write a new file, fsync, rename, fsync the directory | 1.06, 1.16, 1.67 ms | 117, 176, 206 ms |
| **Overwrite 144 bytes in place, fsync** | 0.21, 0.21, 0.22 ms | 33, 39, 41 ms |

The overwrite allocates no block and changes no directory entry, so it also needs no free space on such a file system. It relies on a disk writing one sector whole or not at all. If that fails, the checksum turns the torn record into a fatal error, the operator removes it, and the fence takes over: availability is lost, and safety is not. The file is still created by a rename, so a crash during the first start leaves a whole record or none.

A third option, not built, alternates between two copies and falls back to the older if the newer is torn. It cannot tell a torn write, whose signature was never released, from later damage to a record whose signature was. It would then lower the lock without telling anyone.

## Details

- After a failed write or fsync the kernel may have dropped the dirty page, so a retry that succeeds proves nothing. The store refuses every later save, and the process exits.
- The fence is saved too, although no signature needs that yet. A disk that cannot be written then fails at start-up instead of at the first vote.
- The signature log is appended after the record, so a crash can leave half a line. Its signature was never released, and the next start removes it. The start refuses to cut a tail that does not look like an entry, in case the path names another file.
- A missing record is not an error here, unlike in Ethereum's clients, because the fence covers it. An empty file is an error.
