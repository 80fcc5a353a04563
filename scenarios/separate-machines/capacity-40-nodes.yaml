# For `scenario record` on 40 nodes in three sites with blocks of up to 250,000 transfers:
# 33,333 a second for five epochs.
slots: 160
load: {rate: 33333}
expect:
  - {min_block_share: 0.99, max_inclusion_p99_seconds: 18, max_block_copies: 1.5}
