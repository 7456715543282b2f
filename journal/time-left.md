# How long a catch-up has left

The aim is a steady figure, within 20% once a quarter is done. **On 22 runs of up to 25 minutes that it was not fitted to, 90% of forecasts were, and ten runs had no miss. The aim is for all, so it is still missed.**
Where the link is the limit, every forecast with 40 s or more to go was within 20%. Four of five runs that one core limited were 40% or more out at some point.
The forecast before it scored 71% on like runs. [results/time-left.md](../results/time-left.md) has every run.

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

The rule was fixed before the last runs, and the forecast frozen. Runs of hours are checked only against an outline of a node, in the unit tests. That outline takes the sizes of its windows and the limit on a sweep
from the forecast's own code, so it finds faults of logic and says nothing of the constants.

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

## The second divided amounts by rates

The headers give the bytes that are left, in any order. The link's rate was measured only while it had something to fetch and room for it, and the state's only while it worked.
That took three slow-link runs from 0 of 220 to 217, and scored 89% on nine runs of under three minutes (9362076).

**Wrong guess: that it would do as well on longer ones.** At the scenarios' real sizes it scored 78% by the same rule. We then traced each window's time, processor time and disk traffic,
and timed a fixed piece of work every second.

| Why it erred | Seen as | Now |
|---|---|---|
| The download takes processor time from the state | on one core a byte took 50 ns while blocks arrived, and 21 after: +180% | measured, in the seconds when the state is idle |
| A window in memory showed no progress | bar and forecast were blind for up to 55 s | the state counts its work as it goes |
| Each window sweeps the state, however small it is | 73 MB took 7 s, where 400 MB had taken 13 | the windows to come are played one by one |
| The blocks above finality went one by one, at a cost that nothing before them showed | up to 53% short after a snapshot | they are one more window, which is also faster |
| No time for the whole while headers are linked | none for half of `catchup-long` | taken from the headers' pace, if they are a quarter of the whole |
| A download that waits for the state was timed as if it did not | its stage up to 78% short | it is played with the rest |
| In a small container the collector took a third of the processor, once the state had filled its share | a window's processor time doubled, where 40% more was due | [a smaller budget](../node/runtime.go) cut the collector's time to a quarter. The whole took 259 and 289 s against 278, so no gain in time is shown |
| The machine's cores change speed | the fixed work took 18 to 38 µs, in spells of seconds to minutes | cannot be foreseen |

The last probably also explains the speed-up and dips with near-empty blocks, which we had not understood. In the new runs the headers' pace follows the fixed work's, with the cores full throughout.

## Now: rehearse the rest

Once a second the node plays the rest of its catch-up, by the stages' own rules for gathering, sizing and merging windows, at the rates that it has measured (`internal/monitor/rehearsal.go`).
That replaced a closed formula with a case for each bottleneck, a power law for the slowing, and four constants for the last blocks. A change to those rules must now be made in both places.

A window costs its blocks, and a share of the state that it sweeps. The scale is measured. The share is not, as the windows that would show it come last: it is 0.06 with the state cached, 0.23 on disk, and 0.45 when the cores wait for the disk,
and the process's own reading and idleness choose between them. Runs showed 0.14 to 0.27 for the middle one. On the 30 runs from which the constants come, of 3,873 forecasts, shortly before the freeze:

| Variant | Within 20% |
|---|---|
| as kept | 92% |
| no cost for the sweep | 46% |
| the download takes nothing from the state | 77% |
| no share of its own for a slow disk | 86% |
| no cost for undo | 90% |
| no share of its own for a cached state | 90% |

A sweep that levels off smoothly, which the smallest windows suggest, lost more on a slow disk than it gained. Looking further back, or less far, changed little.
The time that near-empty blocks take after their headers rests on four runs, and is the weakest constant.

After the freeze we tried counting the download at four fifths of its measured cost when the cores are full. It removed a seventh of the misses on the runs that it was tried on, and we had none left to check it with, so it is not in.

## What is left

| Miss | Cause | What would remove it |
|---|---|---|
| One core, in a few large windows: up to 52% short | The download costs less a byte on a full core than in the idle seconds that measure it, and the state's cost is the small difference of two large ones. The cores' speed swung by a third too | timing the state's own threads |
| Near-empty blocks on one core: 43% long | the core became 40% faster half-way through the headers | nothing |
| The last one to three minutes with the state on disk: 39% short on a slow disk, and twice too long on one core | the last two windows are nearly all sweep, whose cost is a constant's guess | timing a short scan of the state beforehand |
| The last 40 s of an outage with full blocks: up to 62% short | the blocks that were relayed meanwhile go in one large window, after only small ones | the same |
| Near-empty blocks and then busy ones: no time, and then four times too long until the busy ones begin | small blocks do not fill the link, so its rate is unknown | fetching a few of the newest blocks first, as a probe |
| The download's own time, when it waits for the state: up to 53% out | it ends when some window does, and we can be one window off | |

One held-out run found a bug. Saving waited 18 s for a busy disk just as the download ended, the last ten seconds of the link's past said 30 kB/s, and the operator was told that the node would never catch up.
Only the long view can now say that.
