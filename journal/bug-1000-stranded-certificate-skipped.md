# Bug 1000: heron skipped a stranded certificate when its head was a later segment

**Found by** the differential campaign, in 2 of 892,700 cases (seed 1, cases 454894 and 835853).

**How it showed.** The head was a later segment of slot s - 1, and the highest certificate was for slot s, on another branch. The executable spec, coot and teal made no proposal for slot s. heron built on the head. No state root or finalized block differed.

**Cause.** Where the exception in step 1 of FC-BUILD-1 applied, heron returned the head and never tried step 2.

**Test.** The vector `proposal/highest_certificate_of_the_same_slot`, which heron failed before the fix.
