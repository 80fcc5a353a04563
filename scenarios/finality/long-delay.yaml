# Every message starts to take 2.3 slots. Finality pauses for at most two epochs (SIGNER-BLOCK-4).
network: {nodes: 12, validators: 120, members: 4, accounts: 500, slot_duration: 1s, slots_per_epoch: 8}
slots: 80
load: {rate: 2}
faults:
  - {slot: 8, action: delay, delay_ms: 2300, duration_slots: 62}
expect: {max_finality_delay_slots: 16}
