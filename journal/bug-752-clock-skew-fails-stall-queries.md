# Bug 752: in a stall, peers' slow clocks failed every negative answer

**Found by** an independent reading of the bank's side (model-labelled), and reproduced in a test. With a steady `reached_age_ms` of three slots, a gateway's query for an unknown UETR got 503.

**Cause.** That age includes the difference between the clocks, and a query waited only 5 s and two slots for later statuses. Each repetition has a new request time.

**Fix.** The wait for statuses has the 16 slots of the wait for votes (bug 640). A status counts for at most five.

**Test.** `TestQueryInAStallToleratesPeersWithSlowClocks` failed before.

**Cost.** A gateway that is cut off during a stall answers 503 a few slots later.
