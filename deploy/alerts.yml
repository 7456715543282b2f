# Alerts for Tessel nodes. On any of them, start with `tessel doctor`.
groups:
  - name: tessel
    rules:
      - alert: TesselDown
        expr: up{job="tessel"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. The last line of its log says why it stopped."

      - alert: TesselHalted
        expr: tessel_state{state="halted"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has halted over conflicting finality, and refuses queries."

      - alert: TesselStale
        expr: tessel_stale == 1 and ignoring (state) tessel_state{state="live"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} gives stale answers: the sequencer has stopped, the node is cut off, or no block has proved that it has caught up."

      # A long catch-up is no cause for alarm as long as something is being saved or applied.
      - alert: TesselSyncStalled
        expr: |
          tessel_state{state=~"syncing|unwinding"} == 1
          and ignoring (state) sum without (event) (
            increase(tessel_chain_events_total{event=~"blocks_applied|state_bytes_imported"}[10m])
          ) == 0
          and ignoring (state, event) rate(tessel_chain_events_total{event="headers_saved"}[10m]) < 10
          unless ignoring (state, of) changes(tessel_height{of="replayed"}[10m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses queries, and has made no progress for 15 minutes."

      - alert: TesselLagging
        expr: histogram_quantile(0.9, rate(tessel_block_step_seconds_bucket{step="answerable"}[10m])) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes longer than a block's interval to answer from one block in ten."

      - alert: TesselFinalityStalled
        expr: changes(tessel_height{of="finalized"}[1h]) == 0 and ignoring (of) delta(tessel_height{of="head"}[1h]) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has seen no finality for two hours. It cannot prune meanwhile."

      - alert: TesselDiskFilling
        expr: predict_linear(tessel_disk_free_bytes[2h], 12 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will fill its disk within 12 hours at this rate."

      # No peers, a wrong clock or genesis, a slow disk and the rest of what the node diagnoses itself.
      # Being unreachable is left out, since many nodes are so by choice.
      - alert: TesselFinding
        expr: max without (severity) (tessel_finding{code!~"halted|unreachable"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}."
