# The operator's network at the steady standard load for ten epochs. Retention lets 600 stores fit one disk.
network: {nodes: 600, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32, retain_epochs: 2, max_transfers_per_block: 10000}
slots: 320
load: {rate: 333}
expect: {min_block_share: 0.99, max_banned_peers: 0, max_inclusion_p99_seconds: 8, max_finality_p99_seconds: 200}
