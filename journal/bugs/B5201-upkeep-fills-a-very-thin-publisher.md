# B5201. Upkeep fills the uplink of a very thin publisher of many blocks

**Open.** A publisher with under about 700 kbit/s and ten blocks a second can leave nodes behind, even at 1.5 times the chain's rate.

Kind: behind. Promise: 5: P42.

## How it showed

Found by a model, as a developer, in the simulated sweep of [the overloaded publisher](../overloaded-publisher.md). With blocks of 1 KB every 100 ms, nodes never reach the tip at up to three times the chain's rate, which is 330 kbit/s. `695a081f` does worse.

## Cause

Each block costs the publisher more than its payload. In a trace with 12 peers it sent 30 kbit/s of announcements, 33 of certificates and 30 to 70 of proofs of freshness, before packet headers and reports.
Certificates go to three peers each, whatever the link. Nodes that are behind keep asking for proofs. An overloaded publisher now gives those a fifth of its usual upkeep, which was not enough.

## Left to try

While it is overloaded, send a certificate to one peer and at most once a second, and answer only the newest tree of nonces.

## Test

`steady.TestNodesStayAtTheTipBehindAThinPublisherOfManyTinyBlocks` is expected to fail.
