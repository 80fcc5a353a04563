# The standard load with default settings in three sites that are 80 ms of round trip apart.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32, site_round_trip_ms: 80}
slots: 32
load: {rate: 333}
expect: {max_finality_p99_seconds: 1.1, min_block_share: 0.99, max_banned_peers: 0, max_banned_links: 0}
