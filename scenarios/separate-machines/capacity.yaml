# For `scenario record` on 40 nodes in three sites with blocks of up to 125,000 transfers: 16,667 a second for five epochs.
# A growing backlog would exceed the inclusion limit of three slots.
slots: 160
load: {rate: 16667}
expect: {min_block_share: 0.99, max_inclusion_p99_seconds: 18, max_block_copies: 1.5}
