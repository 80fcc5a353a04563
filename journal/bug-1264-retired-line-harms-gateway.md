# 1264: a retired key's credential line falsified the expiry metric, and a fifth line stopped the gateway

**Found by** an independent test of the operator's tools (model-labelled). After a member key rotation, `peer_credential_expiry_timestamp_seconds` was that of the retired line. After four rotations the gateway did not start.

**Cause.** The gateway treated all lines alike: it took the earliest expiry, and put every line into a certificate that has room for four.

**Fix.** The registry selects the line by the current member key. The metric is its expiry. Of a longer file, the certificate has that line and the last three, among which is a prepared rotation's. Other gateways still get at most four, so those of 0.4.0 accept it. Until the registry is loaded, or if no line passes, the last line stands for the current one.

**Test.** `TestLinesOfOtherMemberKeysDoNoHarm` tries each line of files of up to eight as the current one, and failed without the selection.

**Cost.** A signature verification for each line at a scrape and, with over four lines, once a second.
