# 1261, 1302: `block-accounts` signed one node's lists, and unblocked other accounts

**Found by** independent tests of the operator's tools and of guards (model-labelled).

**How it showed.** The first node served a head state with other entries. Blocking account 0 unblocked accounts 1 and 2, with exit status 0, and account 1 paid.

**Cause.** The operation replaces the member's whole lists, which the command copied from an unproved head.

**Fix.** They come from the proved state, and the draft is refused unless it gets that state's nonce ([the design](governance-trust.md)).

**Elsewhere.** `change-set` took the members' indices from the head, and the printed description its names. `credential issue` and `member configure` replaced the proved revocations by the head's, so a node could get a revoked key admitted again. All now use the proved state. A draft that an outdated state refuses is `inconclusive`, which is this command's part of bug 1100.

**Tests.** `TestBlockAccountsSignsOnlyProvedLists`, `TestIssuerKeepsFinalizedRevocationsThatTheHeadOmits` and `TestRefusalFromAnOutdatedStateIsInconclusive` failed without the fix. The script passes.

**Cost.** `block-accounts` fails while another operation of the member is unfinalized, and `change-set` waits for the finality of an admission, a key rotation or a set change.
