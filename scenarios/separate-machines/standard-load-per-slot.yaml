# For `scenario record` on 600 nodes in three sites with slots_per_checkpoint 1: the steady standard load for five epochs.
# Create the deployment with --max-transfers-per-block 10000.
slots: 160
load: {rate: 333}
expect: {min_block_share: 0.99, max_inclusion_p99_seconds: 8, max_finality_p99_seconds: 15}
