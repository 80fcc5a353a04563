# For `scenario record` on 120 nodes in three sites, on hosts of 8 cores: 10,000 a second for five epochs.
# Create the deployment with --max-transfers-per-block 131072.
slots: 160
load: {rate: 10000}
expect: {min_block_share: 0.99, max_finality_p99_seconds: 2}
