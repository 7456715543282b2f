# Tails on light chains

**Decision.** A node takes more spare stripes where chunks straggle and blocks are small. A parent keeps pushing to a child that has fallen silent.

All figures are simulated, one run each. Worlds were shrunk to 120 nodes unless it says otherwise, and their seeds were used for tuning.

## The problem

In 36 worlds bandwidth was no problem, and yet p99 was 2 to 80 times par. For each late pair of node and block we printed when each chunk had come, when the node had pulled, and the true rates of its link.
There were two large classes.

## The last few chunks

In most late pairs 29 to 31 chunks were on time, and the rest waited for a timeout and a pull. A stripe passes about three links, so at 2% loss two of 35 are missing on average, and they go missing in groups:
a parent has several stripes, and a loss near a root takes a stripe from everyone. Three spare stripes suit the reference network's 0.1%.

The figure is the geometric mean, over twelve worlds, of p99 over the limit of 1.15 times par and 75 ms.

| Stripes | Figure | |
|---|---|---|
| 35 | 1.21 | |
| Always 40 | 1.04 | |
| Always 48 | 0.98 | Over 1.8 copies where there had been 1.5, which `small` and worlds with large blocks do not allow |
| 33, and 3 for each straggler in the mean segment | 1.04 | The worst segments come without warning |
| **32, and 8 for each straggler**, up to 48 | **0.99** | `small` has 0.2 to 0.4 stragglers, and its copies did not change |

The median fell too, since the 32nd of 48 chunks is earlier than the 32nd of 35. A spare chunk does not delay its own segment on the downlink, because any 32 will do.
It delays the next one, and it costs bytes. So spares may add 30 ms to the downlink's longest queue, and bring the mean block up to 120 KiB.

## A node without an uplink

Where a link's rate steps down and cross traffic comes on top, a node is left 50 to 90 kbit/s up for some seconds, behind a queue of 3 s. It needs no uplink to be pushed chunks, but it lost them in three ways.

| The wrong assumption | Now |
|---|---|
| That a child which does not report is dead | It is pushed its stripes until the transport's bound on unreported bytes stops that |
| That when datagrams go unanswered, the stream will do better. A stream needs acknowledgements, and the way back to datagrams takes padded probes | The link falls back only if a poll through the tunnel is answered first |
| That reports are too small to matter. Late reports drew polls, and each poll drew a report | While all peers report a delay of 400 ms or more, a node leaves that delay between its reports to a peer, and polls more seldom |

With the spare stripes, world 9194 went from 1,567 to 125 ms, 9094 from 2,734 to 261, and 9082 to 463.

## A stall of the sender

On real machines two blocks were once 250 ms late everywhere, just after the publisher's node had been slow. Pausing the publisher for 100 to 300 ms in the simulator did not change its estimate of its uplink,
because a simulated turn takes no time. A real one does, and all the datagrams of a turn had carried the time at which it began. So a process that was short of processor time in the middle of a burst showed every peer a growing delay.
In a unit test, 2 ms for each chunk took the estimate from over a gigabit to 30 Mbit/s. Each run of pieces now reads the clock. That this was the cause on the real machines is likely, but not proved.
