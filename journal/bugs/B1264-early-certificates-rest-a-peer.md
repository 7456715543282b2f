# B1264. Certificates for blocks that nobody has yet delay the blocks that an honest peer does have

## How it showed

It is the rest of `B942` of [the known ways to fail](../fates.md), and had been seen in a simulation that was not kept. A developer (a model) wrote the test.

A node has one honest peer on a wide link. Every 2 s it gets a certificate for a later block that nobody has. Three of the peer's next five blocks took 15.4, 10.4 and 10.3 s to reach it (simulated), against P42.
Only the finality key can sign such certificates.

## Cause

The node asks the peer for the headers below each certificate. [B942](B942-fragments-rest-the-only-peer.md) made a miss at a loose gap rest a peer only from such gaps. A miss at a certified gap still rests it from all work.

## Fix

A gap counts as loose for a peer whose best header is below what it is asked for (`supplier.mayLack`). A miss there rests the peer only from such gaps. One that fails to send what it has shown still rests from all work.

## Tests

`fetch.TestCertificatesForBlocksThatNobodyHasDoNotDelayNewBlocks` failed, and passes.

## Cost

None is known.
