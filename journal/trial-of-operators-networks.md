# A trial of the transports, the diagnoses, the upload cap and the crawler

An independent tester, a model, who had written none of them, tried these for half an hour. All runs were of real processes in network namespaces, on three cores of a machine with a load of 50 to 120.
Latency came from a relay between two TUN devices. There is one run of each case, unless a count is given.

## Found and fixed

| | |
|---|---|
| [B4030](bugs/B4030-pause-blamed-on-the-sequencer.md) | A paused node blamed the sequencer or its link |
| [B4031](bugs/B4031-outage-blamed-on-the-disk.md) | A node that had been cut off blamed its disk |
| [B4032](bugs/B4032-upload-limit-starves-in-silence.md) | An upload limit starved the nodes behind it, with no finding |
| [B4033](bugs/B4033-only-peer-declines-pulls.md) | After a move, a node with one peer got blocks 4 to 5 s late |
| [B4034](bugs/B4034-crawl-ignores-a-bad-bootstrap.md) | The crawler ignored a bootstrap without an id |
| [B4035](bugs/B4035-trial-spent-on-the-release.md) | A trial of TCP went to peers that cannot move |

For B4033, a hidden node with one pin had its UDP policed to 3 Mbit/s, on a chain of 4.2. This is its worst lag in seconds, once it had first caught up over TCP:

| Round trip, ms | 80 | 100 | 120 | 140 |
|---|---|---|---|---|
| Before | 5.1 | 4.5 | 5.4 | 4.1 |
| After | 1.8 and 2.2 | 3.7 | 2.9 and 2.9 | 3.3 |

So a stall of over 2.5 s remains. Most are the block that meets the policer during a try of QUIC, and the 3.7 was not traced. After a try, blocks come about 0.9 s late for 10 to over 26 s, until the relay has its stripes again.
Fetching early only in a connection's first 10 s was tried first, and left a block 3.0 s late just after them. The simulator did not show this bug.

## What held

- Of the 14 scripts that replay operators' reports, 13 pass. The other counts [two fsyncs in series](head-record.md#fewer-waits) for a block, which stands.
- At round trips of 60 to 80 ms, a node with two peers recovered from UDP policed to 3 and to 4.4 Mbit/s, and from the loss of half. Its worst lags were 10.6, 7.0 and 12.9 s. A thin link at 100 ms moved nothing.
- `doctor` named a slow state disk, a slow disk for blocks, a thin link, 40 hogs on its core, a signer's clock that was ahead, a firewall without state and a balancer. The balancer's clients were not told to open a port. Healthy nodes stayed quiet.
- On `::1`, floods of 115,000 packets a second at each socket, of four kinds, made no block more than 20 ms late. A node stopped in 34 ms amid one.
- The crawler found nodes of the release, without UDP and on IPv6, and no hidden one of either version. Five crawls leaked no descriptor. Versions are made printable where they come in, which was read and not run.

Six newcomers wanted history or a snapshot from one capped node, over QUIC, TCP and the tunnel, and one was of the release. For the last third, a tenth of its packets were lost. Its device counted these shares of the cap:

| Cap, kB/s | In 60 s | In the worst 10 s | In the worst second |
|---|---|---|---|
| 500 | 0.98 | 0.98 | 1.04 |
| 100, the worst of three runs | 0.98 | 0.99 | 1.07 |
| 100, as `1757ca8f` had the option | 2.73 | 3.66 | 6.27 |

## Changed tests

- **`capped-only-peer` is not as strict as it was.** Its cap went from half the chain's rate to 1.56 times, and eight tests of the exemptions were deleted. They held a promise that a cap on all upload cannot keep, so they cannot be restored.
  A user of the release's option with a limit below twice the chain's rate is harmed if nodes depend on theirs. The changelog says so, and now `doctor` does too.
- The other changes to these packages' tests follow new signatures and shared timers. No limit was loosened.

## What is left

- **A policer a little above the chain's rate is never left, and may have no finding.** At 5.7 Mbit/s the median lag was 1.15 s and the worst 2.7, where TCP gives about 0.1.
- **Under a cap that is too low for all of its dependants, they hardly advance** ([B4036](bugs/B4036-newcomers-starve-behind-a-cap.md)).
  One that had a checkpoint showed `unknown-certified-block`, though its peer had the header and was only slow.
- A signer's clock that is 20 s behind shows as `lagging`, whose advice names it, and not as `signer-clock`.
- A sequencer that has stopped has no finding until the head is older than `--max-head-age`.

Not tried: fair queueing, which this kernel lacks; real liars against the crawler or the moves, whose code was only read; full listeners; and the findings during a reorg or a withheld block.
For the last, `lagging` would have advised a faster link beside `no-holder`, by its code. It no longer does.
