# For `scenario record` on 600 nodes in three sites with default settings:
# the steady standard load for five epochs.
slots: 160
load: {rate: 333}
expect:
  - {min_block_share: 0.99, max_finality_p99_seconds: 1, min_fast_certificate_share: 0.99, min_fast_from_own_vote_share: 0.99, max_skipped_correct_groups: 0, max_banned_links: 0}
