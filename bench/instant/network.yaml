# An idle network for the benchmark of instant payments: three sites with links of 40 ms each way. It runs for half an hour.
network: {nodes: 12, validators: 20000, members: 12, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32, site_round_trip_ms: 80}
slots: 300
