# B170. Liars that leech keep a whole thin network behind

**Partly open.** Where honest uplinks have under three times the chain's rate, hostile leeches delay a cold start by about a minute. The others then kept within 3 s in three runs, and in a fourth 15 of 40 were 6 to 11 s behind.

Kind: behind. Promise: 5: P42.

The rest of this page is from before [the modes were deleted](../one-relay.md).

## How it showed

Found by the work on thin networks (B38), in simulation.

`scenarios/thin/leeches.yaml` adds 15 liars to `uplinks-40`. They claim wide uplinks, take all that they can, and pass nothing on. Hardly any of the 39 honest nodes was ever live in the last minute, and they were 66 to 83 s behind (simulated).

## Cause

- Only 5 to 11 nodes turned [lean](B38-thin-uplinks.md), since that needed three in four of their peers to claim thin uplinks.
- Four fifths of the publisher's uplink went on chunks, to roots and subscribers that were mostly liars. The honest nodes got one copy between them.
- Feeders were drawn by their claims, 70 to 1 for a liar, and one that never answered was drawn again.
- After a failure, a block was left to the one feeder that had last supplied, however busy that was.

Liars that also watch (`watching-leeches.yaml`, written for this) showed two more. They took every second turn and kept each uplink busy, and since they claim every block, none seemed rare.

## Fix

- Claims of wide uplinks count only while those peers supply as much as the others. In the draw, a claim counts up to twice the mean of those that supply.
- A feeder that fails is barred for 15 s, and eight times as long each time. One that has never supplied has one request at a time, says nothing about what is rare, and loses some of its score when it fails.
- A block is left to proven feeders for only half a second.
- A publisher grants subscribers only the square of the followers' share of its uplink.
- A watcher that supplies the node has 4 times the turns of one that does not, and 32 times those of one that has failed it. On a thin uplink all that only take get an eighth together, so a newcomer is still served, and can become a supplier.

Tried, and dropped, since they gained nothing: asking a proven feeder beside each stranger; drawing strangers, or peers with a low score, more seldom; giving newcomers six blocks on credit; and keeping places for feeders that supply.

**What is left** is at the publisher. Nobody supplies it, so it cannot tell a liar from an honest peer. About half of its peers are liars here, their roots get each block first, and their watchers get half of the rest.

Tried there, and dropped: pushing nothing to roots once a third of the publisher's peers have left the relay. On seeds 1 to 4 of `watching-leeches` the worst lags were 25, 42, 15 and 7 s, against 43, 11, 10 and 9 without it (simulated).
Left to try: the publisher gives a block to one peer alone now and then, and sees whether another can send it back.

## Attempts at `96fdad9a`

On seeds 1 to 6 of `leeches`, simulated, the last minute now always passes, within 2.4 s. The start is still slow: the last node is first live after 36 to 43 s, and at the tip after 47 to 58.
A traced node had 15 requests open that brought next to nothing, and trailed by 5 to 8 s in the relay until 55 s after the start. Two rules for the publisher were tried on seeds 1 to 4, and dropped.

| | Last node first live, s |
|---|---|
| As it is | 36, 40, 43, 37 |
| A root's claim of an uplink counts up to half of the publisher's own, so liars win fewer stripes | 45, 40, 43, 36 |
| A root is convicted after 32 strikes, not 128 | 36, 40, 43, 36 |

## Tests

`relay.TestAThinPublisherLeavesRoomForThePeersThatFetch` has the rule for publishers. The tests of the others, and `watching-leeches`, were deleted with the modes.
`steady.TestNodesReachTheTipAndStayThereAmongLeeches` may fail, within [a bound](../bounds-on-open-stalls.md), which one draw in 31 misses by far: its nodes refused for 78% of the last minute. Simulated, with the worst lag in the last minute:

| Scenario | Before | Now, on seeds that were not tuned on |
|---|---|---|
| `leeches` | 66 s | 4.9 to 7.6 s; 5 of 16 seeds failed |
| `watching-leeches` | 56 to 77 s, with only the first half of the fix | 7.8 to 37 s on 6 seeds, before the last change to the rule for publishers; 26 s on seed 1 |

*A peer that supplies a lean node in its turn becomes a feeder* now names a new test in `lab/defences`. Its old test is unchanged, but the bar alone makes that pass.

## Cost

An honest peer whose first answer comes too late is no feeder for 15 s. A lean node that supplies nobody gets an eighth of each thin feeder's uplink.
The lab has a new behaviour, `watch`. See B38 for what the rule for publishers costs.

## Review

Someone who did not write the fix attacked it in the simulator, and did not break it.

- Liars that supply one block to each victim every 30 s (`token-blocks`) gained nothing that showed: `leeches` had a worst lag of 4.5 and 4.9 s on two seeds, and `watching-leeches` 32 s on one.
- A node that had twice barred its only honest peer was at most 2.5 s behind when its other peers stopped supplying.
- The smaller rules had no tests. Each now has one, which was seen to fail without it.

No supplied test was changed. The defence that names a new test keeps its old one in the suite. `leeches` was not run again without tokens, so its mark rests on the figures above.
