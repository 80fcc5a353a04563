# Deriving, storing and unlocking a group's keys

## Problem

A development network has 20,000 validators in 600 groups and must be ready in seconds, on 2 cores too. Each of its 600 signers should stay near 10 MiB. Ethereum's convention, one scrypt keystore for each validator, misses both by orders of magnitude.

## Unit costs

One core of a shared AMD EPYC with SHA extensions, three runs each.

| Operation | Time |
|---|---|
| One EIP-2333 derivation level (blst) | 0.11 to 0.14 ms |
| Public key | 0.11 to 0.15 ms |
| Signature or proof of possession | 0.43 to 0.62 ms |
| scrypt, n = 2^18 | 0.86 to 1.19 s, and 256 MiB |
| PBKDF2, 262,144 iterations | 51 to 66 ms |
| PBKDF2, 2 iterations | 1.6 µs |

## Options

The totals are computed from the unit costs, in CPU seconds. The KDF is paid once to write and again at every start.

| Storage | KDF for all groups | One signer's start |
|---|---|---|
| A scrypt keystore for each validator | 18,000 | 30 s, 256 MiB |
| A PBKDF2 keystore for each validator | 1,200 | 2 s |
| One scrypt keystore for each group | 540 | 0.9 s, 256 MiB |
| One PBKDF2 keystore for each group | 36 | 60 ms |
| **One keystore for each group, a generated password, 2 iterations** | 0.001 | 0.2 to 0.5 ms, measured |

A random 256-bit password cannot be guessed at any iteration count, so stretching buys nothing. The API ties the two together: the cheap KDF is reachable only through the function that generates the password, and a chosen password always gets 262,144 iterations.

The keystore could hold the group's parent key, from which the signer would derive its validators' keys (4 ms for 33), or their sum. We store the sum. It is all that a signer needs, it also works for validator keys that were not derived together, and a stolen keystore reveals no individual key of a group with several.

| Derivation | CPU seconds for 20,000 |
|---|---|
| The five levels of EIP-2334 from the master key, for each validator | 12 |
| The same with the two shared levels cached | 7 |
| **Validators one level below a group key** | 2.6 |

Public keys add 2.4 s. Proofs of possession would add 10 s, so a development genesis, whose keys all come from one seed, does not need them computed.

## Result

Deriving 20,000 keys and their public keys and writing 600 keystores with 2 threads, on a loaded machine:

| | Three runs |
|---|---|
| With fsync of each file and its directory | 5.5, 5.2, 4.3 s |
| Without (`keys.Unsynced`, for keys that can be derived again) | 4.4, 4.2, 3.6 s |

## Why the keystore code is ours

The plan was to call wealdtech's keystorev4. Its cost option takes a `*testing.T`, so it is not meant for production use, and it puts no limit on a file's KDF parameters. Our version calls the standard library for each step. The tests decrypt our files with that library, and decrypt the EIP's vectors with ours. EIP-2335's checksum does not cover the IV, so we also compare the decrypted key with `pubkey`.
