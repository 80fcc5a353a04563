# Scrapes nodes that have TLS. Paths are relative to this file.
# For a node on loopback without TLS, remove scheme, authorization and tls_config.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: puddlewick
    scheme: https
    authorization: {credentials_file: api.token}
    tls_config: {ca_file: api-ca.pem} # The nodes' api-cert.pem files, concatenated.
    static_configs:
      - targets: ["n1.alder.example:9002", "n2.alder.example:9002"]
