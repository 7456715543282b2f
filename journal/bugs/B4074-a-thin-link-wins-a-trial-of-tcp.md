# B4074. A thin link that had been idle passes for one that polices UDP

**Open.** A node with only 1.5 times the chain's rate, among peers that hold answers back, can move most of its peers to TCP for no gain, and is then up to 20 s behind for minutes. A wider link should avoid it.

Kind: behind. Promise: 5: P42.

## How it showed

A tester (a model) traced the seeds that were left of [B4073](B4073-one-high-estimate-kept-a-thin-node-in-the-relay.md), in the simulator. On two of twenty, a node on 1 Mbit/s had 10 of its 13 peers on TCP from its first half minute to the end.

## Cause

[A trial of TCP](../judging-transports.md) is won if the intake rises by half. Drippers had left the link half idle, and the node then found better peers, so the trial was won with no policer.
The verdict stands for as long as the intake is above that low figure.

The streams keep a queue of 0.2 to 1 s at the link, whose estimate then reads up to twice the truth. So the fetcher does not take the link for tight, and asks for copies. Three peers in a trial that is lost also raise the estimate.

## Fix

None yet. Judging a trial against the best 2 s before it, and not the mean, kept both nodes at three TCP peers in the first 45 s. But four of the twenty seeds still missed the limit, where five had.
It was left out, since a real policer's trial was once won with only 2 s to spare, and those real runs were not repeated with it.

## Tests

`fetch.TestAThinLinkThatIdlesAmongDrippersIsNotTakenForOneThatPolicesUDP` fails on both of its seeds.

## Cost

None.
