# Whose queue is it?

**Decision.** A delay or a loss counts against a node's own link only if no other datagram has overtaken it. History regrows as CUBIC does. Reports and hurried polls have a budget that fits the uplink.

Figures are simulated unless marked, with the relay that still had its modes. Several numbers in a cell are seeds 1, 2 and so on. The scenarios are in `scenarios/stalls`, and were used for tuning.

## Somebody else's full link

A node took a queue for its own if enough peers saw it. But most parents, or all of a publisher's roots, can be behind one full link. In `surge-beside-shared-links` a tenth of the wide hosts then took their downlink for a hundredth
of what it was, and stopped pulling. In `roots-on-choked-paths` the publisher took 800 Mbit/s for 16.

No quorum can tell the two cases apart, but order can, since an access link is first in, first out. A peer whose datagram was overtaken abstains for half a second (`congestion.Order`).
On the way in, any datagram from a dialled peer is a witness. On the way out there may be none, so a poll to an idle peer follows each 32 KB, at most every 20 ms. Only its round trip is believed.
This replaced three rules that each covered one case: `passing`, the uplink's `floor`, and `sharedUplink.explains`.

| p99 of the worse group outside, ms | `surge` (limit 600) | `roots` (limit 450) |
|---|---|---|
| Before | 1,641; 3,306 | 3,053; 2,430 |
| Witnesses on the downlink alone (first version) | 214; 220 | 3,869 |
| On the uplink too, judged as runs left its log | 199; 225 | 820 |
| **On the uplink too, judged as each report comes** | 260; 235; 269 | 170 |

On 150 nodes of the reference network an intermediate build gave 334 ms and 1.20 copies, against 335 and 1.20. In `07-thin-publisher` p99 fell from 6.2 and 6.0 s to 4.0 and 3.6, with the budget for reports.
The first version, with the stricter `Path` below, gave 1,191 ms for the first 3 s of the peak of `fast-day`, and 535 for the next 7. Both miss their limits.

### What a liar gains

A dialled peer cannot hide the uplink's queue by more than it has inflated its own round trip. It can hide the downlink's with false timestamps, and it need no longer be a parent for that.
Abstaining parents do not raise the limit, so the estimate stays where it was, and only `Path` then bounds the losses, at 35%. No adversary of the lab does this.

### What failed

The first three, and the threshold for losses below, are in the commit "Try a stricter path limit, draining the uplink, and losses judged by the peak queue".

- **Cutting each path to its delivered rate at 10% loss.** `surge` went from 207 to 464 ms, and `roots` from 185 to 169.
- **Pausing chunks until a standing queue at the uplink has drained.** It drains in a unit test, but `07-thin-publisher` gave 3.8 and 4.2 s against 4.0 and 3.6, and `thin/uplinks-40` gained nothing.
- **Lowering the estimate at each such pause.** That is included in those figures. Without it they were 3.8 and 3.7.
- **Deleting the ceiling on bursts**, and letting the tip's delays lower the estimate to the drained rate. An uplink that stepped to 0.5 Mbit/s was still taken for 8, and a stalled sender blamed its link.
- **Giving an overtaken peer the witness's delay**, in place of no vote. That is stale as soon as a burst begins, and thin uplinks got slower.
- **Letting tunnels be overtaken.** A stream's own window delays it, so a full downlink without UDP looked clear. `11-pull-storm-over-tcp` went from 1.4 s to over 4.
- **Believing any dialled peer.** One that joins during a backlog takes the standing queue for part of its path, and seems to overtake everyone. In `thin/cold-backlog` 31 of 49 nodes fell behind.
  A witness must now have had a datagram arrive at an idle downlink. That scenario passes again, but is slower than before: p99 is 3.0 s. On two seeds some nodes were 11 and 28 s behind just after the warm-up, in a shortened run.
  Our guess is that the wrong verdict used to keep pulls off the parents' full uplinks.

## History on a long path

After an overflow the window regrew by half a packet a round trip, and under jitter a chance loss passes for an overflow. Seconds to the tip in `catch-up-over-a-long-narrow-path`, whose limit is 50:

| | |
|---|---|
| Before | never, on four seeds |
| **CUBIC's curve** alone | 33; 32; 45; 32 |
| A loss is an overflow only above half the longest recent queue, alone | never; 65; 63; 91 |
| **A sole sender keeps four senders' queue**, alone | never; never; 39; never |
| Both that were kept, 12 seeds | 29 to 47, and once 66 |

All three together gave 29 to 32. But with the threshold, downloads over 1 Mbit/s failed four tests of `fetch`, so it was dropped.

Beside Reno on 20 Mbit/s, one sender gets 5.5 Mbit/s in place of 3.0 with 50 ms of queue, and 4.3 in place of 2.0 with 100 ms. It takes the longer queue only once a witness has shown that it is not at its own uplink.
Without that condition a block left a busy uplink in 508 ms in place of 438.

With 24 Sybils that leech, drip and change identity, added at either end of that path, the node took 38, 49 and 87 s, and once had not arrived after 100. Before, it never did in those four runs. **That case is not cured.**

## Reports

A node spaces the reports to each peer so that all take a tenth of its uplink, and says so in each, or the peer would poll for them. With 18 parents and 300 kbit/s they took 34% of the link before.
Polls that are repeated in a hurry get a hundredth. By itself that took p99 in `thin/squeezed` from 5.0 s to 3.7, and in `thin/uplinks-40` from 4.2 to 3.9.

It cured neither `05-squeezed-uplink` nor `12-tiny-blocks`. In the second, handshakes, probes of the MTU, streams and their acknowledgements alone offer about 600 kbit/s to a link of 500. Nothing paces those.
Every connection there begins inside the queue, so no report shows it. Not built: measuring the uplink by a train of packets before the first dials, a small first probe, and fewer outbound slots on a thin link.

## On real sockets

`lab/bottleneck`, one run each, side by side on a busy machine. It has one link, so it shows that nothing broke, and does not try the overtaking. Mbit/s:

| | Before | After |
|---|---|---|
| A downlink of 50, then 8, then 50, is taken for | 49.5, 8.7, 49.9 | 50.5, 8.1, 50.8 |
| An uplink of 50, then 8, then 100, after 10 s each | 49.3, 8.0, **26.8** | 50.3, 8.0, **36.4** |
| History alone on 12, at 190 ms | 11.1 | 11.3 |
| History, and Reno beside it, on 20 with 10 ms of queue | 10.1, 7.1 | 13.1, **5.0** |
| The same with 100 ms, from a sender with no other peer | 2.4, 17.0 | 1.5, 17.7 |

So an uplink that has widened is found slowly, and behind a short queue history now takes more than Reno does.
