# Where a deep reorg's seconds go

On 1,000 real nodes, bystanders were on a new 21-block branch after 11.3 s. The limit is 10, and the simulator said 6.0.

## Validating after, or while

We first looked for the time before the branch spread, because nodes began to refuse queries only after 4.9 s. That was a misreading. A node refuses once it knows of a *heavier*
chain, and the branch is heavier only with its last header, which the source sends at 5 s. The run's own report had the answer: at p99 blocks were complete after 6.7 s and
answerable after 9.8. A rival was validated only once it could win, so 20 blocks were undone and 21 applied after the last had come, on one core.
The simulator hid it, as it gave every node four cores and charged nothing for undoing.

Since `b654c8a` a branch is validated while it arrives, on a private branch of the state, if it was signed after the head. Only the sequencer can cause that work.
It is thrown away if the head moves. It also finds a bad block before the branch can cost a query.

| Recovery from a 20-block reorg | After | While | |
|---|---|---|---|
| `hosts-herd --nodes 200`, seed 1 | 6.0 s | 5.4 s | simulated; the second also pays for undoing |
| `herd-outage` | 5.8, 6.0, 5.8 s | 5.5, 5.4, 5.5 s | simulated, other seeds |
| 3 real nodes with a core each | 12.0 s | 8.9 s | one machine, short of CPU, one run each |
| `reorg-one-core`, 23 real nodes, seeds 1 to 3 | 7.7, 7.6, 6.9 s | not run | one quiet machine |

## The source's pace

What is left is the source, which sends a backlog at 33.5 Mbit/s: 38, and 30 ms between blocks. It is tempting to raise that. Simulated, 200 nodes, `b654c8a`:

| Pace, Mbit/s | Reference links, seeds 1 and 2 | Half of the nodes at home, seed 1 |
|---|---|---|
| **33.5** | 5.4, 5.4 s | 8.5 s |
| 38 | 4.8, 4.8 s | 9.3 s |
| 44 | 8.0, 8.3 s | 16.7 s |
| 50 | 9.0, 9.8 s | 26.1 s |

Once the thinnest common link cannot follow, its nodes pull and fetch what is already on its way, and take the rest down with them. We left the pace alone.
It has since become a ceiling: the source also waits for its peers ([herd.md](herd.md)). A network of gigabit links still waits longer than it need.

## A link that cannot follow

One node at 20 Mbit/s among faster ones needs 10 s for the branch, and took 78. Its link was full throughout, of bytes that were of no use.

1. Parents push whatever the link, so chunks waited in their queues for longer than the 6 s for which the node kept a block. They were then dropped on arrival.
2. Answers to its requests crawled behind those chunks, so every peer looked as if it were withholding, and the node asked fifty of them for the same few blocks. An answer that has begun cannot be recalled.

| Simulated, that node's recovery | Seeds 1 to 3 |
|---|---|
| `3077f9c` | 78 s (seed 1) |
| The fetcher counts live traffic as an excuse, and answers that trickle against its budget | 51, 48, 54 s |
| and the relay keeps a block for as long as its chunks come | 19, 17, 22 s |

With ten such nodes (`reorg-thin-link`, seeds 1 to 8) the slowest then took 22 to 39 s, and 21 to 29 once the fetcher also began with a small budget on a crowded link.
That is still twice what the link needs. We first suspected the peer set, which replaces suppliers in mid-download; that was an effect of the timeouts.

The peer set was involved after all. One node's log showed seven blocks standing at 62 or 63 chunks for many seconds, and then fetched whole, some twice. A block counted as crowded only if
the one just before it was coming in. On a thin link that one has not begun to, so the first ordinary blocks after the backlog looked alone, and late. Their parents were struck and dropped, with the
backlog's last chunks still in their queues, and by then nobody else kept those blocks to pull from. Any earlier block now counts: 24.7 to 28.9 s became 16.2 to 17.9 (seeds 1 to 6), and 16.5 to 19.0 at `d37fe5d` (seeds 1 to 4).
The link needs about 14 s for the branch and the blocks that are signed meanwhile. Chunks in datagrams took it back to 22 to 25 s until backlogs kept to the stream; at `e626e89` it is 16.4 to 18.3.

## Three small delays

- **After a deep reorg of small blocks, payloads came 0.3 to 1.1 s after the headers.** We suspected refusals by peers that did not have them yet. It is the 30 ms between blocks:
  21 near-empty blocks take 0.61 s in the simulator, with no request made at all. The gap keeps a burst within the 16 blocks that a relay holds, so it stays.
  With 10 ms, 200 nodes are on such a branch after 0.65 s in place of 1.1, but some 25 blocks are then in flight. Headers no longer run ahead of their blocks, since the source now keeps them back.
- **A heavier invalid branch once took 20 s to settle.** The audit's seed 32 showed it again. A signer's node refuses a malformed block but publishes its children, which to everyone else is
  a withheld chain, and may cost 10 s. Just as those ended, a block of an earlier invalid branch arrived, and as block data it renewed the refusal.
  A block that turns out invalid now earns no time.
- **Junk on the bulk lane held a block at the tip for 3.2 s.** No rule about bytes can be right, since none can be checked before the last. So the block after the head is asked
  of a second peer after a second and two round trips, however well the first seems to be doing. The test's limit went from 5 s to 2.

## Short of CPU, with datagrams

On 96 real nodes whose machines were short of CPU, a 20-block reorg took 8.1 s before chunks went in datagrams, and 9.9 and 10.05 s after (the runs (`d759740e:results/real-machines.md`)). The time is the source's, which waits for lagging peers.
With idle cores the simulator shows no change (5.5 s). With five cores for eight nodes it shows 9.0 and 9.3 s against 9.7 and 10.4, and with seven no loss.

| Suspect | Simulated, five cores, two seeds | Real, one run |
|---|---|---|
| Backlogs keep to streams whose windows are now cold: send them in datagrams | 10.5, 11.1 s | |
| The source's new order and boost, and the stricter deadline: undo them | 9.6, 10.3 s | void: it started 42 s late |
| Trees are priced for datagrams, which puts more stripes on one far parent: use the stream's price | 9.8, 9.7 s | 8.8 s, every limit met |

The last is the best lead, though it is one run. But that price costs every ordinary block: 4 to 5 ms at p99 on the reference network, 11 at 1% loss, and 29 with 85% behind NAT (600 simulated nodes, two seeds).
We kept the lag. A backlog that chose its own parents might have both.
