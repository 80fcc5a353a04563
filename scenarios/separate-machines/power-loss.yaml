# For `scenario record` on ten hosts of six nodes with two-second slots. No bank sends a transfer twice.
# The operator causes: power loss on three hosts; a slow disk on two, then power loss on them; packet loss;
# a one-way partition of four hosts; power loss on every host at once.
# Create the deployment with --max-transfers-per-block 10000.
slots: 150
load: {rate: 333, unfunded_share: 0.01}
resubmit: false
faults:
  - {slot: 62, action: partition, nodes: 40%, duration_slots: 50}
