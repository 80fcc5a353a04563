# Bug 1069: a fifth of the members are lost, and another fifth vote late, so every quorum needs some of those.
# No slot is lost, but proposers take the slow rounds for a lack of CPU time, and make two segments a slot.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32}
slots: 26
load: {rate: 333}
faults:
  - {slot: 1, action: delay, delay_ms: 40, duration_slots: 1000}
  - {slot: 5, action: pause, nodes: "members:20%", duration_slots: 21}
  - {slot: 5, action: delay_votes, nodes: "members:40%", delay_ms: 400, duration_slots: 10}
  - {slot: 15, action: delay_votes, nodes: "members:40%", delay_ms: 900, duration_slots: 10}
expect:
  - {from_slot: 5, to_slot: 14, max_finality_p99_seconds: 4}
  - {from_slot: 15, to_slot: 24, max_finality_p99_seconds: 6}
  - {min_filled_slot_share: 0.99, max_banned_links: 0, max_banned_peers: 0}
