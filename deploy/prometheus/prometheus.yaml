# Scrapes one member's signers, and its nodes with TLS. Paths are relative to this file.
# For a node on loopback without TLS, remove scheme, authorization and tls_config.
global:
  # An alert is late by up to the sum of the two. A slot has 6 s.
  scrape_interval: 2s
  evaluation_interval: 2s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: puddlewick
    scheme: https
    authorization: {credentials_file: api.token}
    tls_config: {ca_file: api-ca.pem} # The nodes' api-cert.pem files, concatenated.
    static_configs:
      - targets: ["n1.alder.example:9002", "n2.alder.example:9002"]
  # A signer has no TLS. To scrape it from another host, set its metrics-address to a private address.
  - job_name: puddlewick-signer
    static_configs:
      - targets: ["n1.alder.example:19000", "n2.alder.example:19000"]
