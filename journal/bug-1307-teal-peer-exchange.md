# 1307: teal dialled the peers that a prune listed

**Found by** an independent test of the guards (model-labelled).

**Cause.** Gossipsub's option for peer exchange affects only sending. It also keeps a PRUNE's backoff for as long as the sender says.

**Fix.** The inspector removes both fields (`p2p/gossip_control.go`).

**Test.** `TestControlMessagesCannotChooseWhatGossipsubKeeps` failed without the fix. With the flood kept on one node ([1308](bug-1308-teal-ignored-messages.md)), the script gives no dial and 20 MiB, instead of 1,961 dials and 999 MiB. The original script still counted 1,720 dials beside unfixed nodes, to which its flood had moved.

**Cost.** None: every node has the same backoff (GOSSIP-2).
