# scenarios/finality/no-inbound-member.yaml, expecting that no group of that member misses a certificate.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 2s, slots_per_epoch: 32}
slots: 50
load: {rate: 333}
faults:
  - {slot: 0, action: refuse_inbound, nodes: "members:1,2", duration_slots: 52}
expect:
  - {max_correct_missed_certificates: 0}
