# join.yaml without its joiners, to compare the latency.
network: {nodes: 120, validators: 20000, members: 40, accounts: 100000, slot_duration: 6s, slots_per_epoch: 32, max_transfers_per_block: 10000}
slots: 62
load: {rate: 333}
