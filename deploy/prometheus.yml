# The least that Prometheus needs to watch a node with default settings.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tessel # the alerts and the dashboard go by this name
    static_configs:
      - targets: ["127.0.0.1:7341"]
