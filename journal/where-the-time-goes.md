# Where the time goes

## The question

One machine holds about fifteen real nodes at the peak. So only many machines can say how the lag of 4,000 nodes, and of the peak with a real group, divides among the signer, the network and the node, and why the last nodes are last.
