# Bug 862: the clients differ after two certificates for one slot

**Found by** `make campaign-differential` at b4281fdc: cases 261999 and 911661 of seed 1, the only two of 1,000,000.

**How it showed.** Two blocks of one slot both have a certificate, which takes double votes by a third of the stake. The second certificate advances finality. The reference and teal then reported that slot as `highest_certificate_slot`, and heron and coot reported 0.

**Cause.** FC-CERT-2 did not say whether a certificate is compared with the highest before or after the finality that it causes removes the other's block. Compared before, it loses, and the node is left with none. A vector covered a certificate in an imported block, but none covered one from the grid.

**Fix.** Finality applies first (FC-CERT-2, GRID-CERT-1). That order keeps a certificate on which signers may be locked; the other loses it.

**Tests.** The vector `highest/finality_applies_first`, in versions 2 and 3. Of the programs of 4fd8e116, heron and coot fail the first and teal passes.
