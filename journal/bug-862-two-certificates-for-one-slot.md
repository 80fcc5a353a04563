# Bug 862: the clients differ after two certificates for one slot (open)

**Found by** `make campaign-differential` at b4281fdc: cases 261999 and 911661 of seed 1, the only two of 1,000,000.

**How it showed.** Two blocks of one slot both have a certificate, which takes double votes by a third of the stake. The second certificate advances finality. The reference and teal then report that slot as `highest_certificate_slot`, and heron and coot report 0.

**Cause.** By the cases' steps, FC-CERT-2 does not say whether a certificate is compared with the highest before or after the finality that it causes removes the other's block. Compared before, it loses the tie.

**Fix.** None was tried. The trigger is outside assumption A1.

**Test.** `TestClientsAgreeAfterTwoCertificatesForOneSlot` is an expected failure.
