# Half of the clocks drift 36 slots ahead, in steps that no process takes for a jump, and are then corrected.
# Their signers must stop once they are 8 slots ahead of the others (SIGNER-CLOCK-3).
network: {nodes: 12, validators: 120, members: 4, accounts: 500, slot_duration: 1s, slots_per_epoch: 8}
slots: 70
load: {rate: 20}
faults:
  - {slot: 6, action: clock_skew, nodes: "members:0-1", offset_ms: 3000, duration_slots: 3}
  - {slot: 9, action: clock_skew, nodes: "members:0-1", offset_ms: 6000, duration_slots: 3}
  - {slot: 12, action: clock_skew, nodes: "members:0-1", offset_ms: 9000, duration_slots: 3}
  - {slot: 15, action: clock_skew, nodes: "members:0-1", offset_ms: 12000, duration_slots: 3}
  - {slot: 18, action: clock_skew, nodes: "members:0-1", offset_ms: 15000, duration_slots: 3}
  - {slot: 21, action: clock_skew, nodes: "members:0-1", offset_ms: 18000, duration_slots: 3}
  - {slot: 24, action: clock_skew, nodes: "members:0-1", offset_ms: 21000, duration_slots: 3}
  - {slot: 27, action: clock_skew, nodes: "members:0-1", offset_ms: 24000, duration_slots: 3}
  - {slot: 30, action: clock_skew, nodes: "members:0-1", offset_ms: 27000, duration_slots: 3}
  - {slot: 33, action: clock_skew, nodes: "members:0-1", offset_ms: 30000, duration_slots: 3}
  - {slot: 36, action: clock_skew, nodes: "members:0-1", offset_ms: 33000, duration_slots: 3}
  - {slot: 39, action: clock_skew, nodes: "members:0-1", offset_ms: 36000, duration_slots: 3}
expect:
  - {from_slot: 54, to_slot: 70, min_same_slot_finality_share: 0.9}
