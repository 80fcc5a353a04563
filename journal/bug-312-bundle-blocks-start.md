# Bug 312: a bundle server kept a synced node from starting

Found by an independent test of joining and syncing (model-labelled).

**How it showed.** A bundle server that hangs or sends an error page keeps a synced node from starting.

SYNC-BUNDLE-1 now bounds the wait, and makes an undecodable answer a warning.

## heron

heron waited up to 30 minutes for a bundle, and a decoding error was always fatal. It now follows the new steps of SYNC-BUNDLE-1. `TestErrorPageIsFatalOnlyAtGenesis` failed without the fix. `TestDownloadWithoutProgressEnds` covers the timeout, and was not run without it. Both scripts pass, and so does the control of `bundle_url_blocks_restart.py`. A silent server still delays a restart by 5 s.

## coot

coot waited up to 30 minutes for a bundle, and treated an undecodable one as invalid. The download now has the idle timeout of SYNC-BUNDLE-1, and past genesis an undecodable bundle is a warning. `TestStalledBundleDownloadTimesOut` tests the new parameter, so it could not run before; the error page has no Go test. Both scripts and their controls pass.

## teal

teal waited up to 30 minutes for a bundle, and one that did not decode was fatal. A download now ends after 5 s without progress (60 s at genesis), and past genesis either failure is a warning. Test: `TestFaultyBundleServerDoesNotStopASyncedNode`, seen failing with the fix taken out. The scripts and their controls pass.
