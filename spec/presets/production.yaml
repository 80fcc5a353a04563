# Default values of the Config container (types.md) for a production network.
slot_duration_ms: 6000
slots_per_epoch: 32
slots_per_checkpoint: 32
max_transfers_per_block: 50000
vote_subnet_count: 20
