# What a publisher does when its uplink is too thin

A publisher whose uplink could not carry 38 stripes delivered nothing at all (B5200). The aim is that from 1.5 times the chain's rate every node stays at the tip, and that below it heads gain 70% of what the link could carry.

## The sweep

All of it is simulated: `scenarios/stalls/overloaded-publisher.yaml` with other sizes and rates, seed 1, twelve nodes on 50 Mbit/s, from 60 to 180 s after a cold start. `publishing` in `lab/steady/overload_test.go` runs one such case.
The columns are the uplink, as a multiple of the chain's rate. A time alone is the worst lag, where every node stayed live and within 6 s. Otherwise the cell has the last head's gain, as a share of what the link could carry, and the worst lag.

At `695a081f`:

| Blocks | 0.5 | 0.8 | 1.1 | 1.3 | 1.5 | 2 | 3 |
|---|---|---|---|---|---|---|---|
| 1 KB, 100 ms | 0%, 180 s | 0%, 180 s | 0%, 180 s | 0%, 180 s | 0%, 180 s | 0%, 180 s | 0%, 180 s |
| 4 KB, 100 ms | 0%, 180 s | 0%, 180 s | 0%, 180 s | 0%, 180 s | 0%, 180 s | 100%, 15 s | 3.2 s |
| 15 KB, 100 ms | 0%, 180 s | 0%, 172 s | 0%, 159 s | 0%, 179 s | 79%, 33 s | 99%, 44 s | 3.2 s |
| 17.5 KB, 100 ms | 0%, 180 s | 0%, 180 s | 0%, 180 s | 0%, 179 s | 0%, 180 s | 0%, 180 s | 0.3 s |
| 40 KB, 200 ms | 0%, 180 s | 0%, 180 s | 0%, 180 s | 0%, 180 s | 0%, 180 s | 0.6 s | 0.2 s |
| 100 KB, 500 ms | 0%, 179 s | 0%, 179 s | 0%, 179 s | 0%, 179 s | 149%, 82 s | 0.6 s | 0.6 s |
| 300 KB, 1 s | 0%, 180 s | 0%, 180 s | 0%, 180 s | 0%, 179 s | 1.2 s | 0.9 s | 0.8 s |
| 1,040 KB, 2 s | 0%, 180 s | 0%, 180 s | 0%, 180 s | 0%, 180 s | 1.9 s | 1.4 s | 1.1 s |

With the design below. The last two rows of what was tried came later, and the sweep was not run again:

| Blocks | 0.5 | 0.8 | 1.1 | 1.3 | 1.5 | 2 | 3 |
|---|---|---|---|---|---|---|---|
| 1 KB, 100 ms | 0%, 180 s | 0%, 180 s | 0%, 180 s | 6%, 173 s | 9%, 169 s | 82%, 98 s | 108%, 32 s |
| 4 KB, 100 ms | 6%, 177 s | 32%, 148 s | 67%, 79 s | 76%, 52 s | 102%, 11 s | 2.9 s | 1.4 s |
| 15 KB, 100 ms | 56%, 134 s | 82%, 66 s | 91%, 36 s | 99%, 7 s | 5.6 s | 1.9 s | 3.2 s |
| 17.5 KB, 100 ms | 65%, 126 s | 84%, 69 s | 89%, 29 s | 100%, 9 s | 3.6 s | 100%, 7 s | 0.3 s |
| 40 KB, 200 ms | 88%, 106 s | 91%, 55 s | 6.0 s | 99%, 11 s | 100%, 17 s | 0.6 s | 0.2 s |
| 100 KB, 500 ms | 85%, 112 s | 82%, 66 s | 92%, 33 s | 1.8 s | 1.6 s | 0.6 s | 0.6 s |
| 300 KB, 1 s | 83%, 110 s | 86%, 72 s | 105%, 34 s | 3.3 s | 1.2 s | 0.9 s | 0.8 s |
| 1,040 KB, 2 s | 87%, 110 s | 85%, 66 s | 92%, 33 s | 100%, 9 s | 2.0 s | 1.4 s | 1.1 s |

The aim is not met everywhere. Links of under about 700 kbit/s are filled by upkeep (B5201). And where the chunks nearly fit, as with 40 KB at 1.5 times and 17.5 KB at 2, the publisher tries dealing again, and each failed trial costs the nodes some seconds. Those trials grow rarer.

## The design

1. **The verdict** (`relay/overload.go`). The publisher keeps its own account of the queue that dealing makes, so no peer can fill it. It stops dealing if that has grown for two periods and is over 2 s. It also stops if dealing takes 60% of the link while most peers wait for missed blocks.
2. **One copy, in order** (`serve/overload.go`). One answer leaves at a time, for the lowest block. Other askers are refused for 15 s, and are told the next height. Each peer gets first copies for 2 s. Old blocks and state get only what is left.
3. **Nodes ask in order,** and only for what no other peer lists (`fetch/scarce.go`). Among themselves they still ask in random order.
4. **Nodes stop waiting for the relay** once they have heard of the overload and get no chunk. They then send statuses, so that peers know who has what.
5. **Dealing resumes** when it fits in 90% of the link and under a second of it is unsent. That rest is dealt first. The verdict stands for 10 s at least, and four times as long each time that it soon recurs.

On a network that is not overloaded none of this acts. With it alone, the streamed `group-failover` gave equal figures on seeds 1 and 6.

## What was tried, and failed

| Try | What happened |
|---|---|
| Only pausing the dealing | 4 to 14 blocks gained, of 50 sent. Nodes asked for random blocks, and for the same ones |
| `BulkBacklog` as the sign of a full uplink | It reads zero while a window holds an answer back. Two answers shared the link, the hold on the first ran out, and every block left twice: 62% against 84%, with full blocks at 0.5 times |
| Waiting for each answer to leave | Slow peers then held the turn. Now a second answer begins if under half of the link is in use |
| No preference among askers | Two peers took turns, and each flow started anew: 93% at 1.1 times |
| One peer for all first copies | Best among 12 nodes. Among 36 with 20 Mbit/s up, that peer was 20 blocks ahead of the rest and sent each five times, and the network never caught up |
| A hold of 4 s | In that network a block needs longer to spread, so half of the link went to second copies |
| Asking all peers in order | They all wanted the same block of the same holder |
| Resuming with 4 s of blocks unsent, or unserved | They had to be fetched behind the new chunks, and the overload began again every 20 s |
| Holding blocks back however wide the link | Liars lowered the estimate until the verdict fell, and then kept the first copies from nodes on an idle link |
| Gating only the new blocks | A model, as a tester, had one reader of history keep the link full, and heads gained 15 of 75 blocks. Four newcomers also counted as a late network, and brought the overload about |

## Later changes

All are simulated, with blocks of 17.5 KB. [B5209](bugs/B5209-thin-uplinks-hold-back-an-overloaded-network.md) and [B5832](bugs/B5832-a-lost-first-copy-stops-every-node.md) changed who gets a first copy, and how long that holds a block back.

| Change | Why | Before | After |
|---|---|---|---|
| Upkeep shrinks to a fifth during an overload | In the worst draws, proofs of freshness took 7% of the link | 68, 72 and 82% of what a link of 0.8 times could carry | 77, 78 and 82%; three more draws gave 75 to 80 |
| For ten minutes, what the estimate has gained since the verdict is divided by 1.25 | Answers overstate the uplink by up to a third, and dealing resumed on that | Worst lag of 10.3 s at 1.5 times, in the one draw that resumed | 4.8 s |

## Where to go on

- **Peers that keep their copies.** In a real overload they delay a block by up to three holds, and nothing is remembered against them. The publisher should prefer peers whose earlier copies were not asked for again. No test runs that attack on a whole network.
- **B5202.** Whole blocks spread slowly among thin uplinks. For large segments, 32 stripes cost as little as an answer, so the trees could carry the backlog.
- **B5207:** a single estimate of the uplink stands for both transports. Any change there draws the simulated tests anew, of which the streamed `group-failover`, `thin/no-udp` and world 20159 are the nearest to their bounds.
- **B5205** at a publisher, and **B5201**.
- `grace`, `isSwamped` and `replaceQueuedChunks` are special cases of this rule, and so may be the server's own pace under a cap. None has been taken out yet, and neither have the open bugs of thin links been run again one by one.
- The commit "Add the sweep and the traces of an overloaded publisher", which was reverted at once, has the tools. In `lab/steady`, `TestSweep` prints the tables' cells, and `TestScen` runs the file in `SCEN` with `SEED`. `DBG=1` traces the link, the verdict and each copy. Its timers draw the run anew.
