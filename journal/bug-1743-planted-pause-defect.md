# 1743: the simulator no longer shows that it catches a missing pause rule alone (open)

**Found by** an independent review of changed tests (model-labelled).

**How it shows.** With polls, no seed caught the planted defect "ignores pauses", because the model node's rule for live peers hid it. `1edd8d1c` makes the defect disable both rules, which is a weaker test.

**Not tried.** A profile in which a paused node keeps live peers would separate the two.

**Test.** No expected failure; reverting that commit fails `TestPlantedDefectsAreCaught/ignores_pauses`.
