# For `scenario record` on 600 nodes in three sites with blocks of up to 25,000 transfers: 3,333 a second for five epochs.
# A growing backlog would exceed the inclusion limit of three slots.
slots: 160
load: {rate: 3333}
expect: {min_block_share: 0.99, max_inclusion_p99_seconds: 18, max_block_copies: 1.5}
