# Bug 643: a working key device delayed every other account

**Found by** an independent test of the bank's side (model-labelled). While a device signed 4,000 rows, a payment from an account with a key file waited 45 s and expired.

**Cause and fix.** Those of bug 560: devices signed inside the one submission round. With that fix `device_batch_blocks_other_accounts.py` passed, so nothing more changed.

**Test.** `TestSlowDeviceDoesNotDelayOtherAccounts`. It was not run without that fix.
