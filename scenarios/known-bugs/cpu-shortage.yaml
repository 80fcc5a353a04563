# Bug 403: a partition ends while busy processes take most of the CPU time. Finality should resume within
# 16 slots, and does not. Run it on one core, as `make test-known-bugs BUG=403` does.
network: {nodes: 6, validators: 60, members: 6, accounts: 20000, slot_duration: 1s, slots_per_epoch: 8}
slots: 80
load: {rate: 1000}
faults:
  - {slot: 12, action: partition, nodes: "3-5", duration_slots: 40}
  - {slot: 52, action: cpu_spike, count: 4, duration_slots: 24}
expect: {from_slot: 52, max_resume_slots: 16}
