# A slot has eight segments. At each of them in turn, the proposer and one more signer die after a write and before
# they release its signature: one after the write for its block or vote, and one after its early lock. They restart at once.
network: {nodes: 12, validators: 20000, members: 4, accounts: 100000, slot_duration: 3s, slots_per_epoch: 32}
slots: 54
load: {rate: 333}
faults:
  - {slot: 4, action: crash_after_record, nodes: proposer, after_ms: 0, duration_ms: 900}
  - {slot: 3, action: crash_after_lock, nodes: "0", after_ms: 2850, duration_ms: 900}
  - {slot: 7, action: crash_after_lock, nodes: proposer, after_ms: 0, duration_ms: 900}
  - {slot: 6, action: crash_after_record, nodes: "1", after_ms: 2850, duration_ms: 900}
  - {slot: 10, action: crash_after_record, nodes: proposer, after_ms: 225, duration_ms: 900}
  - {slot: 10, action: crash_after_lock, nodes: "2", after_ms: 225, duration_ms: 900}
  - {slot: 13, action: crash_after_lock, nodes: proposer, after_ms: 225, duration_ms: 900}
  - {slot: 13, action: crash_after_record, nodes: "3", after_ms: 225, duration_ms: 900}
  - {slot: 16, action: crash_after_record, nodes: proposer, after_ms: 600, duration_ms: 900}
  - {slot: 16, action: crash_after_lock, nodes: "0", after_ms: 600, duration_ms: 900}
  - {slot: 19, action: crash_after_lock, nodes: proposer, after_ms: 600, duration_ms: 900}
  - {slot: 19, action: crash_after_record, nodes: "1", after_ms: 600, duration_ms: 900}
  - {slot: 22, action: crash_after_record, nodes: proposer, after_ms: 975, duration_ms: 900}
  - {slot: 22, action: crash_after_lock, nodes: "2", after_ms: 975, duration_ms: 900}
  - {slot: 25, action: crash_after_lock, nodes: proposer, after_ms: 975, duration_ms: 900}
  - {slot: 25, action: crash_after_record, nodes: "3", after_ms: 975, duration_ms: 900}
  - {slot: 28, action: crash_after_record, nodes: proposer, after_ms: 1350, duration_ms: 900}
  - {slot: 28, action: crash_after_lock, nodes: "0", after_ms: 1350, duration_ms: 900}
  - {slot: 31, action: crash_after_lock, nodes: proposer, after_ms: 1350, duration_ms: 900}
  - {slot: 31, action: crash_after_record, nodes: "1", after_ms: 1350, duration_ms: 900}
  - {slot: 34, action: crash_after_record, nodes: proposer, after_ms: 1725, duration_ms: 900}
  - {slot: 34, action: crash_after_lock, nodes: "2", after_ms: 1725, duration_ms: 900}
  - {slot: 37, action: crash_after_lock, nodes: proposer, after_ms: 1725, duration_ms: 900}
  - {slot: 37, action: crash_after_record, nodes: "3", after_ms: 1725, duration_ms: 900}
  - {slot: 40, action: crash_after_record, nodes: proposer, after_ms: 2100, duration_ms: 900}
  - {slot: 40, action: crash_after_lock, nodes: "0", after_ms: 2100, duration_ms: 900}
  - {slot: 43, action: crash_after_lock, nodes: proposer, after_ms: 2100, duration_ms: 900}
  - {slot: 43, action: crash_after_record, nodes: "1", after_ms: 2100, duration_ms: 900}
  - {slot: 46, action: crash_after_record, nodes: proposer, after_ms: 2475, duration_ms: 900}
  - {slot: 46, action: crash_after_lock, nodes: "2", after_ms: 2475, duration_ms: 900}
  - {slot: 49, action: crash_after_lock, nodes: proposer, after_ms: 2475, duration_ms: 900}
  - {slot: 49, action: crash_after_record, nodes: "3", after_ms: 2475, duration_ms: 900}
expect:
  - {min_exits: 24, min_view_changes: 4, max_banned_links: 0}
