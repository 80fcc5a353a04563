# Scrapes one member's signers and hosts, and its nodes and gateways with TLS. Paths are relative to this file.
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
  # gateway.token holds one caller token, which the gateway lists with the scope read.
  - job_name: puddlewick-gateway
    scheme: https
    authorization: {credentials_file: gateway.token}
    tls_config: {ca_file: api-ca.pem} # Add the gateways' --tls-cert files.
    static_configs:
      - targets: ["g1.alder.example:5080", "g2.alder.example:5080"]
  # The Prometheus node exporter on each host of a node, a signer or a gateway, for its disks.
  - job_name: puddlewick-host
    scrape_interval: 30s
    params: {"collect[]": [filesystem]}
    static_configs:
      - targets: ["n1.alder.example:9100", "n2.alder.example:9100", "g1.alder.example:9100", "g2.alder.example:9100"]
  # The export has no TLS, and asks the nodes at each scrape. Remove the job if you keep no archive.
  - job_name: puddlewick-archive
    scrape_interval: 30s
    scrape_timeout: 25s # The default is the global interval, and a silent node delays a scrape by up to 18 s.
    static_configs:
      - targets: ["a1.alder.example:19100"]
