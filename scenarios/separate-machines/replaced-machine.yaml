# For `scenario record` on ten hosts of six nodes with two-second slots. Banks resend what is not final.
# The operator destroys the second host and replaces it with an empty one, and later cuts every host's power.
# Create the deployment with --max-transfers-per-block 10000.
slots: 150
load: {rate: 333, unfunded_share: 0.01}
faults:
  - {slot: 5, action: wipe, nodes: 10%-20%}
