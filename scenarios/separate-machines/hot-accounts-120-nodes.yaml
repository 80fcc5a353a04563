# For `scenario record` on 120 nodes in three sites, on hosts of 8 cores: 10,000 a second for 20 slots,
# a quarter of them from one account and a quarter to one. Create the deployment with --max-transfers-per-block 131072.
slots: 20
load: {rate: 10000, hot_sender_share: 0.25, hot_recipient_share: 0.25}
expect: {min_block_share: 0.99, max_finality_p99_seconds: 2}
