# Values of the Config container (types.md) for vectors and quick tests.
slot_duration_ms: 1000
slots_per_epoch: 8
slots_per_checkpoint: 4
max_transfers_per_block: 16
vote_subnet_count: 2
