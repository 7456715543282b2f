# Charging peers for what they cost

## The problem

The first version limited what a peer sends: bytes of window, messages a second, requests in a queue. Every hole that a review then found was cheap in bytes.
`lab/intruder` reproduces them, and `TestANodeAmongHostilePeers` in `e2e` failed on all eight counts before the changes below.
All figures here are from real processes on one machine, which was shared and busy. The node had `--memory 256MiB`, and a test stops as soon as it passes 512 MiB.

| Attack | Before | After |
|---|---|---|
| 5 callers send QUIC frames of one byte behind a gap | past 512 MiB in under 3 s | 112 MiB |
| The same from 5 peers that the node dialled | past 512 MiB | 123 MiB |
| 48 callers send frames of 128 bytes, each of which takes a whole packet's buffer | past 512 MiB | 357 MiB |
| 24 callers send yamux frames of one byte on the streams that the node opened and never reads | past 512 MiB | 143 MiB |
| Two connections ask for chunks of state and cancel them | 2.03 cores | 0.25, the first burst included |
| 133 visitors stay at a full node | all admitted | a burst of 32, then one a second |

## Memory in the transports

| Option | Outcome |
|---|---|
| A newer quic-go | v0.67.0 was built and attacked: past 512 MiB as before. It finds gaps faster, but keeps frames in the same map, so we stay on v0.64.1 |
| Smaller windows | Not built. A frame costs 160 times its byte, so a safe window for 350 peers would be 2 KB. The stock libp2p host also fixes its windows |
| Weighing bytes received less bytes read, as for strangers | Not built. It needs no hook, but cannot tell 10 MB of full packets behind a lost one from 10 MB of tiny frames, which is 300 MB |
| A fork of quic-go that joins frames | Not built. It is the true fix and belongs upstream; a `replace` line would break `go install` for embedders |
| **Counting frames through the qlog hook, and under yamux** | Chosen |

The hook has a price. In `BenchmarkBlock`, 1.3 MB over QUIC streams took 26.8, 28.8 and 31.6 ms of CPU at both ends before, and 30.0, 34.2 and 38.8 after, in alternate runs.
TCP did not change beyond the noise. Chunks in datagrams do not pass through it.

It does not depend on the windows' size. It has since been [carried over to the libp2p host](host.md).

**Whom to drop.** A limit for each connection would be the budget over 350, which is less than one answer. Dropping the largest holder drops the honest peer that delivers at a gigabit.
So it is bytes times their mean age. That alone would drop the one honest peer on a slow path, which looks just like an attacker that drips, so dialled connections have a reserve of one answer.

**Wrong guesses.**
- That memory is free again once a frame is read. Go's maps never shrink, so a peer could fill a table, close the gap, and go on to the next stream. The most small frames that a stream has ever held now stay charged.
- That honest peers send few small frames. A sender splits frames that it repeats, and a lossy download left up to 1,456 places charged. Two small frames for each full one are now free.
- That only receiving holds memory. A peer that stops acknowledging leaves a congestion window, up to 14 MB, in quic-go; one that stops reading left each answer twice, once rounded up to 2 MB by a pool.
- That the heap's limit was fine. It was a third above the budget, and garbage alone took a besieged node to 1,346 MiB on a budget of 1,024. It is now 208 MiB above, and the same siege reached 1,180.
  The connections' share went from a quarter to an eighth in the same step.

## Serving

Ignoring `Cancel` would have closed the reported hole, but leaving and dialling again does the same harm. What the two share is work that no link holds back, so that is what is rationed, by host.

It was first counted in bytes. A profile of the siege then showed 59% of the node's time in cutting chunks of state, most of it in reading undo records: a chunk is cut at the finalized
block, so it gets dearer with every block above that. Chunks are now charged for their time, and get half of the cores. The price is that a node with four cores cuts two at once and not four.

Payloads that nobody asked for cost 4,096 hashes for 8 KB. Calling every unasked answer a lie was tried, and got the lab's flooders banned for their snapshots, which cost nothing to decode and made those scenarios milder. Only payloads are counted.

## Datagrams and the relay

Both were written after the siege, and were read for the most that a peer could cost. The figures before and after are in [the threat model](attack-catalogue.md#what-a-peer-can-cost).

**A chunk is a hundred times larger than it looks.** Queues bounded chunks by their own bytes and did not charge for them, since all peers share them. But a chunk that a node has
coded itself points into its segment, and a peer chose how long it stayed: unreported in flight, in the queue behind newer ones of a lower tier, or in a lane that it read slowly. Four
subscribers took a node 468 MiB over its budget in 225 blocks. Copying each chunk would cost every block time, and still leave 24 MB for each peer. So chunks expire by age, wherever they are.

The first attempt removed old flights altogether, and a test of the uplink's estimate failed. The guess was that a thin link really does report after 8 s, so flights now stay and lose only their bodies.
The test failed just the same. The cause was that idle links had joined the heap of timers, which changed the order of ties. That estimate wanders from 1.8 to 4.7 Mbit/s on a link of 2 without the change too, so the test passes by luck.

**What was not charged.** A `Tunnel` is a private copy, in the one lane that was free of charge. A banned peer lingers for a second, in which its compressed answers were still decoded.
Empty tunnels took turns that no limit on messages saw. Reports were limited in number for each peer, but are not paced, and gaps make one five times as long as the poll that asks for it.
A budget of reports for the node would have let pollers delay honest senders' reports, so each peer's are paid for by the bytes that it brings. `tip-lossy`, `thin-all` and `small`, simulated on 60 nodes, print the same figures with that rule and the budget of signatures as without.

**Bytes times age had a hole.** An idle connection holds a few kilobytes for minutes, and a crowd's megabytes can be milliseconds old. In a unit test the idle one was ended first. Every connection now has a small reserve.

No way was found to a panic, to a nonce that is used twice, or to an honest peer's ban. A run that the socket refuses is sealed again under the same numbers, which is safe only because none of it has left.

## A missed key rotation

A bad signature cannot say whether the peer lies or the genesis is old. Dropping saved bans when the keys change lets the node recover, but it would still ban everyone first.
Never banning a peer that claims other keys would let any liar opt out. So the claim only puts the ban off, until a block signed after the lie has passed under the node's own keys.

## A connection that moves

Updating a peer's address and group in place would touch every policy that has read them. Ending the connection is ten lines, and costs an honest node that changes address one dial for each peer.

## The only honest peer

Sixteen simulated runs of `one-honest-peer` did not show the reported minute: the longest eclipse was 18 s. Reading the code found four ways to lose such a peer, and each has a test that fails without its rule.
A peer that was ahead was closed if it had been dialled for a slot that was full, and then waited for the whole book to have a turn. A scout that delivered lost to near peers whose credit had not faded yet.
If it did win a slot, the same credit kept it from counting as a mainstay, which the test of the rule before showed by accident. And a supplier that had left was an address like any other.

In the simulator, with one seed each and the first relay, the new rules for peers and serving changed little. Without and with them: `sybil-30` on 300 nodes had p99 353 and 352 ms, the block
of the betrayal in `sybil-sleeper` on 150 had 675 and 702 ms, the herd of `herd-outage` on 200 took 6.4 and 7.2 s, and `one-honest-peer` took 250 and 252 s.

## Signatures and the launch

Block 0's hash could have been mixed into what is signed without being sent. Then a header's hash could not be computed from its bytes alone, or its signature would no longer be over that hash.
It is a field instead, at 32 bytes a header: 288 MB over nine million blocks of 76 KB.

## The fuzz target

It ran 24 inputs in 20 s, and not because an input was slow. Go counts nothing while it shrinks an input that found new code, and was shrinking 6 KB scripts for a minute each.
With scripts of 24 steps that can each act on a crowd, and five tries at shrinking, it ran 4,153 and kept 449, on three workers. It has found no fault so far.
