# How long a catch-up has left

**The estimate is what remains of each stage, divided by how fast that stage has lately been gaining on the tip** (`internal/ops/monitor/estimate.go`). It is shown as approximate.
It replaced a far more exact forecast, on purpose: nothing that a node does depends on the figure, and that forecast had to be changed whenever the stages were.

## What we tried

The aim was once a figure within 20%, from a quarter of the way. Each version was judged on real runs, one forecast a second, until 10 s before the end.

| Version | Within 20% | Why it went |
|---|---|---|
| Heights over time (13dd20c) | 78 to 90% on short runs, and 0 of 63 on a slow link | Blocks arrive out of order, so the height without a gap shows only a part of the download. It was up to 66 times too long |
| Bytes left over measured rates (9362076) | 89% on runs of under three minutes, and 78% at the scenarios' sizes | The download takes processor time from the state, and each window of replay sweeps the state, however small it is |
| Playing the rest of the catch-up by the stages' own rules, with a fitted cost for each window (7968a00) | 87% on 23 fresh runs; six had no miss | It still missed the aim, in about 670 lines with a dozen fitted constants. It was a second copy of the stages' scheduling, and needed nine fields of their status |

The runs and the fitting are in `results/time-left.md` and this page at a6a1693.

**Wrong guesses:** that heights would do when the link is the limit; that what held for three minutes would hold for thirty; and that the last tenth could be had at all,
when a fixed piece of work on the same virtual core took 18 to 38 µs, in spells of minutes.

## What the simple one costs

It is much like the second version. We replayed the eleven real runs that the third was fitted to, with no tuning on them. That forecast had 92% within 20% there, which flatters it.

| Run | Forecasts | Within 20% | Within a factor of 2 | Median of estimate ÷ truth |
|---|---|---|---|---|
| an outage | 117 | 117 | 117 | 0.98 |
| an outage, in full blocks | 225 | 181 | 225 | 0.91 |
| from a checkpoint | 190 | 178 | 190 | 0.96 |
| from genesis | 64 | 23 | 64 | 0.77 |
| in full blocks | 79 | 20 | 79 | 0.73 |
| with the state cached | 122 | 87 | 114 | 0.95 |
| with the state on disk | 219 | 30 | 215 | 0.72 |
| on a slow disk | 850 | 0 | 125 | 0.46 |
| a long chain | 258 | 161 | 162 | 0.89 |
| near-empty blocks | 229 | 81 | 93 | none |
| near-empty, then busy | 99 | 49 | 68 | 0.93 |
| all | 2,452 | 927 (38%) | 1,452 (59%) | |

It is too short when replay slows as the state grows, which it does not foresee. While headers are linked it names a time for those alone, which counts as a miss in the last three runs.
In no run did it wrongly say that the node would never catch up.
