# How long a catch-up has left

The aim is a steady figure, within 20% once a quarter is done. **On runs that it was not fitted to, 399 of 446 forecasts were (89%), and 95% of those with half a
minute or more to go. The aim is for all, so it is still missed.** The estimate before it scores 69% on the same runs, and is 211% out at worst, against 56%.

## How we judge it

A node logs what the forecast needs once a second, at the debug level, so any run can be replayed through any version (`internal/monitor/forecast_test.go`).
A forecast is the time that the operator is shown, and none at all counts as a miss. "Once a quarter is done" can be read in three ways, so we report all three:

| Reading | A forecast counts from | Against |
|---|---|---|
| **whole** | a quarter of the time from the node's start, which is what an operator would mean | the time to `live` |
| **after headers** | a quarter of the time between the linking of the headers and `live`, our first rule | the same |
| **each stage** | when that stage's bar shows a quarter | the time until the bar is full |

Each ends 10 s before the end, where a fifth is less than the gap between two blocks; for those seconds we give the error in seconds.
Steadiness is the largest change from one second to the next, beyond counting down, as a share of the time left.

All runs are real processes on one machine, over the lab's links. The machine was shared, at a load of 15 to 140 on 32 cores; the node had one core nearly to itself unless
a row says otherwise, and its archives did not. **No run was longer than three minutes.** Runs of hours are checked only against an outline of a node, in the unit tests.

## The first estimate went by heights

It took each stage's height over the later half of the run, less the pace of the tip. On 12,000 to 16,000 blocks it was within 20% in 78 to 90% of samples (13dd20c),
after we had weighed the blocks ahead by their size and counted one above finality as five. Fitting a power law to the slowdown turned some optimism into as much pessimism.

**Wrong guess: that it was right when the link was the limit.** Wider runs put it at 0 of 63 for a plain replay at 100 Mbit/s, and up to 66 times too long.

| Why it erred | Seen as |
|---|---|
| Blocks arrive out of order. Pruned peers and the relay supply the newest while an archive supplies the oldest, so the height that is saved without a gap shows only part of the download | +150% to +6,500% |
| A snapshot is followed by the 900 blocks above finality | 10 s short throughout, on one core |
| A window costs more as the state grows, and the last windows shrink to spare the disk | about 40% short, with the state on disk |
| Those 900 blocks cost 3 to 5 times as much as in a window, and about 10 times with the state on disk | short near the end |

## Now: amounts over rates

The headers give the bytes that are left. The link's rate is measured only while it has something to fetch and room for it, and the state's only while it works.
The time left is the longer of applying everything, and downloading everything and then applying what had to wait. The tip adds to both.

| Step | What we saw |
|---|---|
| Count bytes in any order, and measure the two rates apart | the three slow-link runs of that batch went from 0 of 220 to 217 |
| Guess the last blocks from a constant, from the replay's cost, or from both | 233, 206 and 244 of 267, on four runs. Kept: the geometric mean of both |
| Slow replay by the state's own plan of its windows, with one constant | the measured slopes are 0.03 with the state cached and 0.25 on disk. No constant kept both within 20% in the outline, and 0.1 made a cached run 35% too long |
| The same as a power law, chosen by how much the process reads from the disk itself | that run: 47 of 47 |
| Spread a change of mind over a tenth of the time left | the largest jump in a second fell from 22 to 13% on that run |

Reading the code found two more faults, which now have tests. A first peer that is itself behind made the tip seem to race, and a snapshot being rolled forward made the link
seem dead. Both would have told the operator that the node could never catch up.

## Runs that it was not fitted to

The forecast of 9362076, on records made from 3186ddb to 3769fb3. Each cell is the forecasts within 20%, and the worst error. The records are in `internal/monitor/testdata`.

| Record | Run | Seed | Length | Before | Now |
|---|---|---|---|---|---|
| `outage` | 3,500 history blocks behind, 25 Mbit/s | 38 | 99 s | 0/65, +211% | 65/65, −14% |
| `checkpoint` | 40 Mbit/s at 120 ms, full blocks at the tip | 35 | 130 s | 46/86, +114% | 86/86, +18% |
| `empty-link` | 400,000 near-empty blocks, 12 Mbit/s | 36 | 152 s | 45/45, +11% | 45/45, −1% |
| `history-link` | 18,000 history blocks, 150 Mbit/s, four shared cores | 62 | 94 s | 59/59, −10% | 53/59, −33% |
| `history-cpu` | 27,000 history blocks, 700 MB | 42 | 62 s | 35/35, +19% | 34/35, +20% |
| `spilled` | 25,000 history blocks, 110 MB, so windows spill | 34 | 76 s | 37/45, +54% | 44/45, +21% |
| `cold` | 28,000 history blocks, 400 MB with the page cache | 61 | 116 s | 65/75, −42% | 61/75, +41% |
| `full-cpu` | 1,100 full blocks, finality 200 behind | 37 | 30 s | 9/13, +61% | 6/13, +56% |
| `empty-cpu` | 1,200,000 near-empty blocks | 63 | 118 s | 10/23, +107% | 5/23, +33% |

We had seen five of these scores before the last two small changes, which were made for another record and moved none of them. Where the processor is the limit the new
forecast is no better than the old on these short runs. A tenth run, in 260 MB, was killed for want of memory, on a build that did not yet read its limit.

The 20 other records, from which the constants come, score 998 of 1,177 against 427. The worst is −85%, when the node lost its cores to other work for the last 18 s.

## What is left

- Half of the misses are in the last 17 s, where the cost of the blocks above finality is still a guess, and a few seconds are a fifth.
- Both runs of near-empty blocks on a gigabit link were a third or more too long. In one the download sped up by half, and in the other it dipped for 3 s; we did not find why. A link whose rate changes cannot be foreseen; a lasting change is followed within minutes.
- While headers are being linked there is a time for them alone. That is minutes of a replay of hours, but two thirds of one of near-empty blocks, whose cost we cannot yet know:
  the rest took 0.45 times as long again on one core, and 0.9 on a slow link.
