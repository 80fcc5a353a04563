# upgrade.zip is the history directory of one run of this file; scenario.yaml says how to replace it.
network: {nodes: 12, validators: 24, members: 4, accounts: 30, initial_balance: 100000000, slot_duration: 1s, slots_per_epoch: 4, protocol_version: 1}
slots: 44
load: {rate: 3, unfunded_share: 0.1}
faults:
  - {slot: 1, action: schedule_upgrade, epoch: 3}
  - {slot: 18, action: lie_to_banks, nodes: "members:1", duration_slots: 6}
  - {slot: 18, action: lie_to_signers, nodes: "members:1", duration_slots: 3}
  - {slot: 28, action: partition, nodes: "members:2-3", duration_slots: 6}
expect: {min_forged_votes: 1, min_forged_responses: 1, min_protocol_version: 2}
