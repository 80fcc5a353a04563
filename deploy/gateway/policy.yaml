# The gateway reads this file each second. The lists have account indices.
blocked_senders: []
blocked_recipients: []
# max_amount: 10000000 # In minor units, for each payment.
