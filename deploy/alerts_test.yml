# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: each alert fires for the node that has its fault, and for no other
    interval: 1m
    input_series:
      - {series: 'up{job="tessel",instance="well"}', values: 1x180}
      - {series: 'tessel_state{instance="well",state="live"}', values: 1x180}
      - {series: 'tessel_state{instance="well",state="halted"}', values: 0x180}
      - {series: 'tessel_stale{instance="well"}', values: 0x180}
      - {series: 'tessel_height{instance="well",of="head"}', values: 900+30x180}
      - {series: 'tessel_height{instance="well",of="finalized"}', values: 0+30x180}
      - {series: 'tessel_disk_free_bytes{instance="well"}', values: 1000000-10x180}
      - {series: 'tessel_finding{instance="well",code="unreachable",severity="warning"}', values: 1x180}
      - {series: 'tessel_block_step_seconds_bucket{instance="well",step="answerable",le="1"}', values: 0+30x180}
      - {series: 'tessel_block_step_seconds_bucket{instance="well",step="answerable",le="+Inf"}', values: 0+30x180}

      - {series: 'tessel_state{instance="replaying",state="syncing"}', values: 1x180}
      - {series: 'tessel_stale{instance="replaying"}', values: 1x180}
      - {series: 'tessel_chain_events_total{instance="replaying",event="blocks_applied"}', values: 0+9000x180}
      - {series: 'tessel_chain_events_total{instance="replaying",event="headers_saved"}', values: 0+30x180}
      - {series: 'tessel_state{instance="in-one-window",state="syncing"}', values: 1x180}
      - {series: 'tessel_chain_events_total{instance="in-one-window",event="blocks_applied"}', values: 7x180}
      - {series: 'tessel_chain_events_total{instance="in-one-window",event="headers_saved"}', values: 0+30x180}
      - {series: 'tessel_height{instance="in-one-window",of="replayed"}', values: 7+9000x180}
      - {series: 'tessel_height{instance="stuck",of="replayed"}', values: 7x180}
      - {series: 'tessel_state{instance="linking",state="syncing"}', values: 1x180}
      - {series: 'tessel_chain_events_total{instance="linking",event="blocks_applied"}', values: 0x180}
      - {series: 'tessel_chain_events_total{instance="linking",event="headers_saved"}', values: 0+90000x180}

      - {series: 'up{job="tessel",instance="down"}', values: 0x180}
      - {series: 'tessel_state{instance="halted",state="halted"}', values: 1x180}
      - {series: 'tessel_state{instance="stale",state="live"}', values: 1x180}
      - {series: 'tessel_stale{instance="stale"}', values: 1x180}
      - {series: 'tessel_state{instance="stuck",state="syncing"}', values: 1x180}
      - {series: 'tessel_chain_events_total{instance="stuck",event="blocks_applied"}', values: 7x180}
      - {series: 'tessel_chain_events_total{instance="stuck",event="headers_saved"}', values: 0+30x180}
      - {series: 'tessel_block_step_seconds_bucket{instance="slow",step="answerable",le="2"}', values: 0+10x180}
      - {series: 'tessel_block_step_seconds_bucket{instance="slow",step="answerable",le="4"}', values: 0+30x180}
      - {series: 'tessel_block_step_seconds_bucket{instance="slow",step="answerable",le="+Inf"}', values: 0+30x180}
      - {series: 'tessel_height{instance="unsettled",of="head"}', values: 900+30x180}
      - {series: 'tessel_height{instance="unsettled",of="finalized"}', values: 5x180}
      - {series: 'tessel_disk_free_bytes{instance="filling"}', values: 1000000-2000x180}
      - {series: 'tessel_finding{instance="lonely",code="no-peers",severity="problem"}', values: 1x180}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="TesselDown",instance="down"}', value: 1}
          - {labels: '{alertname="TesselHalted",instance="halted"}', value: 1}
          - {labels: '{alertname="TesselStale",instance="stale"}', value: 1}
          - {labels: '{alertname="TesselSyncStalled",instance="stuck"}', value: 1}
          - {labels: '{alertname="TesselLagging",instance="slow"}', value: 1}
          - {labels: '{alertname="TesselFinalityStalled",instance="unsettled"}', value: 1}
          - {labels: '{alertname="TesselDiskFilling",instance="filling"}', value: 1}
          - {labels: '{alertname="TesselFinding",instance="lonely"}', value: 1}
