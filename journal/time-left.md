# How long a catch-up has left

The aim is a steady figure, within 20% once a quarter is done. **On 23 fresh runs, mostly of the kinds that had missed, 87% of forecasts were, and six runs had no miss. The aim is for all, so it is still missed.**
The forecast before it scores 75% on the same runs. Outages and a state on disk were at most 24% out. Near-empty blocks that lead to busy ones, and a devnet that is still syncing, are not foreseen. [results/time-left.md](../results/time-left.md) has every run.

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
from the forecast's own code, so it finds faults of logic and says nothing of the constants. When it took on the new law of a sweep, its cached case failed by a hair with a constant of 0.12, and we moved that to 0.15.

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

## The third rehearses the rest

Once a second the node plays the rest of its catch-up, by the stages' own rules for gathering, sizing and merging windows, at the rates that it has measured (`internal/monitor/rehearsal.go`).
That replaced a closed formula with a case for each bottleneck, a power law for the slowing, and four constants for the last blocks. A change to those rules must now be made in both places.

At first a window cost its blocks, and a share of the state that it sweeps. The scale was measured. The share was not, as the windows that would show it come last: it was 0.06 with the state cached, 0.23 on disk, and 0.45 when the cores wait for the disk,
and the process's own reading and idleness chose between them. Runs showed 0.14 to 0.27 for the middle one. On the 30 runs from which the constants come, of 3,873 forecasts, shortly before the freeze:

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

On 22 fresh runs it scored 90%. One of them found a bug. Saving waited 18 s for a busy disk just as the download ended, the last ten seconds of the link's past said 30 kB/s, and the operator was told that the node would never catch up.
Only the long view can now say that.

## Now: what a window costs

Those 22 runs then became training data. We fitted the processor time of their windows, and of those in earlier runs: 34 runs, a scale for each, and six shares for all. Half of the windows are within 7%,
and the scale is 11 to 16 ns in all but the four runs that have few large windows or none.

| Part, beside 1 for a byte of payload | Fitted | Kept |
|---|---|---|
| a byte of the buckets that the window writes to; they fill up as 1 − e^(−14 × window ÷ state) | 0.21 | 0.24 |
| a byte read from the disk, without the wait | 0.13 | 0.08 |
| a byte downloaded | 0.78 | 0.75 |
| undo | 0.63 | 0.8 |
| spilling | 0.1 | none |

What is kept was then adjusted to the forecasts' score on the same runs. **So these are still fitted constants**, about as many as before. What is measured now, and was not:

- **How much a window reads, and how long the cores wait for each byte of it.** That replaced three guesses at a sweep's cost. On the capped disk the wait was about 7 ns a byte, whatever the window's size.
- **The size of the blocks that have no header yet**, from the latest headers to be linked. The newest blocks had stood for them, and put 4 GB at up to 80.

**Wrong guess: that a sweep which levels off is worse on a slow disk.** Rewriting levels off and reading does not, and one constant stood for both. That also made lone blocks look dearer beside
a large window than they are, which was the miss at the end of an outage.

The download's cost in idle seconds is now only a bound. Otherwise it is a share of the state's, so that neither is found by subtraction. Without that bound a devnet run had 71 misses for 27.
Two more constants come from the training runs: a processor counts as the limit from 75% busy (it was 85%), and the blocks after the last window take a second.

We froze it, and took out each change in turn on the 23 fresh runs. Each helps, the last three by little:

| Variant | Of 2,700 forecasts, within 20% |
|---|---|
| as kept | 2,347 |
| the forecast before | 2,020 |
| no wait for the disk | 2,152 |
| the download's cost from idle seconds alone | 2,176 |
| no second for the last blocks | 2,330, though two more runs have no miss |
| blocks without a header like all that have one | 2,337 |
| the processor the limit from 85% | 2,338 |

| Not done | Why |
|---|---|
| Timing the state's own threads | Go has no processor time for a goroutine, and we would not pin its workers to threads for a forecast |
| Timing a scan of the state, or fetching the newest blocks first as a probe | both give the node more or other work |
| Following a new forecast twice as fast | a tenth fewer misses in training, but the largest jump with a minute left rose from 7 to 10% |
| Judging the processor by most seconds, not by their mean | tried after the freeze: it removed 2 misses in one run, and none in 43 others |

## What is left

| Miss | Cause | What would remove it |
|---|---|---|
| A ninth node in a devnet that is still syncing: up to 81% out, and half of all forecasts miss | Ten processes share the cores, so its rates follow what the others do. On two cores the download also fell to a fifth at finality, probably because nodes swap only final blocks and all nine then draw on the sequencer | swapping those above too. Joined once the eight are live, the guide's devnet takes 2 s |
| Near-empty blocks and then busy ones: up to five times too long until the busy ones begin. On a slow link also 60% short during the headers, where there used to be no time | small blocks fill neither the link nor always the processor, so the link's rate is unknown | fetching a few of the newest blocks first, as a probe |
| Near-empty blocks alone: 36% long | the time that they take after their headers is a constant, and the cores' speed swung by a third | |
| One core, in a few large windows: up to 30% out, in one forecast of thirteen | probably the cores' changing speed, and a state that outgrows the page cache | |
| A link with 1% loss: 27% long | the download's rate wandered between about 7 and 9 MB/s, in spells of a minute | |
| A few seconds in half of the outages and of the runs with the state on disk: up to 24% out | with 10 s left, a fifth is one block's wait; the two that missed earlier were 21% out | |
| The download's own time: 78% are within 20%, as before, and it is up to 157% long on a slow disk | when it waits for the state it ends as some window does, and we can be one window off | |
