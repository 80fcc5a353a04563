# After an outage, one site restarts first with its clocks an hour ahead. It has nodes of both members, but
# under half of the signers, so these must sign nothing until the clocks are corrected (SIGNER-CLOCK-2).
network: {nodes: 12, validators: 120, members: 2, accounts: 500, slot_duration: 1s, slots_per_epoch: 8}
slots: 50
load: {rate: 20}
faults:
  - {slot: 6, action: kill, nodes: all, duration_slots: 4}
  - {slot: 6, action: kill, nodes: "all,not:0-4", duration_slots: 28}
  - {slot: 8, action: clock_skew, nodes: "0-4", offset_ms: 3600000, duration_slots: 24}
expect: {max_resume_slots: 5}
