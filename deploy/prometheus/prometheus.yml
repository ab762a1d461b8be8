# Scrapes every supervisor, gateway, controller and log replica, as hosts come and go.
global:
  scrape_interval: 10s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: kiln
    authorization: &token
      credentials_file: /etc/prometheus/kiln-metrics-token
    http_sd_configs:
      # Any host with a listener, or a DNS name of several.
      - url: http://kiln-hosts:7039/targets
        refresh_interval: 10s
        authorization: *token
