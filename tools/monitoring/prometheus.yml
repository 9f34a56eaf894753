# Scrapes the nodes that targets.yml lists. docs/operators.md says how to use it.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: alibi
    file_sd_configs:
      - files: [targets.yml]
