# Bounds on the open stalls

A case of `lab/steady` that is marked as failing could fail by any amount, so CI saw no further regression on thin links (`W5`). Each now has a second subtest that must pass.
It bounds the mean lag, the worst lag and the share of time spent refusing, and allows no ban and no breach of another promise. Both subtests judge the same run.

A count of failing nodes would be no use as a bound. Where a whole network is near the limit of 6 s, it swings from one to nearly all between draws.

Cells are the mean lag and the worst in seconds, and the percentage of refusing. Each is one simulated run. `d759740e` ran in its own simulator, which charges a node less for its work.

| Case | `d759740e` | Two later draws | Bound |
|---|---|---|---|
| `bursts` | 2.2, 15.8, 6.8 | 1.8, 6.4, 0; 1.9, 6.5, 0 | 2.6, 16, 6.8 |
| `sequencer-site-thin` | 27.4, 56.5, 85 | 0.2, 2.6, 0; 0.4, 4.5, 0 | 1.5, 25, 3 |
| `no-udp-runs` | 1.2, 16.4, 9.3 | 0.4, 8.1, 0.4; 0.4, 7.4, 0.1 | 1.2, 16.4, 5 |
| World 9186 | 0.6, 58.8, 1.3 | 0.6, 59.0, 0.5 before the fix of B200; 0.4, 20.4, 0.1 | 0.8, 59, 1.3 |
| `squeezed` | 0.2, 16.5, 0.9 | 0.1, 15.1, 0.6; 0.2, 16.3, 0.9 | 0.4, 25, 2 |
| `leeches` | 2.3, 5.1, 0 | 0.7, 2.1, 0; 0.8, 2.1, 0 | 3, 25, 8 |
| `narrowing` | 0.0, 1.4, 0 | 0.1, 7.7, 0.1; 0.0, 2.3, 0 | 0.4, 25, 1.5 |
| `no-udp-large` | 0.1, 4.5, 0 | 0.1, 3.6, 0; 0.0, 2.6, 0 | 0.5, 15, 1.5 |
| `no-udp-downlink` | 0.2, 5.9, 0 | 0.1, 1.9, 0; 0.1, 1.8, 0 | 0.4, 12, 1 |
| `small-site` | 0.2, 2.3, 0 | 0.2, 1.8, 0; 0.2, 1.9, 0 | 0.5, 15, 1 |
| `runs-on-own-links` | 0.4, 3.7, 0 | 0.4, 4.5, 0; 0.4, 3.7, 0 | 0.7, 12, 1 |
| `runs-fill-downlinks` | 0.6, 4.3, 0 | 0.6, 4.8, 0; 0.6, 4.1, 0 | 1, 12, 1 |
| `too-thin-for-chunks` | 0.5, 3.8, 0 | 0.7, 8.1, 0.1; 0.5, 8.0, 0 | 1.3, 22, 3 |
| World 9171 | 2.2, 21.4, 0 | 1.6, 42.6, 1.2; 1.4, 31.7, 0.8 | 6, 75, 35 |
| `crowded-site` | not run | 0.1, 1.6, 0; 1.8, 24.3, 15 | 10, 130, 25 |
| World 20159 | not run | 0.5, 39.2, 0.5; 0.4, 3.6, 0 | 2, 90, 4 |
| World 9041 | not run | 0.1, 7.8, 0; 0.1, 5.7, 0 | 0.3, 25, 0.5 |
| `07-thin-publisher` | not run | 0.9, 8.4, 0.2; 0.7, 8.1, 0.2 | 1.8, 18, 1.5 |
| World 5518215, small | not run | 1.2, 17.2, 3.8; 1.1, 17.4, 2.9 | 2.5, 45, 10 |

**Only the first four bounds are about as strict as the result of `d759740e`, or stricter.** The rest are looser, mostly by two to five times, since the bugs' pages record far worse draws than these. They are judgements from few runs, and not measured quantiles.
`too-thin-for-chunks` and world 9171 are really worse than they were; [B38](bugs/B38-thin-uplinks.md) has a trace of the second.

The first bound on `too-thin-for-chunks` did not survive the next changes to the fetcher and the transport: 30 of 48 nodes failed, with 1.6, 16.9 and 6.9. In 17 other draws at most one failed, and in 18 before those changes at most two.
The bound was widened for a while. That draw has since been traced to [B1700](bugs/B1700-first-peer-passes-for-the-uplink.md), and the bound above holds again.

The scenarios `stalls/01` to `12` run at their full size, and are judged by promise 5 from 40 s after their start. Their limits on speed are not held, and several miss them.
