# For `scenario record` on 600 nodes in three sites with default settings:
# from slot 22 to slot 45 the operator drops all packets of the site that has 30% of the stake. Adjust nodes to it.
# The limit is for the median of three runs.
slots: 60
load: {rate: 333, bursts: [{slot: 20, duration_slots: 5, factor: 10}]}
faults:
  - {slot: 21, action: partition, nodes: "members:70%-100%", duration_slots: 26}
expect:
  - {from_slot: 20, to_slot: 24, max_finality_p99_seconds: 20}
