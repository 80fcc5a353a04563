# A loaded chain moves to version 3 while a node is killed at the boundary. Nodes then join across it.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 1s, slots_per_epoch: 8, protocol_version: 2}
slots: 64
load: {rate: 333}
faults:
  - {slot: 4, action: schedule_upgrade, epoch: 4}
  - {slot: 32, action: kill, nodes: "5", duration_slots: 3}
  - {slot: 48, action: join, count: 3}
expect:
  - {to_slot: 31, max_protocol_version: 2}
  - {from_slot: 33, min_protocol_version: 3, min_same_slot_finality_share: 0.95, max_banned_links: 0}
