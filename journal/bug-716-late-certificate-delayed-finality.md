# Bug 716: after an outage, finality waited for a locked member to propose

**Found by** an independent test of the core (model-labelled).

**How it showed.** One member of a bare quorum crashed with the only copy of a certificate, and returned 34 slots later. Finality resumed after 27 and 31 slots, against 4 without that certificate.

**Cause.** FC-CERT-3 took the certificate's age for the network's delay, so the other proposers ignored it until it was 64 slots old.

**Fix.** A certificate that arrives over 16 slots late is due at once, as one of 64 slots already was. Capping the wait for every delay was rejected, because it would change slow networks too (bug 309).

**Test.** The vectors `highest/stranded_after_a_delay_of_17` and `_31` failed on all three clients before. In the script, finality now resumes in 4.1 slots.

**Cost.** A certificate for another branch that is 5 to 16 slots late still waits for up to 51 slots.

## coot

A certificate that is over 16 slots late is now due at once. `TestSpecVectors` failed on the new vectors before the fix. The script was not rerun for coot alone.

## heron

heron makes a certificate due at once if its delay exceeds 16 slots. `TestCertificateThatIsOver16SlotsLateIsDueImmediately` failed before. The finder's script was not rerun for this entry.

## teal

A certificate with a delay of over 16 slots is now due at once (FC-CERT-3). `TestCertificateThatArrivesAfterAnOutageIsDueAtOnce` fails without the fix.
