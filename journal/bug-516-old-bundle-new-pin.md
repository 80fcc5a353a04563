# Bug 516: a valid bundle with a newer pin was fatal

Found by an independent test of the operator's tools (model-labelled).

**How it showed.** If the validator set had changed between the two, each client exited with an error that suggested a forged chain.

By SYNC-PIN-1 such a bundle is now ignored, with a warning.

## heron

heron now ignores a bundle that fails against the pin and is older than it, with a warning. `TestBundleWithoutThePinnedSetsIsIgnoredOnlyIfItIsOlder` failed without the fix. The script and its control pass.

## coot

coot now only warns if a bundle from before the pin's epoch lacks the pinned sets. `TestBundleWithoutThePinnedSetsIsIgnoredOnlyIfOlder` failed before, and in the script coot joins.

## teal

teal exited for any bundle that did not lead to the pin. It now ignores one of an earlier epoch, with a warning. Test: `TestBundleThatFailsThePinIsIgnoredOnlyIfItIsOlder`, seen failing with the fix taken out. The script passes; its control was not run.
