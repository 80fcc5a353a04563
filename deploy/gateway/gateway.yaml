# Each key is a flag of `puddlewick gateway`. Paths are relative to this file.
member: 0
network-dir: network
node: [https://n1.alder.example:9002, https://n2.alder.example:9002]
own-nodes: 2
token-file: api.token
ca-file: api-ca.pem
key: [accounts]
outbox: /var/lib/puddlewick-gateway/outbox.db
mapping: mapping.csv
policy: policy.yaml
balance-floor: [0=10000000] # ACCOUNT=MINOR_UNITS

# For the bank's own systems.
listen: 0.0.0.0:5080
caller-token-file: caller.tokens
tls-cert: gateway-cert.pem
tls-key: gateway-key.pem

# For other members' gateways. Without these three keys it makes no instant payments.
peer-listen: 0.0.0.0:5090
peer-key: gateway.key
peer-credential: gateway.credential
