about: The Sybils relay well, but report a queue, so that nodes should believe in a full link that they share.
nodes:
  - {name: honest, count: 2799, nat: 0.5}
  - name: sybils
    role: hostile
    count: 1200
    links: [{down: 1Gbit}]
    attack:
      behaviours: [fill-slots, poison-addresses, feign-queue]
