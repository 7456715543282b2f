# The relay under attack

*This is about the first relay. [relay-stream.md](relay-stream.md) says what replaced it.*

**Decision.** Claims decide only whom to try. Standing, earned by delivering chunks, decides who is counted on and
who is served first.

## The problem

Silent withholders never troubled the relay ([relay-design.md](relay-design.md)). Sybils that also claim every block,
offer every stripe at once, report late receipts, pull everything and reconnect brought it down. Simulated, 600 nodes
with 30% Sybils on gigabit links, seed 1, at 62e7d54: p50 5.4 s, p99 9.8 s. The rival designs collapsed as well, on every
seed (p99 5.6 to 17.7 s at b456ad4). A table for each block, of how many different chunks had reached any honest node and when, found the causes
one behind another.

| Cause | Remedy | Then, simulated, seed 1 |
|---|---|---|
| Late receipts took the source's estimate to 2 Mbit/s, and honest peers, being late, sent none | High floors only; receipts after 1.2 s even if the block is not complete | p99 about 1 s, but 70 moves a node and block |
| Each new identity won subscriptions with its offer, and lost them a block later | Stripes are earned by delivering; a stranger gets one extra stripe, on which nothing depends | 45 moves |
| Honest parents whose own parents failed were struck, and struck back | Silence counts a third of a broken word; nobody is struck for a congested block | 12 moves, p99 650 ms (400 nodes) |
| Leeches kept every uplink full: 620 chunks a node and block | Three classes of upload; shares of pulls; strangers share a third of the grants | 260 chunks |

Sleepers that earn standing and then all turn (400 nodes, the block of the betrayal at p99):

| Cause | Remedy | Then |
|---|---|---|
| Pulls waited for 60 proven liars, one after another | After four broken words, count only on those who have delivered in this block | 7.0 s |
| Fewer than 64 different chunks ever left the source for honest nodes. Its `Have` overtook its header and was dropped, so nobody knew to pull from it. The Sybils' did not | Keep an early `Have` | 6.5 s, but the blocks after it complete |
| The Sybils pulled first and used up each node's favours | What a peer does in this block overrules its record; at most 12 pulls wait | 2.5 s |

The source cannot tell who relays, since anything that its peers tell it can be faked by those who do not. So when the
peers that it chose starve, it uploads up to four times as much, to everyone. Sybils can trigger that, and gain
only an upload that its link can carry. The first sign of starving was late pulls, which [proved blind](relay-publisher.md#when-the-first-hop-swallows).

## Wrong guesses

- That "outbound" means "honest enough to serve first". Half of them are Sybils.
- That a failed delivery is the parent's fault. In a bad block it is mostly not, and punishing it turns one bad block
  into twenty.
- The lost `Have` was there from the first day, and no scenario without an attack showed it.

## Delivering too late

Once withholding was beaten we tried Sybils that leech and *do* deliver, a little or late, and so stay familiar. They were the strongest attack yet.
Simulated, `drip-leech` and `delay-leech`, seed 4, p50 / p99 ms and copies. The first row has 700 nodes and the rest 500.

| | Drip | Delay of 300 ms |
|---|---|---|
| As it was | 550 / 1,084, 3.1 | 540 / 678, 2.8 |
| Tardy chunks earn no standing | 405 / 766, 2.1 | 492 / 692, 2.2 |
| and lateness that all parents share is excused only as far as the downlink explains it | 372 / 719, 1.9 | 503 / 670, 2.2 |
| and a stricter deadline, and habitual pulling uses up a peer's share | 369 / 601, 1.7 | 474 / 632, 1.9 |
| and grants for 200 ms of the uplink, not 400 | 350 / 598, 1.6 | 456 / 666, 1.8 |
| and favours for 250 ms, not 500 | 359 / 527, 1.6 | 457 / 658, 1.8 |

All were kept but the smaller grants, which gained nothing and hurt a network with 85% of nodes behind NAT (p99 2.1 s against 1.4).

The delayers had hidden behind the excuse meant for a node's own downlink: a parent was judged against its fellows, and when most
parents are equally late, none stands out. A chunk can only have queued behind others that did come, so those are now counted.

With chunks in datagrams an honest chunk no longer waits for a window, and the downlink's rate is [better known](relay-downlink.md), so the tolerance could shrink. Delay of 300 ms, 300 nodes, p99 on two seeds:

| As it was | The better rate | A deadline of 50 ms, not 100 | Both, and half the doubt | **The same, but a burst is believed only so far** |
|---|---|---|---|---|
| 569, 563 | 588, 521 | 487, 494 | 388, 391 | 447, 419 |

The last is for busy machines, which hand over packets in bursts and would blame their parents for their own link. The fourth moved eight honest networks (jitter, TCP, thin links, NAT, four nodes a core) by at most 13 ms.

What is left cannot be told from service. Sybils that deliver within the tolerance (130 ms late) stay parents, and p99 is 456 to 460 ms (it was 506). While they are familiar they also
get their share of everyone's uplink, which is then busy for a third to half of the time.
