# One search for an honest peer

**Decision.** One loop gives turns, by the clock, to three sources of addresses: the bootstraps, former suppliers and the book. One set of rules decides who stays.
Need makes the turns come sooner, and nothing stops them. The lull of dials and the slots for a launch are gone.

All figures are simulated. "Before" is `59c51928`, and "after" is that with these changes alone.

## The problem

Five timers looked for an honest peer: visits to bootstraps when in need, joins of them without a proof, a patrol of them when content, feelers, and redials of former suppliers.
Each had been added for one attack, with a trigger and a back-off of its own. The gaps between them were the bugs. A stale node left its bootstraps alone for 30 to 50 s,
and meanwhile liars could slow its feelers ([B998](bugs/B998-feigned-crowding.md)).

## The design

Each source has a mean gap, which is a function of the node's need and of how long that has lasted (`peerset/search.go`).

| Source | With no need | In need |
|---|---|---|
| Bootstraps, in turn | 10 minutes; 1 with an old head; 20 s at the publisher | a round takes as long as the need has lasted, and at least 30 s if every node may have the same need |
| The last four suppliers, in turn | 10 minutes | each every 5 s while nobody delivers, and less often as the feelers slow |
| The book, by lot | 45 s | a 48th of the time in need, and at least 125 ms |

The wait for a turn is drawn in secret, and counted in gaps and not in seconds. So no change of need resets it, and when the chain halts the nodes stay out of step without a pause to spread them.
Liars that make a node look content gain the routine gap. Those that fill the book, or every trial, take no turn from the bootstraps.

## A feigned queue

Only its peers tell a node of a queue at its uplink. That now slows its dials below one a second only while one of them delivers.

In `attacks/feigned-crowding`, the honest peer is down for 10 s. On seeds 11 to 18 the longest time without a block was 34 to 58 s before, with a median of 48. It was 15 to 33 s in an early build of this change, with a median of 28.

## Reservations

A full listener names a time, and keeps a slot for 4 s. Liars that held the rest of its queue knew that time, and could all name it too ([B310](bugs/B310-appointments-with-a-stranger.md)).
Earlier fixes were all at the dialler, which cannot tell one listener from another. Now the listener keeps a fifth of a long queue free, and draws the time from those places. A wait is up to a quarter longer for that.

Among 1,024 scripted liars that came first, the honest listener had a trial of 3 s after 7, 50, 50, 50 and 88 tries when they knew its time. When they could only draw from the same places, it took one or two. That is five seeds each, and the liars were not searched for their best plan.

**The dialler's list was meant to go too, and has stayed**, with its seniority and its lots. Listeners of `d759740e` need both. These were thought through, and not built:

- *Lots alone* take as long on average, but give no bound.
- *Never overbooking* passes the bug's test, and fails whenever the liars book first.
- *A listener that honours latecomers* lets liars save up their places, and spend them all as the node arrives.

## The lull

One dial at a time, now and then, was for a downlink so thin that the replies to dials queue until all have timed out. A trace showed the plain cause:
a starved node retried an address 4 s after it *began* the last dial, which takes 5 s to fail. That wait now grows to 30 s.

| Runs that break no promise | 24 kbit/s, 5 other nodes | 32 kbit/s, 17 |
|---|---:|---:|
| Before | 26 of 36 | 4 of 10 |
| The new search, with a lull | 30 of 36 | 1 of 10 |
| with neither | 5 of 16 | |
| **with the growing wait** | 29 of 36 | 1 of 10 |
| with a wait that grows with the book too, at three rates | 27, 26, 31 of 36 | 4, 3, 1 of 10 |

All but the third are the same within chance, so we took the simplest. The one seed of `steady.TestANodeOnASlowDownlinkFindsPeersInSpiteOfItsOwnDials` passes with it, and failed with three of the others.
The price is that after three minutes without a block, a peer that comes back may be noticed in 30 s and not in 4.

## The launch

A bootstrap with many visitors kept four inbound slots for its first 30 s ([B200](bugs/B200-thin-bootstraps.md)). This is world 9186, on three takes.

| | Nodes slow to start, of 262 | The last is at the tip after, s |
|---|---|---|
| Before | 33, 13, 41 | 62, 58, never |
| The new search | 9, 7, 5 | 39, 40, 54 |
| and without those slots | 12, 7, 5 | 46, 40, 54 |
| **and with visits a second apart**, as below | 10, 9, 12 | 56, 49, never |

So they were deleted. Why the new search starts sooner was not traced. "Never" is what the report gives for one start. In the last run it also has every node live, and at the tip, at some time.

**What is left is a shortage of listeners.** Each of the twelve in the last run was turned away by a full one, 2 to 20 times, and had its first header after 26 to 41 s.
The 47 listeners have uplinks for about 1,300 inbound peers, and the 262 nodes want 7,300. Those that start first take more than their five.
Not tried: a full listener that prefers a dialler with no peer at all, which any liar could claim to be.

## Everything else

We ran 90 scenarios before and after on seed 4101, which had not been looked at: all of `attacks` and `thin`, the four with Sybils, and `one-honest-peer`. Large ones were cut to 100 nodes, or 300 for a restart among Sybils.
Seven missed a limit or a promise before, and six of those after, and no other. `drained-friend` ran out of real time before, and is not counted. p99 in `sybil-30` was 335 ms and 346.

One got slower. The last victim of `sybil-restart` took 12.7, 16.5 and 12.5 s on three seeds, where it had taken 10.5, 10.9 and 11.2, since visits to bootstraps were 2 s apart.
Only a node with no peer now waits so long, which gives 10.7, 14.4 and 11.2. The 17 scenarios that depend most on the search then all met their limits on seed 4102.

`thin/crowded-site` is where the dials of starved nodes could do harm. Its p99 was 20, 10 and 25 s before, and 40, 6 and 4 after.

The package is hardly shorter. Most of its rules each hold off an attack that has a test, and those were moved and not deleted.
