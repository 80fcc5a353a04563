# Three sites without tracing

The runs in [where-the-time-goes.md](where-the-time-goes.md) had traced programs, and most rows had one figure. **The questions,** for the programs as `make programs` builds them:

1. On 600 nodes in three sites, what are three figures each for the steady load, a burst, a file, and a site's loss with and without a burst?
2. What does an MTU of 1,500 cost the steady load?
3. Do 120 nodes meet 2 s at 10,000 transfers a second three times?

**The method,** fixed before the runs. Other machines had stolen over half of some hosts' CPU time. So before each deployment every machine's cores are loaded for 8 s, and those that lose over 20% are replaced once, at most the five worst. No slot or run is dropped afterwards.
