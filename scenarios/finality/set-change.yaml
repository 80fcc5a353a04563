# One set change while blocks are slower than votes, so that sums precede their block. Another while a
# third of the members craft their sums. No correct group may lose its slots.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 2s, slots_per_epoch: 8}
slots: 80
load: {rate: 333}
faults:
  - {slot: 4, action: delay, port: peer, delay_ms: 400, duration_slots: 30}
  - {slot: 6, action: change_set, count: 1}
  - {slot: 40, action: dishonest_aggregator, nodes: "members:33%", duration_slots: 36}
  - {slot: 42, action: change_set, nodes: "0"}
expect:
  - {min_set_changes: 2, max_skipped_correct_groups: 0, max_finality_delay_slots: 5, max_banned_links: 0}
