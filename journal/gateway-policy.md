# The gateway's scopes, policy and configuration

## Problem

A bank's review found that Prometheus needed a token that could spend, and that the only freeze, a key rotation, made the gateway unhealthy.

## Where the policy is checked

A check in the HTTP handler would refuse the repetition of a payment that has settled, and hide its result. The outbox calls the policy only for a payment that neither it nor the chain has, and again before the first signature.

## Mistakes must not lift a limit

| Mistake | A lenient reading | Chosen |
|---|---|---|
| An empty policy file, as while an editor saves | No limits | Invalid: new payments get 503 |
| `max_amount: 100.00`, or account `010` | YAML gives 100 and 8 | Refused |
| A repeated key, a second document | One of them is lost | Refused |
| `TOKEN,read`, or `read` on the next line | A token with all scopes | Refused |
| `policy:` without a value in the configuration | No policy | Refused |
| `member init --member-key "$UNSET"` | A plain key on the disk | Refused |

The configuration file gives each flag the text of its value, so there is no second list of options to keep equal.

Re-saved forms of the four typed files gave no misreading. The same result came for 20 of 25 policies, 9 of 11 token files, 22 of 26 configurations and 24 of 39 lists of gateways. One policy lacked a key on purpose, one list had no rows, and the others were refused. A token file with only carriage returns as line ends is refused without naming that cause.

## Alerts

- A threshold on `queued_payments` cannot fit both a small and a large bank, and a busy gateway's queue is never empty. The rule compares the queue with what a minute has finalized. It misses one stuck account beside much other traffic, which `/v1/health` shows.
- `increase` misses a duplicate that a new process finds before its first scrape, so that rule uses the counter's value.
- Free disk space comes from the node exporter. A metric of our own would have to be written in three clients, the signer and the gateway.
