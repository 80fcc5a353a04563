# 1268: no check showed a signer that lacks the scheduled version

**Found by** an independent test of the operator's tools (model-labelled).

**How it showed.** One member's signers still ran 0.3.0. `doctor` passed, and finality stalled when version 3 began.

**Cause.** The signer's health had no version.

**Fix.** It has `highest_version`, and `doctor` fails if that is below the scheduled version. A signer that omits the field gets a warning unless it votes in the latest version already. That is no failure because 0.4.0, which implements version 3, has the same health as 0.3.0.

**Limit.** Each member sees only its own signers. `governance status` knows the versions of nodes alone.

**Test.** `TestSignerCheckComparesProtocolVersions` failed without the fix. The script passes, by the warning.

**Cost.** Before version 3, a signer of 0.4.0 gets the warning until it is upgraded.
