# Each rule of the relay and its transport, switched off

**Decision.** Eight of 213 rules were deleted. Only 61 showed a clear gain, but the rest stay: 43 that changed nothing one at a time made lag in random worlds a tenth worse together.
So [the design](../docs/relay.md) fits on a page, but the code does not, and **the aim of a few dozen constants is missed by far**. All figures are simulated.

| At `2c5a6ce` | Lines | Without comments and blanks | Constants |
|---|---:|---:|---:|
| `internal/relay` | 3,665 | 2,792 | 116 |
| `internal/net/datagram` | 3,572 | 2,759 | 112 |
| `internal/net/congestion` | 947 | 667 | 60 |

That counts every named constant outside the tests and enumerations, so also about 30 sizes and flags of the datagrams' format. Earlier pages counted fewer kinds. By this count `816b1d0` had 102, 105 and 54.

## How

A scratch build put each rule behind a switch. At `816b1d0`, each of 188 rules was off for one run of each of 12 common cases (7 for history's), and for five runs of each of the one to three cases that it is meant for.
Each case also ran 16 times with nothing off. Runs of a case differ only in `--take`, so they share placement, events and chain. That made 4,899 runs. None broke a promise or banned an honest node.

Cases have about 100 nodes, some 20 s of warm-up and 10 to 20 blocks; those for history have fewer nodes. The common ones are in bold.

| Case | |
|---|---|
| **`ref`**, **`stream`**, **`thin`**, **`clumps`**, **`home`**, **`crash`**, `bursty`, `cross`, `fast`, `source`, `streamthin`, `overload`, `thinjoin`, `thinall`, `herd` | The scenarios of like names, cut down. `ref` is `tip-4000`, and `source` has a publisher on 100 Mbit/s |
| **`shortq`**, `policer`, `jitter`, `lossy`, `lossythin`, `reorder` | Queues of 10 ms and of 1 ms; 15 ms of jitter; 2% loss, also on 14 Mbit/s; 5% reordering |
| `tcp`, `tcpsource`, `jam`, `narrow` | 30% without UDP; a thin publisher without it; a tenth of the uplinks fall to 120 kbit/s; a tenth of the nodes have 1 Mbit/s on each path |
| **`reorg`**, `small`, `thinup`, `site` | A reorg of 15 blocks; five nodes; uplinks of 1.5 Mbit/s; 30 nodes behind 16 Mbit/s with a chain of 1.2 |
| `catchup`, `catchshort`, `catchtcp` | One node fetches 4,000 blocks over 120 ms: with 0.3% loss, with a queue of 5 ms, or over TCP |
| **`sybil`**, `sybil70`, `betrayal`, `backlog`, `modest`, `onoff`, `large`, `backdate2` and others | 30% Sybils, as in [the attacks](../scenarios/attacks). `betrayal` is in a reorg, and `backdate2` is `backdate-little` |
| **`w9`**, **`w14`**, **`w5199`** and others | Random worlds, scaled to 100 nodes |

With nothing off, p99 has a standard deviation of 1 to 5% in most cases, and 16 to 23% in `w9`, `w5091` and `w5199`. Copies have one of under 1% in most. In `jam` and `narrow` most runs leave a node behind, so only a collapse shows there.
The tables name a change only if it is four standard errors from that noise, and at least 5% (for copies 2%). Each of the 16 unchanged sets of common cases was also judged against the other 15, and 2 showed such a change by chance.

## Rules that are worthless alone are not worthless together

We took 43 rules that had shown no gain and that no test held, in four groups, and ran them at `dc09353`: on about 60 small cases, on 15 cases of 200 to 700 nodes, and on 40 light worlds from seed 9000 at their full size.
Cells are the mean change in p50 and in p99, in percent, with its standard error. A case counts for at most a factor of 1.5, so that one collapse does not decide it.

| Off together | Small cases | 200 to 700 nodes | 40 worlds |
|---|---|---|---|
| 13 rules of measuring and routes | +0.3 ± 0.4, +1.0 ± 1.3 | +0.5 ± 1.8, +3.8 ± 3.1 | **+1.9 ± 0.6**, +3.0 ± 1.7 |
| 10 of offers, grants and the order of sending | **+5.1 ± 1.1**, +2.2 ± 1.2 | +4.3 ± 3.4, +0.8 ± 1.4 | **+4.5 ± 1.3, +3.8 ± 1.3** |
| 10 of repair and cancelling | +0.2 ± 0.4, +0.1 ± 1.0 | +1.4 ± 1.3, +3.5 ± 2.1 | 0.0 ± 0.4, +2.3 ± 1.7 |
| 10 of the transport | −0.7 ± 0.6, −0.8 ± 1.0 | −2.2 ± 2.0, −3.4 ± 2.9 | −0.4 ± 0.5, +0.2 ± 1.3 |
| All 43 | **+4.5 ± 1.1, +5.5 ± 1.5** | +6.0 ± 2.8, +1.7 ± 3.1 | **+8.9 ± 2.0, +10.1 ± 2.6** |

The rules probably stand in for each other. Three of the second group, for example, each send a child a fresh offer. Which of the first two groups could go has not been found out.

From the last two groups we took eleven, and ran them off together on 12 cases at `a9bec42`, with no change beyond the noise. Eight were then deleted. The others of those groups stay:

- Without the whole group of repair, copies rose by 0.4 to 1%. So its two rules on cancelling stay, and the limit on the first round of pulls.
- Without the rule on parity for thin links, and those with it, `lossythin` had a p99 of 1,150 to 1,250 ms in four runs, against 1,080 to 1,170 in six.
- Without several polls in a round `jam` seemed to do better, but a test holds them, and [they answer bursts of loss](datagram.md#wrong-guesses).
- With the rule for pulling from few peers deleted as well, a test of eight honest nodes failed. Its case misses its limit on 3 of 44 seeds so, and on 4 with nothing deleted. That is a fault of its own, and is [open](open.md#the-download).
- Three are for jitter and for networks of thin uplinks, where [an earlier page](datagram.md#wrong-guesses) found wrong estimates. Without either of two more, a test of the estimates failed. One only saves reports, and was not tried further.

## The rules

Lags are in ms and recovery in s, as geometric means. † marks a single run. "Noise" names the rule's own cases.

| Verdict | Rules | |
|---|---:|---|
| Pays | 61 | Something got worse in several runs, or in one by eight standard errors. "Test" is added if a test fails too |
| Test | 63 | No case got clearly worse, but a test fails without it. Many are defences. Some tests of the transport's estimates have so little margin that they may fail by chance |
| Group | 23 | It is in one of the two groups that made things worse together |
| Bound | 10 | It limits a wait, a cost or what a liar can win, and no case reached the limit clearly |
| Unproven | 48 | At most a single run here speaks for it. These are the next to try, in groups |
| Deleted | 8 | |

### Headers

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| A thin publisher announces to few peers | `headers.go` | `w12` p99 106 → 157; `w12` p50 90 → 130 | Pays |
| Only six peers announce each header | `headers.go` | `w9` copies 2.49 → 3.38; `w14` copies 1.95 → 2.26† | Pays, test |
| An offered weight shows which header a peer has | `headers.go` | Noise (`overload`, `betrayal`) | Unproven |
| Two of the six are from slots that only chance can win | `mesh.go` | Noise (`sybil`, `onoff`) | Bound |
| Early parents that announce already are kept | `mesh.go` | Noise (`w9`, `fast`) | Group |
| Header suppliers are the earliest parents | `mesh.go` | `w14` p50 125 → 164† | Pays |

### Measuring and judging parents

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| A mean forgets a backlog quickly | `measure.go` | Noise (`reorg`, `backlog`) | Unproven |
| Early samples count double | `measure.go` | Noise (`w23`, `crash`) | Unproven |
| A new route is measured sooner | `measure.go` | Noise (`w23`, `crash`) | Test |
| A missing chunk has a least weight | `measure.go` | Noise (`bursty`, `large`) | Group |
| A cancelled chunk counts as a little late, not as missing | `measure.go` | Noise (`reorg`, `cross`) | Group |
| No forecast is before the earliest measured route | `measure.go` | `backdate` p99 347 → 2,000; `backdate` copies 1.22 → 1.95 | Pays, test |
| No forecast is long after the whole segment | `measure.go` | `w9` copies 2.49 → 2.78† | Bound |
| A correction cancels at most the guess at a queue | `measure.go` | Noise (`delay`, `backdate2`) | Group |
| A later stripe escapes the shared queue | `measure.go` | Noise (`w5000`, `w5091`) | **Deleted** [later](late-nodes.md) |
| A parent's later offer is believed before it is measured | `measure.go` | `stall` p99 370 → 527; `w14` p99 276 → 298†; but `stall` copies 1.26 → 1.23 | Pays, test |
| A delay that most chunks met postpones repair | `measure.go` | `bursty` copies 1.42 → 1.51; `crash` p99 455 → 542† | Pays |
| A segment is due no later than the mean whole segment | `measure.go` | Noise (`crash`, `cross`) | Group |
| Chunks of a complete segment are cancelled in a backlog | `measure.go` | Noise (`reorg`, `betrayal`) | Unproven |
| They are cancelled at parents that are still sending | `measure.go` | Noise (`reorg`, `cross`) | Unproven |
| They are cancelled once the segment has been judged | `measure.go` | Noise (`reorg`, `drip`) | Unproven |
| A quicker stranger gets no parent blamed | `measure.go` | Noise (`sybil`) | Test |
| Lateness is forgiven as segments come sooner | `measure.go` | Noise (`betrayal`, `backlog`) | Test |
| Withholding costs stripes | `measure.go` | Noise (`sybil`, `onoff`) | Test |
| Withholding lowers a peer's score | `measure.go` | Noise (`sybil`, `onoff`) | Test |
| Silent parents are judged in a backlog | `relay.go` | `betrayal` recovery 5.6 → 16.1; `betrayal` p99 4,053 → 10,461 | Pays, test |
| A parent that was lately useful has longer | `measure.go` | `betrayal` recovery 5.6 → 6.5 | Pays |
| Only so much shared lateness is excused | `measure.go` | Noise (`delay`, `drip`) | Test |
| A parent that has improved is forgiven slowly | `measure.go` | Noise (`delay`, `backdate2`) | Group |
| An idle parent is forgiven in time | `mesh.go` | Noise (`crash`, `cross`) | Test |
| A failed route is replanned at the next tick | `mesh.go` | Noise (`onoff`, `crash`) | Group |
| Taking a stripe back counts as lateness | `mesh.go` | `revoke` p99 514 → 592 | Pays, test |
| A new parent fills the gap that a move leaves | `mesh.go` | `betrayal` p99 4,053 → 13,498; `betrayal` recovery 5.6 → 17.6; but `reorg` copies 1.33 → 1.29 | Pays |
| A pull has a share of the downlink | `mesh.go` | Noise (`crash`, `onoff`) | Unproven |

### Offers

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| A root offers what it is dealt | `offers.go` | `w5199` copies 1.52 → 1.79† | Test |
| Only proven parents' stripes are offered early | `offers.go` | Noise (`sybil`, `token`) | Unproven |
| Offers go out between heartbeats | `offers.go` | `reorg` p50 252 → 584†; `crash` p50 256 → 284 | Pays, test |
| A child hears at once that its stripe is later | `offers.go` | Noise (`crash`, `cross`) | Group |
| A change of queue is a reason for an offer | `offers.go` | Only better: `w2` copies 2.33 → 2.22 | Group |
| The change that is worth an offer grows with the spread | `offers.go` | `w2` copies 2.33 → 2.45; `w14` copies 1.95 → 2.01† | Pays |
| A peer that has used up its spare gets a new offer | `offers.go` | Noise (`crash`, `w2`) | Group |

### Choosing routes

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| The least of four samples gives a parent's clock | `parent.go` | Noise (`cross`, `w2`) | Group |
| In a backlog each useful chunk widens a parent's window | `parent.go` | `betrayal` recovery 5.6 → 9.0; `betrayal` p99 4,053 → 5,400; but `betrayal` copies 1.45 → 1.37 | Pays |
| A parent that skimps is seldom given more | `parent.go` | `stall` copies 1.26 → 1.29 | Pays, test |
| Withholding also counts as lateness | `parent.go` | Noise (`onoff`, `skimp`, `large`) | Group |
| Many stripes on one TCP connection pay more | `parent.go` | Noise (`tcp`) | Group |
| Many stripes from one parent pay a penalty | `parent.go` | Noise (`crash`, `onoff`) | Bound |
| A chunk is expected to wait in its parent's queue | `limits.go` | Noise (`w2`, `w23`) | Group |
| A stalled peer is not grafted or asked | `parent.go` | Noise (`crash`) | Unproven |
| Offers that were far off bring distrust | `parent.go` | `backdate` copies 1.22 → 1.28 | Pays, test |
| A low score is a penalty | `parent.go` | `sybil` p50 233 → 247; but `sybil` copies 1.22 → 1.19 | Pays, test |
| Unproven parents get only spare stripes | `planner.go` | Only better: `sybil` p50 233 → 221 | Test |
| No claim is believed beyond the earliest route | `planner.go` | `backdate` copies 1.22 → 1.38; `backdate` p50 245 → 267 | Pays |
| No stranger's claim is believed beyond the median route | `planner.go` | `backdate` p99 347 → 385; `sybil` p50 233 → 247 | Pays |
| When any parent will do, the boldest claim does not win | `planner.go` | Noise (`betrayal`, `onoff`) | Group |
| A plan may make several moves | `planner.go` | Only better: `reorg` copies 1.33 → 1.22† | Test |
| Each further move must gain twice as much | `planner.go` | `w14` copies 1.95 → 2.04†; `reorg` copies 1.33 → 1.41† | Pays |
| The least gain grows on a thin downlink | `planner.go` | `w2` copies 2.33 → 2.40; `thin` p99 1,420 → 1,537† | Pays |
| A move must gain 8 ms | `planner.go` | Noise (`w9`) | Unproven |
| A child pays for a parent's queue | `planner.go` | `w2` p99 877 → 1,241; `shortq` p99 628 → 848† | Pays |
| A stripe from afar pays for the queue at a bottleneck | `planner.go` | `w5091` p99 442 → 813; `w5091` sequencer's copies 10.3 → 16.8 | Pays, test |
| A stripe that is only rebuilt pays the penalty for imports in full | `planner.go` | Noise (`w5000`, `w5091`) | Test |
| So does a stripe that is later than this node's | `planner.go` | `clumps` p99 312 → 426†; `clumps` p50 206 → 243† | Pays |
| Chance parts neighbours that see the same offers | `planner.go` | Noise (`backdate`, `sybil`) | Unproven |
| A stripe is not taken from its child | `planner.go` | Noise (`crash`, `w5000`) | Unproven |
| Giving up a stripe with children pays a penalty | `planner.go` | Only better: `shortq` p50 392 → 354† | Group |
| It also pays the penalty for importing again | `planner.go` | Noise (`w5000`, `w5091`) | Unproven |
| A distrusted parent that has not delivered is replaced | `planner.go` | Noise (`sybil`, `onoff`) | Group |

### The publisher

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| The number of roots fits the uplink | `publisher.go` | `source` copies 1.20 → 1.44 | Pays |
| It follows only large changes | `publisher.go` | Noise (`w9`, `w23`, `source`) | Group |
| Roots are peers of the publisher's choosing | `publisher.go` | Only better: `w9` copies 2.49 → 2.25† | Test |
| Roots move to better peers | `publisher.go` | Only better: `w23` copies 13.62 → 12.91 | Unproven |
| Near peers are better roots | `publisher.go` | `w23` p50 143 → 154 | Pays |
| A root's claim of a wide uplink is believed only so far | `publisher.go` | Noise (`roots`, `sybil`) | Bound |
| Many stripes at one root pay a penalty | `publisher.go` | Noise (`roots`, `w23`) | Bound |
| The publisher offers other stripes for after the roots | `publisher.go` | `w14` copies 1.95 → 2.02†; `w14` p99 276 → 304† | Pays |

### Spare stripes, and the size of the stream

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| More stripes where chunks straggle | `spares.go` | `w5021` p99 154 → 198; `w5021` p50 103 → 113; but `w5021` copies 2.76 → 2.21 | Pays, test |
| Spare stripes are bounded by the downlink's time | `spares.go` | `w2` copies 2.33 → 2.46 | Pays |
| The largest burst is forgotten in time | `traffic.go` | Noise (`bursty`) | Unproven |
| A backlog is not taken for a burst | `traffic.go` | `reorg` p50 252 → 353 | Pays |
| A backlog is not taken for the usual queue | `traffic.go` | `reorg` copies 1.33 → 1.38 | Pays |
| The rate is the lower of two periods | `traffic.go` | Noise (`reorg`, `betrayal`) | Group |

### Repair

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| Repair's margin includes a deviation | `repair.go` | `w5199` copies 1.52 → 1.76† | Unproven |
| The margin has a limit | `repair.go` | `w5199` copies 1.52 → 1.74† | Bound |
| Repair starts 1.5 s after notice at the latest | `repair.go` | `crash` p99 455 → 535† | Bound |
| Repair does not add to a full downlink | `repair.go` | `thin` p99 1,420 → never†; `thin` copies 1.21 → 1.34† | Pays, test |
| The first round pulls at most eight chunks | `repair.go` | Noise (`crash`, `onoff`, `betrayal`) | Test |
| In a long backlog only the oldest segment is pulled | `repair.go` | `betrayal` copies 1.45 → 1.58; `reorg` copies 1.33 → 1.41 | Pays, test |
| Segments of which nothing came have their own places | `repair.go` | Noise (`foretell`, `backlog`) | Bound |
| An attempt behind one that progresses has not stalled | `repair.go` | `reorg` recovery 4.3 → 5.0 | Pays |
| Proven parents are asked first | `repair.go` | Noise (`onoff`, `sybil`) | **Deleted** |
| Parents that owe chunks are asked last | `repair.go` | Noise (`onoff`, `crash`) | [Test](late-nodes.md#what-did-not-pay) |
| They are asked last of all if they have sent none | `repair.go` | Noise (`onoff`, `crash`) | **Deleted** |
| Peers that offer the whole segment early are asked first | `repair.go` | Noise (`onoff`, `crash`) | **Deleted** |
| Peers with a queue or lateness are asked later | `repair.go` | Noise (`onoff`, `crash`) | **Deleted** |
| With few peers each is asked for more | `repair.go` | Noise (`small`) | Unproven |
| Each later round probes twice as many peers | `repair.go` | Noise (`onoff`, `betrayal`) | Unproven |
| Stripes that parents owe are pulled last | `repair.go` | Noise (`crash`, `cross`) | Unproven |

### Serving children

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| Suppliers are served first | `uplink.go` | Only better: `crash` p99 455 → 382† | Test |
| Answering pulls earns too | `uplink.go` | Noise (`modest`, `betrayal`) | Unproven |
| A child that has failed this node comes last | `uplink.go` | `modest` p99 424 → 741; `modest` copies 1.22 → 1.27 | Pays |
| A chosen child has two early stripes | `uplink.go` | Noise (`modest`, `sybil`) | Group |
| Children with wide uplinks are served first | `uplink.go` | Noise (`w2`, `source`) | Group |
| A chosen peer begins with credit for pulls | `uplink.go` | Noise (`small`, `crash`) | Test |
| The first tiers are granted however long the queue | `uplink.go` | Noise (`sybil70`, `modest`) | Test |
| No grant makes the queue far longer than the going one | `uplink.go` | `modest` p99 424 → 784; `modest` copies 1.22 → 1.29 | Pays |
| A part of the uplink is set aside for each peer | `uplink.go` | Noise (`w2`, `w26`, `w5146`) | Test |
| Grants bound the processor's time | `uplink.go` | Noise (`modest`, `hoard`) | Bound |
| On a light chain the publisher grants more | `uplink.go` | `w2` p99 877 → 3,363; `w2` p50 66 → 117 | Pays |
| An eighth too many grants is tolerated | `uplink.go` | Noise (`cross`, `modest`) | Group |
| Asking for far too much gets nothing | `uplink.go` | `hoard` p99 289 → 477; `sybil` p99 310 → 443 | Pays, test |
| Queued chunks of a pruned stripe are recalled | `uplink.go` | `reorg` p99 3,181 → 3,679; `reorg` recovery 4.3 → 4.9 | Pays |
| One copy of every stripe leaves before a second | `uplink.go` | Noise (`source`, `w2`) | Group |
| A peer that always pulls gets a trickle | `uplink.go` | `sybil` p99 310 → 465; `sybil` p50 233 → 274 | Pays, test |
| A crowd's pulls share one budget | `uplink.go` | Noise (`sybil`, `starve`) | Test |

### The window

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| Work on an abandoned attempt stops | `window.go` | Noise (`streamthin`) | Unproven |
| A rebuilt segment is kept from then on | `window.go` | Noise (`betrayal`, `backlog`, `reorg`) | **Deleted** |
| A header that had looked too old is waited for after all | `window.go` | Never acted | **Deleted** |
| An old header is not waited for | `window.go` | Never acted | Test |

### Measuring a link (`congestion`)

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| Only chosen peers can lower an estimate | `bottleneck.go` | Noise (`sybil`) | Test |
| It takes two fifths of the voters to lower one | `bottleneck.go` | Noise (`w2`, `cross`) | Test |
| A chosen peer that sees less delay is believed alone | `bottleneck.go` | Noise (`w2`, `w26`) | Unproven |
| A round waits a little for more voters | `bottleneck.go` | Noise (`w2`, `cross`) | Test |
| No rate is proved by packets that were read in a bunch | `bottleneck.go` | Noise (`cross`) | Test |
| The limit rises and falls with the queue | `bottleneck.go` | Noise (`cross`, `shortq`) | Test |
| A limit that holds traffic back from an empty queue rises | `bottleneck.go` | `w14` p99 276 → 329† | Pays, test |
| A limit also rises once it has held for long without proof | `bottleneck.go` | Noise (`cross`, `jitter`) | Unproven |
| A probe's step grows slowly | `bottleneck.go` | Noise (`cross`, `shortq`) | Test |
| A probe is withdrawn when it meets a queue | `bottleneck.go` | Noise (`cross`, `shortq`) | Test |
| A link is measured while its queue grows | `bottleneck.go` | Only better: `crash` p99 455 → 390† | Test |
| A link is not measured across an idle moment | `bottleneck.go` | Noise (`cross`) | Test |
| It is not measured before its queue has reached 25 ms | `bottleneck.go` | Noise (`cross`, `w2`) | Unproven |
| It is not measured on under 8 ms of growth, 20 ms or 8 packets | `bottleneck.go` | `w2` p99 877 → 1,061; `w2` p50 66 → 70 | Pays |
| Losses with a queue lower the estimate and the burst | `bottleneck.go` | `thin` p99 1,420 → 3,934†; `w5199` copies 1.52 → 3.10† | Pays, test |
| So do widespread losses without one | `bottleneck.go` | Noise (`shortq`, `policer`) | Test |
| A sample of losses waits for more witnesses | `bottleneck.go` | `w9` copies 2.49 → 2.83†; `w5199` copies 1.52 → 1.74† | Test |
| Losses that are learnt of late lower the estimate | `bottleneck.go` | `w5199` copies 1.52 → 1.63 | Pays, test |
| The target delay recovers after an overflow | `bottleneck.go` | Noise (`shortq`, `cross`) | Unproven |
| A lossy path has a limit of its own | `path.go` | Noise (`narrow`) | Test |

### Datagrams

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| An access link's overflow clears a path's own limit | `recovery.go` | `thin` p99 1,420 → 5,398† | Pays, test |
| Without voters, throughput measures the downlink | `downlink.go` | Noise (`tcp`, `overload`, `thinjoin`) | Test |
| Without voters, throughput measures the uplink | `uplink.go` | `tcpsource` p99 279 → 452; `tcpsource` p50 207 → 268 | Pays |
| A downlink whose parents wait for credit is busy | `downlink.go` | Noise (`reorg`, `cross`) | Test |
| A few parents speak for the link only if most of it is theirs | `downlink.go` | Noise (`tcp`, `overload`) | Test |
| A larger share is granted at once | `downlink.go` | Noise (`crash`, `cross`) | Test |
| A changed limit is announced unasked | `downlink.go` | Noise (`cross`, `shortq`) | Test |
| A rise is announced only to parents that were held back | `downlink.go` | Only better: `sybil` p50 233 → 218† | Unproven |
| The limit is announced again as the queue drains | `downlink.go` | Noise (`cross`, `reorg`) | **Deleted** |
| A jammed uplink sends fewer polls and reports | `jam.go` | `jam` p99 250 → never | Pays, test |
| Lossy paths get a parity piece | `send.go` | `lossy` p99 324 → 367; `lossy` p50 206 → 229 | Pays, test |
| Thin links ask for parity less readily | `receive.go` | Noise (`lossy`, `lossythin`) | Unproven |
| A link's own losses correct the node's | `receive.go` | Noise (`lossy`) | **Deleted** |
| A silent peer is sent only so much | `send.go` | Noise (`crash`, `jam`) | Bound |
| Each round of polls has one more | `recovery.go` | Noise (`lossy`, `crash`) | Test |
| A small datagram shows the empty path | `recovery.go` | Noise (`cross`, `w2`) | Unproven |
| A receiver's overflow is not held against the uplink | `recovery.go` | Noise (`shortq`, `cross`) | Test |
| Nor are the losses on a dead path | `recovery.go` | Noise (`backlog`, `jam`) | Test |
| A report forgives debt beyond the new grant | `recovery.go` | `cross` p99 753 → 803; `thin` p99 1,420 → 1,578† | Pays, test |
| A chunk that was sent twice waits behind others | `recovery.go` | Noise (`shortq`) | Test |
| The lost end of a run is reported without a poll | `receive.go` | Noise (`lossy`, `shortq`) | Unproven |
| After 32 datagrams a report waits only a tick | `receive.go` | Noise (`source`, `reorg`) | Unproven |
| Reports of control messages wait to ride on others | `receive.go` | `w2` copies 2.33 → 2.53; `w2` p99 877 → 1,050 | Pays, test |
| Reports of slow senders wait longer | `receive.go` | Noise (`reorg`, `w2`) | Test |
| A gap is named for a second, not only three times | `receive.go` | Noise (`jam`, `shortq`) | Unproven |
| Bursts are longer until the uplink is measured | `uplink.go` | Only better: `w9` copies 2.49 → 2.37 | Test |
| Bundles are paced | `control.go` | Noise (`w26`, `w5146`, `jam`) | Test |
| They take at most half of the pace from pieces | `uplink.go` | Noise (`w26`, `w5146`, `jam`) | Unproven |
| A delay that a receiver takes on itself still stops a probe | `uplink.go` | Noise (`source`, `w9`) | Test |
| Without votes only a long flow probes | `uplink.go` | Noise (`tcp`, `tcpsource`) | Unproven |
| A tunnel's slow start is not held against the uplink | `send.go` | Noise (`tcp`, `tcpsource`) | Unproven |
| A short burst proves a rate | `uplink_bursts.go` | `sybil` p99 310 → 1,217†; `home` p99 330 → 622† | Pays, test |
| The proof has a wider margin once the link is measured | `uplink_bursts.go` | Noise (`source`, `jitter`) | Unproven |
| Delays that no rate explains lower the estimate | `uplink_bursts.go` | Noise (`w9`, `w26`, `tcpsource`) | Test |
| A delay that has stood for a second is left out of that | `uplink.go` | Noise (`w9`, `w26`, `tcpsource`) | Unproven |

### History

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| History gets a fifth of an uplink that the tip fills | `node.go` | Noise (`w5146`, `w5199`, `thinall`) | Test |
| Links share the uplink by whole messages | `history.go` | Noise (`herd`, `thinall`) | Test |
| A recalled answer is cut short | `history.go` | `thinjoin` recovery 29.9 → 32.4 | Pays, test |
| History yields to the tip at the receiver | `receive.go` | Noise (`herd`, `thinjoin`) | Test |
| A flow may keep six packets in a queue | `window.go` | `overload` link use 0.73 → 0.56; `thinjoin` recovery 29.9 → 34.1 | Pays |
| A tunnel may keep more in a queue | `history.go` | Noise (`catchtcp`) | Unproven |
| The target delay grows with the round trip | `window.go` | Noise (`catchup`, `herd`) | Unproven |
| An unused window decays | `window.go` | Noise (`herd`, `overload`) | Unproven |
| One cut shows before the next | `window.go` | Noise (`catchup`, `thinjoin`) | Unproven |
| After an overflow the window grows as Reno does | `window.go` | Noise (`catchup`, `catchshort`) | Test |
| That ends if chance losses show that Reno is too slow | `window.go` | `catchshort` recovery 23.6 → 28.7 | Pays |
| Losses that chance explains are no overflow | `window.go` | Noise (`catchup`, `catchshort`) | Test |
| Heavy loss is an overflow even without a queue | `window.go` | Noise (`catchshort`) | Unproven |
| Growth quickens while no queue shows | `window.go` | `catchshort` recovery 23.6 → 29.2† | Unproven |

### Rules that were added meanwhile

These ran at `57fa562`, three times on their own cases only, against six runs with nothing off. Most were made for a few large worlds, on which [their own pages](README.md) price them.
`site` sometimes collapses and sometimes does not, so it can show little.

| Rule | Where | Without it | Verdict |
|---|---|---|---|
| A stripe from afar pays for the delay at a shared link | `site.go` | Only better: `shortq` p99 899 → 670 | Test |
| That delay counts only if the whole site is late | `site.go` | Noise (`w5091`, `thin`) | Test |
| In a crowded site a rebuilt stripe is not offered on as early | `offers.go` | Noise (`w5091`, `site`) | Unproven |
| A stripe that is only rebuilt is offered 40 ms late | `offers.go` | Noise (`source`, `w5199`) | Test |
| Offers keep to a share of the link | `offers.go` | `w2` copies 2.39 → 2.46 | Pays, test |
| Fewer thin peers are asked for headers | `mesh.go` | `thinup` copies 4.53 → 4.71 | Pays, test |
| Spare stripes keep to a share of the link | `spares.go` | `thinup` copies 4.53 → 5.07 | Pays, test |
| In a backlog stripes are spread over more parents | `planner.go` | `betrayal` copies 1.38 → 1.43 | Pays, test |
| A peer without datagrams is seldom a root | `publisher.go` | Noise (`tcp`, `w5199`) | Test |
| Scarce roots are near the publisher | `publisher.go` | Noise (`source`, `w9`) | Test |
| A root gives the publisher a quarter of its downlink | `mesh.go` | Noise (`source`, `w9`) | Test |
| A publisher takes inbound peers by an eighth of its uplink | `relay.go` | `w2` p99 703 → 1,286; `w2` p50 65 → 81; but `w2` copies 2.39 → 2.33 | Pays, test |
| A gap stays open on a path that reorders | `gaps.go` | Never acted, since the simulator reorders no datagrams. [Real runs](reordering.md) price it | Test |
| An uplink that has queued is probed gently | `bottleneck.go` | Noise (`shortq`, `w5199`) | Test |
| A probe ends once it has built a queue | `bottleneck.go` | `w5199` p50 501 → 608 | Pays, test |
| A downlink's queue must reach 0.7 of its target | `bottleneck.go` | Noise (`home`, `w2`) | Test |
| One verdict takes at most half of a downlink's estimate | `bottleneck.go` | `w2` p99 703 → 878 | Pays, test |
| A measured estimate is not disproved by bursts | `uplink_bursts.go` | Noise (`home`, `w5199`) | Unproven |
| A node with only TCP doubts its uplink | `node.go` | Noise (`thinup`, `tcp`) | Test |
| A slow tunnel gets one run at a time | `send.go` | Noise (`site`, `tcp`) | Test |
| Only the tip is polled for in a hurry | `recovery.go` | `jam` copies 1.41 → 1.45 | Pays, test |
| A report without news shows no jam | `recovery.go` | Noise (`jam`, `site`) | Unproven |
| History's delays say nothing of the uplink | `uplink.go` | Noise (`overload`, `thinall`) | Unproven |
| Losses are summed across reviews | `window.go` | Noise (`site`, `catchshort`) | Test |
| The least window is smaller on a short path | `window.go` | Noise (`site`, `overload`) | Test |

Two cases with nothing off had meanwhile become worse. In `shortq` p99 went from 628 to 899 ms, mostly by the first rule above. In `overload` the use of the slow links fell from 0.73 to 0.42, at `8a7a438`, which changed the fetcher.

## What this cannot show

- **Scale.** Among 100 nodes a node knows a third of the network, and trees are two or three hops deep. Rules against herding, loops and crowded listeners have little to do there. Nothing was run on over 700 nodes.
- **Long runs.** A case lasts about a minute, so what fades or is forgiven in 30 s or more hardly acts.
- **Rare collapses.** Five runs do not find what happens in one of twenty. And a world that is cut down to 100 nodes often loses what made it hard, such as a full bottleneck.
- **Small gains.** A rule that is worth 3% of p99 passes for noise.
- **Real machines.** The simulator has no drifting clocks or stalled readers. Some rules of the transport exist only for those.
- **Adversaries that adapt to the missing rule.** The lab's attackers were written against the relay as it is.
- **The code as it is now.** The first 188 rules were priced before the last 25 were added, and before a fix that lets the disproof of an uplink's rate act during a warm-up.

Formats, bounds on memory, the finding of a path's size and the fall back to the tunnel were not counted as optional. The marked defences that are not in these tables are switched off by [`lab/defences`](defences.md), against their tests.

## Wrong guesses

- **That a rule which changes nothing can be deleted.** One at a time, 43 could. Together they cost a tenth.
- **That serving suppliers first is what stops leeches.** Without it `modest` and `hoard` were no worse. What counts is that a child which has failed the node comes last, and the bound on the queue.
- **That the penalty for revoking had no use.** It shows none in peace, but `revoke` is 15% slower without it.
