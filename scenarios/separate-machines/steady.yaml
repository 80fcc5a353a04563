# For `scenario record` on 600 nodes in three sites with default settings:
# the standard load for 33 slots. Change the seed for each run.
slots: 33
load: {rate: 333, seed: 5}
expect: {min_block_share: 0.99, max_finality_p99_seconds: 1, min_fast_certificate_share: 0.99}
