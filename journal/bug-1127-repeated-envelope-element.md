# 1127: two envelope_element parameters got 400

Found by an independent test of instant payments (model-labelled). The OpenAPI document declares an array, and the manual's example needs three.

**Cause and fix.** The check for repeated parameters exempted two of the three arrays. `repeatableParameters` has all three. It costs nothing.

**Test.** `TestBeneficiaryRefusesWhatAPayerRefuses` pays with two, and fails on fc491c25.
