# The harder target on many machines

## The questions

One machine of 32 cores holds about fifteen real nodes at the peak, and about fifty on the brief's chain. That leaves these.

1. Does the relay hold the peak among real processes on separate machines, with two racks, the real group of signers, and the leader losing power?
   The simulator has no group, and its costs are a model. A rehearsal on 15 machines of eight cores first shows whether the machines' own network can carry it. The answer needs 100.
2. On 1,000 real nodes, do copies stay near 1.3, and do 30% Sybils that turn during a reorg, or 200 nodes that rejoin through one, still take 59 and 26 s?
   The last runs had ten nodes on eight cores and were short of CPU.
