# For `scenario record` on 600 nodes in three sites with default settings:
# the standard load beside a file of 72,000 rows. Change the seed for each run.
slots: 6
load: {rate: 333, seed: 12, bulk_rows: 72000, bulk_slot: 2}
expect: {max_finality_during_bulk_p99_seconds: 2}
