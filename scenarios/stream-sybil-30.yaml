about: As sybil-30, with streamed blocks.
chain: {stream: true}
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, churn-slots, poison-addresses, false-tip, false-capacity, announce-withhold, leech]
limits:
  - {metric: tip_lag_ms.p99, max: 300}
  - {metric: longest_eclipse_s, max: 10}
