# 1365: a scenario's report drew one client a slot behind

**Found by** an independent test of the dashboard in a browser (model-labelled).

**Cause.** Each node is probed twice a slot at its own phase, and the chart took the lower median of all probes. Node 0, a heron, has phase 0, so half of its probes precede the slot's block. The heading also counted added nodes among the initial ones.

**Fix.** The chart takes each node's last answer in the slot. The heading omits added nodes.

**Test.** `TestTimelineDoesNotDependOnTheProbePhase` failed without the fix. The heading has no test.

**Cost.** None for a verdict: only the report's timeline changes.
