# B295. One short outage took every node without UDP out of the relay

## How it showed

Found by a reviewer of the fixes for thin networks.

In a simulated network of 60 nodes with ordinary links, no UDP and blocks of 450 KB, the sequencer was cut off for 7 s. All 60 turned lean.
From 18 to 98 s later the p99 of the lag was 4.1 s and the worst 6.1 s, where it had been 0.4 and 0.5 s before lean nodes existed.

## Cause

The fix for [B41](B41-no-udp.md) turned such a node lean at the first moment at which it was late. After an outage the headers come at once, so every node is late until it has fetched their blocks.
It then stays lean for at least 16 minutes, and for good if it sends too little to prove its uplink.

## Fix

The node must have been late for 1.5 s, and be fetching less than the chain's rate.

## Tests

`fetch.TestAShortOutageDoesNotTakeANodeWithoutUDPOutOfTheRelay` fails without the fix.
In the first case, run again, one node turned lean after the outage, and two had before it by B41's rule of 20 s. The median lag was 0.24 s where it was 0.48, the p99 2.0 s, and the worst 5.3 s, at one of those two.
With an outage of 18 s, two nodes turned lean in all.

## Cost

A node whose uplink overflows leaves the relay 1.5 s later. On seed 1, `no-udp` has a worst lag of 2.0 s, and `narrowing` 2.5 s, or 1.8 to 3.5 s on seeds 101 to 103.

## Review

Someone who did not write the fix tried to break it, with outages of 4 to 60 s, repeated up to ten times and as little as 2 s apart. The node never turned lean. The test fails without the 1.5 s.
It passed without the condition on the rate of fetching, so `TestANodeWithoutUDPStaysInTheRelayWhileItWorksOffALongOutage` was added, which does not. The network of 60 nodes was not run again.
