# For `scenario record` on 600 nodes in three sites with blocks of up to 75,000 transfers:
# 8,000 a second for five epochs.
slots: 160
load: {rate: 8000}
expect:
  - {min_block_share: 0.99, max_inclusion_p99_seconds: 18, max_block_copies: 1.5}
