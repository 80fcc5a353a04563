# The conformance suite

## Problem

Vectors check the pure logic. Sessions, requests, sync, the signer's frames and the API were checked only by networks of real nodes, which are slow, and in which nobody sends anything wrong. A fourth client's author would have had no test for them at all. The suite has to take any executable, give the same verdict on a loaded machine, and finish for three clients in three minutes.

## Decisions

**One node and a scripted peer, not a devnet.** A devnet needs signers and a second client, its chain differs in every run, and it cannot be told to finalize one given transfer or to reorg 200 blocks. The peer holds every key and builds the chain with the executable spec, so each expected answer is known byte for byte. The same function that serves the node's requests is the oracle for the node's responses. The devnet variant was not built.

**A genesis in the past.** A case sets the clock's slot and fills the earlier slots at once. A 200-block stall costs seconds instead of 200. Only cases about gossip, offers and readiness wait for real slots. Slots stay at 1 s: a node returns to syncing after four missed ticks, so shorter ones would turn machine load into failures.

**One node for each case.** Bans, seen caches and pools never leak between cases, and any case can be repeated alone. The cases add up to 280-300 s for one client and mostly wait, so eight run at once.

**Gossipsub's wire format instead of the library.** The library drops the duplicates and oversized messages that the hostile cases send, and hides IHAVE and GRAFT, which they have to see. Speaking the protocol takes 100 lines, and GRAFT is the condition to wait for before expecting a relay.

**A bad server first, alone.** With a bad and a good server at once, the node may never ask the bad one, and the case passes without testing anything. The good server connects only after the node has banned or timed out the bad one and has named it in the log.

**The memory bound is on growth.** The specification fixes no number, so the suite allows 256 MiB over the baseline and sends more than that. Measured growth was at most 44 MiB in the gossip floods, and 124 to 256 MiB with 64 stalled 8 MiB request bodies.

## What it found

All three clients passed the vectors and the API cases at the first attempt. The findings were in the wire cases:

| Client | Rule | Finding |
|---|---|---|
| teal | NET-SESSION-3 | Imported a gossiped block from a peer without a credential |
| coot | NET-SESSION-3 | Sent IHAVE to a peer that had sent no `Hello` |
| heron, coot | SYNC-FETCH-2, FC-DIVERGE-3 | Fetched no blocks while diverged, so never recovered when another branch was finalized |
| heron | NODE-MEMORY-1 | Stalled request bodies added 256 MiB |
| coot | SYNC-BUNDLE-1 | Named the wrong rule for another chain's bundle |
| specification | SYNC-PIN-1 | All three answered 503 for finalized data until the pin was established, which `openapi.yaml` did not allow everywhere. The specification changed |

teal's bug showed in one of three runs. The likely cause is general: gossipsub keeps no score for a peer until its own stream to that peer is open, so the low score that NET-SESSION-3 suggests has a gap. A peer that refuses that stream keeps the gap open. With such a peer, the case failed that build in four of four runs.

## Can the cases fail?

A wrapper that drops six flags from a passing client, forces `--assume-synced` and silences its warnings failed all ten cases that were chosen as depending on those. No mutation study covers the other cases.

## Wrong guesses

- The interrupted join expected three chunk requests. heron needed two, since the last chunk equalled the genesis state's. The history now changes every chunk.
- A flood had one timeout for all of its 480 MB, which measured the machine. The timeout is now for each message.
- Any wait extends a playing chain. A shared function chose a slot, waited, and then built a block for a slot that was taken by then. It passed on 32 cores and failed for all three clients on two.

## A review of the corrected cases

Two corrections had lost strictness, and one had lost coverage.

- The large floods had gone from 400 to 300 messages, so a node could keep 74% of a flood instead of 55%. With the timeout for each message, 400 pass for all three clients, and are back.
- The 503 that SYNC-PIN-1 allows was accepted by a function that nine cases without a pin share. It is now accepted only with a pin.
- `sync/stall` waits for the restarted node before finality resumes, which is right because the node may jump. Nothing then covered a stall that ends during a restart; `sync/stall_ends_during_restart` does, and waits for the backfill.

## A pause while syncing, and the message id

The suite missed two defects. `sync/pause` stops only a ready node, so a node that was paused while syncing could become ready with an old head (SYNC-ROUND-4). The scripted peer only echoed the ids of IHAVE, so any message id passed (GOSSIP-1).

**`sync/pause_while_syncing`.** The simple design leaves old and new statuses in the socket and withholds the blocks. It was not built: a faulty node would fail only if it acted between the two reads. The peer instead sends old statuses for one slot of the pause, and is then muted until three quarters of a slot after SIGCONT. A correct node waits a whole slot from a time after SIGCONT, and the case ignores responses that arrive after its deadline. Load can therefore hide a defect, but cannot make a correct response look wrong.

**`gossip/message_id`.** A peer without subscriptions sends IWANT for the id that it computes. A slow machine could miss the few heartbeats for which one message is cached, so the case publishes a new block in each slot until one is returned. A wrong id fails by the timeout.

All runs were pinned to two cores of a loaded machine, with 4 to 20 runs at once.

| Build | `sync/pause_while_syncing` | `gossip/message_id` |
|---|---|---|
| teal at `3c246fd` | 20 of 20 failed | |
| heron at `8ed6c1f` | 20 of 20 failed | |
| coot at `8ed6c1f` | 20 of 20 passed | |
| Each client at `dc0277e` (`--timeout 8s`) | | 20 of 20 failed |
| Each client at `70e8f08` | 40 of 40 passed | 40 of 40 passed |

The wrong guess was that coot would fail before its fix. It already started a new period after a pause. The case does not reach the three gaps that `a60c7d0` closed: a pause between two clock reads, a clock step, and the synced record written by an interrupted round.
