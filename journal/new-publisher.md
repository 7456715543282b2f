# A new publisher on the old trees

**Decision.** A stripe may enter its tree anywhere. A node that gets a chunk from a child, or from a new publisher, passes it up to its parent for a few seconds ([`reverse.go`](../internal/relay/reverse.go)).
No message changes, and nobody needs to know who the standby is.

Every figure is simulated, and from one run unless it says otherwise. All were looked at while tuning.

## The problem

Each stripe's tree began at peers of the publisher. A standby's roots are somewhere in the middle of those trees, so its chunks reached only the few nodes below them.
Everyone else pulled: in a quarter-scale `fast-day` a node asked for 400 chunks and made 40 moves a second, and the racks' links overflowed.

## Result

| p99, ms | Limit | Before | After |
|---|---:|---:|---:|
| `fast-day`, the first 4 s from the standby | 700 | 1,922 | 471 |
| The rest of the peak | 300 | 1,380 | 289 |
| `fast-failover-crash`, the first 5 s | 600 | | 526 |
| After those | 280 | | 227 |

`fast-day` was cut to 400 blocks, and ran at "Record the new publisher's design, and where late nodes lose their time". It met its other limits too: 149 ms when ordinary, 520 and 248 at the peak, and 1.21 copies.
**The margin is thin.** The build before, from which the figures of `fast-failover-crash` are, gave 719 and 343 ms, and one before that 514 and 307. `fast-home` had 211 ms, against a limit of 400. None has run since upkeep got its budget.

## Options

The quarter-scale scenario is `fast-day` with its 300 nodes, a quarter of every rate and block size, and a shorter warm-up. Cells are its p99 in the first 4 s from the standby.

| | ms |
|---|---:|
| Trees built anew (with a longer warm-up) | 1,004 |
| Chunks go up for 2 s; rebuilt chunks go up too; each edge on the way is turned round by a graft | 417 |
| The same without rebuilt chunks going up | 383 |
| The same without turning edges | 377 |
| Without both, in two runs | 458; 541 |
| Up for a random 1.5 to 5.5 s | 397 |
| **And the standby does not push to its own former parents** | 447 |
| The same, but its roots are chosen without regard to who is in the stripe's tree | 728 |

So only three things were kept: passing up, ending that at a random time, and roots that already take their stripe. With a fixed 2 s all the paths broke at once, and the full `fast-day` had a second spike of 756 ms.
Rebuilt chunks going up also seemed to harm a cold start on thin uplinks (`stalls/06-false-site`: 7.5 s, against 2.5 without), though that scenario is very noisy.

**Not built:** handing stripes to the old roots. The standby would have to learn who they are and stay connected to all of them, and many are behind NAT.

## Stale means

The trees carried the blocks, but they still had to move to the new source, and for about 3 s half of all routes led to a node that only rebuilds the stripe.
Every mean was too early, so the nodes with the stalest made the best offers. Now the second segment in a row that is 60 ms off the mean counts for two fifths.

| `fast-failover-crash` on 200 nodes, from 5 s after the move, three takes | p99, ms |
|---|---|
| Means over 3 s | 253; 598; 264 |
| **The second stray segment counts for 0.4** | 228; 221; 227 |
| The first counts for 0.3 | 225; 230; 230 |

The rule was taken out once, when that run of `fast-day` gave 719 ms, and put back when a pair of runs gave 471 and 289 ms with it, and 500 and 276 without.
Without it the whole `fast-failover-crash` missed both limits twice, with 686 and 282 ms, and 630 and 298.

On nine other small cases that moved the geometric mean of p99 from 348 to 350 ms. Counting a chunk that went up as missing from its parent, so that the slot moves sooner, made no clear difference.

## What a liar gains

A child that has a chunk first can make a node send it to one parent, which is then not blamed for withholding it. That is at most one more copy of the stream, and stops while a quarter of a second is queued at the uplink.
[The lab's `push-up`](lying-to-the-relay.md) does this, and made no block clearly later.
