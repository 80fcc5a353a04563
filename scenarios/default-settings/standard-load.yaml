# ../standard-load.yaml with blocks of up to 50,000 transfers.
network: {nodes: 600, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32, retain_epochs: 2}
slots: 320
load: {rate: 333}
expect: {min_block_share: 0.99, max_banned_peers: 0, max_inclusion_p99_seconds: 8, max_finality_p99_seconds: 9, max_peak_anonymous_mib: 100, max_banned_links: 0}
