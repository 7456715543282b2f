# When to follow, and what the fetcher's rules are worth

**Decision.** Package `follow` decides when a node leaves the relay, and `fetch` only downloads. `choke.go`, `drift.go`, `breadth.go` and the hold-off are deleted, but the first two paid, and smaller rules took their place.
**The code is no shorter for it:** the two packages have 4,400 lines, where `fetch` had 4,300.

Figures are simulated unless marked. Several numbers in a cell are seeds 1, 2 and so on, and those were used for tuning.

## A restart

Real neighbours in a line that restarted together were live 2.1 s after reaching the tip at the median, and 5.1 s at worst, over 36 restarts with a block every 500 ms. The limit is 2 s.

The guess was that a refusal is undone only by the next poll. It was wrong: the block was never asked for.

1. **The relay said for 2 s that it would deliver it.** A node with two peers takes at most 18 stripes from a stranger, and can borrow only 16 more chunks. A parent that has fetched a block has no chunks of it.
   In its first 10 s a node now fetches a cheap block of which nothing has come for 150 ms.
2. **Parents were judged only on blocks that were completed or abandoned.** With the first fix alone their windows never grew, and the node was 2 s late once the 10 s were over.
3. **A peer at the tip does not say that it has filled a hole in its status.** With 100 ms blocks, two restarts in twenty still took 5 s. Such a hole is now taken to be filled.

[Another page](checking-every-promise.md#earlier-times-from-a-restart-to-live) has the real times. `sybil-restart --nodes 250`, where nine nodes in ten are hostile, takes 12.5 and 9.2 s against its 30.

## One honest peer on a narrow path

Among 24 Sybils the node got 350 KB/s of a path that carries 1,400. It kept following, and each block's chunks overflowed the path's queue, which cut the window for history. `drift.go` would have left, but took any peer that had dripped a chunk for a second supplier.
Before that, the node spent 7 s asking near strangers for headers.

Now a node tries fetching alone if one peer sends 70% of what it needs, and the blocks that are over 5 s old would take over 10 s. After a timeout, strangers that dialled the node are asked last.

| Seconds to the tip | Before | After |
|---|---|---|
| No Sybils | 27 | 30; 28 |
| `narrow-path-sybils-at-the-node` | 54; over 100; 67 | 30; 29; 34; 33; 30 |
| `narrow-path-sybils-at-the-peer` | not run | 35; 27; 27; 36; 31 |

The trial must beat the chain's rate, or what the node saved while it followed. On a path that is slower than the chain, the head then reaches 27 to 31 of a possible 32 in twelve takes.

**What failed:** the same trial with any number of suppliers. In `thin/leeches` the whole network left, and 39 of 40 nodes never came back, on three seeds. Excusing networks that claim thin uplinks did not help, since leeches claim wide ones.
Even one supplier is not enough to go by in a cold start, so a node with several peers also waits until it knows the chain's rate, and that the supplier's uplink is not thin.
`thin/leeches` still fails on three of the seeds 1 to 6, and on two of them with no trials at all.

## A link that is thinner than its estimate

Without `choke.go`, five of the six cases of `thin/slow-downlink` fail: over TCP the transport never learns that a link has 24 kbit/s. But the rule also misfired. In `stalls/04-no-udp` it kept a node on 51 Mbit/s out for good, 6 s behind, for one slow old block (p99 6.5 s on two seeds of three, now 1.1 to 1.2).
So it now needs 20 s in which *no* block is saved. It only lowers the estimate of the link, and the forecast decides as it does for any thin link.

A node also leaves after 5 s without a block if its link is full, but only where chunks cost over twice the block. Without that condition, `thin/bursts` collapsed on two seeds of three.

## B240

A link is *tight* if the node only fetches, and has under three times the chain's rate. Cells are the seeds, of 301 to 328, on which the scenario of [B240](bugs/B240-drippers-on-a-thin-link.md) missed its limit.

| On a tight link | Missed |
|---|---|
| No peer is drawn at random, and of the copies of a block that are arriving only the best two are kept | 7 |
| No peer is drawn at random, tried or added for width | 7 |
| **Both** | 0, and 2 of the fresh seeds 401 to 428 |

Keeping one copy gained nothing. A jammed uplink makes no link tight: `thin/no-udp` was then 6.1 s behind, and is at most 4.2 on three seeds. Calling a link tight while the node follows made `thin/no-udp-runs` fail on 30 nodes in place of 6.

## Deep reorgs

`betrayal-in-reorg --nodes 120 --warmup 40s --blocks 20` recovers in 7.3, 7.2 and 7.8 s, against a goal of 8 on 1,000 nodes. In `herd-outage-48` the bystanders take 6.2 s, against a goal of 6 on real processes. Nothing was changed for either.

## What each rule is worth

Each was switched off alone, and the package's tests were run, with the slow ones.

| Without | What failed |
|---|---|
| `breadth.go`; the hold-off | nothing, so they are deleted |
| The test for a full link by the relay's estimate | no test, but 3 of 18 seeds of B240. The tight link replaces it |
| Trials among drippers; `outpacedBy` | an honest peer among 60 drippers is not found in time |
| `widest`; `addsUp`; `HeldByUplinks`; `underused` | slow peers do not add up, each in another case |
| `outrun`; `tooFullToExplore`; `awaitsBudget` | a thin node fetches its backlog more than once |
| `spread` | the only holder sends too many copies |
| `holdsUpTip` | junk passes for progress |
| Staying in a thin network that is late | it never reaches the tip after a cut |
| Staying through a run of large blocks | only its own test |
| `shuns` | its own test, and more seeds of B240 |

So little more can go one rule at a time. Seven of them answer one question, how many peers to keep at work, and one controller in their place is the way to a smaller fetcher. That was not tried.
