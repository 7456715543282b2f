# B18. Idle callers of two ports stopped the node with "too many open files"

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

With `--rpc` and `--metrics` both reachable, idle WebSockets took every descriptor, and the next file that the node opened failed.

## Cause

Each listener took three quarters of the limit for itself. Even with one, a quarter of a low limit was too little for a large state.

## Fix

The node keeps 4,096 descriptors for its stores and peers (`node/descriptors.go` has the sum), or seven eighths of a limit too low for that, and warns of a limit below 4,096.
All listeners divide the rest: a 32nd each for `--submit`, `--metrics` and the admin socket, and what is left for `--rpc`.
The metrics port also had the full 96 MiB for callers, whatever `--memory` said. It now has 24.

## Tests

`TestIdleCallersOfTheRPCAndMetricsPortsDoNotStopTheNode`, which is the first case, passes. `TestCallersLeaveTheDescriptorsThatALargeStateAndPeersNeed` holds the arithmetic; no state of 300 GB has been run.

## Cost

Fewer callers under a low limit: `--rpc` keeps 11,136 connections under the 16,384 of `deploy/tessel.service` (it was 12,288), 464 under 4,096, and 104 under 1,024.
The budget is a node's, so a program that embeds several needs a limit to match.

## Review

Someone who did not write the fix tried to break it, and found that **peers could still do what callers no longer can**. Their bounds did not shrink with the limit, and under one of 512,
600 silent TCP sockets from as many addresses stopped a real node. Sockets that peers open now get three eighths of what callers leave, up to 1,536
(`TestSilentPeersDoNotTakeAllOfALowLimitOnOpenFiles`, `TestInboundSocketsAreBoundedAndEachPlaceIsFreedAgain`).
The cost is that under a low limit, such as 1,024, which leaves 336, a crowd can keep new inbound TCP peers out. QUIC and the node's own dials are not affected.

The 104 connections of `--rpc` under a limit of 1,024 stay. Go raises the soft limit to the hard one, so it takes a hard limit that low, and the node warns of it.

A third person read the count of sockets for a way to leak a place, and found none.
