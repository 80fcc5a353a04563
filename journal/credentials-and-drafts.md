# Credentials and drafts that fail early

## Revoking a serial that was never issued

The chain revokes any number. A mistyped serial was reported as finalized, and the token still worked.

| Option | Outcome |
|---|---|
| Accept only the credential's file | Exact, and now the documented way. Not sufficient: a stolen machine takes the file with it |
| A log of issued serials beside the member key | Not built. It is one more file to back up, and a key in a device has no directory |
| Chosen in addition: a checksum in the serial | 37 random bits, and 16 bits of a hash of them, the member and the chain. It needs no state. A wrong serial passes once in 65,536, and 1,000 credentials of one member collide with a probability of 4 in a million |

Earlier serials have no checksum, and need the file or a flag.

## Expiry

Every credential lasted a year from the launch, so a forgotten renewal would have stopped all members within days. Each node's and signer's now ends up to 90 days earlier, at random. An offset by member index was the alternative; it still stops all of a member's processes at once. Tokens keep the full year: they have no metric, so the nodes' alert has to come first.

`credential renew` takes each subject from the existing file, because the signers' public keys are in no contribution. It therefore checks that file's signature and revocation first; otherwise a compromised host could choose what the member key signs. The first draft replaced tokens in place also during a key rotation, which would have removed the only working token.

## Drafts

`governance create` runs the executable spec's checks on the head state, without the approvals, instead of repeating each rule. That costs a download of the state. The names in the text to be signed come from the genesis, a verified checkpoint or a node. Names in the operation file would have been simpler, but its author could forge them.

The indices of opened accounts are counted from the finalized blocks. Searching the state for the keys is wrong when a key is used twice.

## Admission

A set change can need the new member's votes to be finalized, while `member configure` read only the finalized state. It now takes group ids from the head, and reports a `group-id` that a reorg has changed. Nodes accept only their own member's tokens, so a new member reads its index from a checkpoint bundle, which it verifies offline.
