about: The comparison for tip-48, with whole blocks on stock GossipSub.
relay: gossipsub
settle: 30s
nodes: [{count: 47}]
