about: The Sybils relay well, but tell the sequencer's node in every way that they starve.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, poison-addresses, churn-slots, starve, hoard]
      victims: {group: sequencer}
limits:
  - {metric: sequencer_upload_copies, max: 10}
  - {metric: tip_lag_ms.p99, max: 450}
