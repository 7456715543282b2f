# Bounds on the open stalls

A case of `lab/steady` that is marked as failing could fail by any amount, so CI saw no further regression on thin links (`W5`). Each now has a second subtest that must pass.
It bounds the mean lag, the worst lag and the share of time spent refusing, and allows no ban and no breach of another promise. Both subtests judge the same run.

A count of failing nodes would be no use as a bound. Where a whole network is near the limit of 6 s, it swings from one to nearly all between draws.

## The spread, and the bounds

A simulated run is chaotic: a change to any message or timer draws its chances anew. So each case was run at `28fb20fa` with many values of the simulator's `Take`, which keeps the seed's placement, events and chain.
Cells are the mean lag and the worst in seconds, and the percentage of refusing. Each figure's median and largest value are taken by themselves.

| Case | Draws | Median | Largest | Former bound | Bound |
|---|---|---|---|---|---|
| `bursts` | 12 | 1.82, 6.6, 0.1 | 1.98, 6.9, 0.7 | 2.6, 16, 6.8 | 2.4, 11, 3 |
| `sequencer-site-thin` | 12 | 0.25, 2.8, 0.0 | 0.41, 5.7, 0.0 | 1.5, 25, 3 | 1, 16, 2 |
| `leeches` | 31 | 0.71, 2.1, 0.0 | 18.38, 44.8, 77.5 | 3, 25, 8 | 1.2, 10, 1 |
| `narrowing` | 12 | 0.03, 3.4, 0.0 | 0.04, 6.8, 0.0 | 0.4, 25, 1.5 | 0.2, 20, 1 |
| `no-udp-large` | 12 | 0.06, 4.1, 0.0 | 0.09, 10.2, 0.0 | 0.5, 15, 1.5 | 0.25, 15, 1 |
| `small-site` | 12 | 0.24, 2.0, 0.0 | 0.25, 2.8, 0.0 | 0.5, 15, 1 | 0.4, 8, 0.5 |
| `crowded-site` | 9 | 1.71, 17.9, 14.8 | 10.01, 26.2, 56.6 | 10, 130, 25 | **13, 60, 65,** and 10, 60, 25 in one draw of eight |
| `runs-on-own-links` | 12 | 0.41, 4.1, 0.0 | 0.44, 5.1, 0.0 | 0.7, 12, 1 | 0.55, 9, 0.5 |
| `too-thin-for-chunks` | 12 | 0.49, 5.0, 0.0 | 0.58, 6.7, 0.0 | 1.3, 22, 3 | 0.9, 15, 1.5 |
| `runs-fill-downlinks` | 12 | 0.61, 5.2, 0.0 | 0.61, 6.5, 0.0 | 1, 12, 1 | 0.8, 11, 0.5 |
| World 9171 | 11 | 1.33, 14.9, 1.1 | 1.71, 35.0, 3.3 | 6, 75, 35 | 3, 70, 10 |
| World 20159 | 11 | 0.45, 46.7, 0.1 | 2.03, 100.3, 2.8 | 2, 90, 4 | 2, 90, 4 |
| World 9041 | 11 | 0.08, 5.7, 0.0 | 0.08, 6.9, 0.0 | 0.3, 25, 0.5 | 0.15, 15, 0.5 |
| World 9186 | 11 | 0.39, 5.2, 0.0 | 0.41, 41.7, 0.1 | 0.8, 59, 1.3 | 0.6, 59, 1 |
| World 5518215, small | 13 | 0.90, 11.8, 1.1 | 2.15, 24.7, 4.0 | 2.5, 45, 10 | 2.5, 45, 10 |
| World 6100002, small | 12 | 0.16, 14.8, 0.4 | 0.45, 25.6, 2.0 | 2.5, 90, 8 | 1.2, 60, 6 |
| `no-udp-downlink` | 13 | 0.12, 1.8, 0.0 | 0.13, 3.2, 0.0 | 0.4, 12, 1 | 0.2, 9, 0.5 |
| `squeezed` | 13 | 0.13, 15.7, 0.7 | 0.15, 16.9, 0.8 | 0.4, 25, 2 | 0.25, 21, 1.5 |
| `no-udp-runs` | 13 | 0.38, 7.5, 0.3 | 0.42, 9.0, 0.9 | 1.2, 16.4, 5 | 0.6, 14, 2.5 |
| `03-run-on-own-downlink` | 12 | 0.43, 5.1, 0.0 | 0.44, 6.5, 0.0 | 1, 12, 1.5 | 0.6, 10, 0.5 |
| `04-no-udp` | 12 | 0.13, 1.6, 0.0 | 0.14, 2.0, 0.0 | 0.8, 60, 2 | 0.25, 10, 0.5 |
| `05-squeezed-uplink` | 12 | 0.11, 12.4, 0.5 | 0.13, 13.5, 0.7 | 0.4, 20, 1.5 | 0.2, 17, 1.5 |
| `06-false-site` | 12 | 0.11, 0.4, 0.0 | 0.13, 3.6, 0.0 | 0.8, 20, 2 | 0.3, 12, 1 |
| `07-thin-publisher` | 12 | 0.87, 6.8, 0.0 | 1.28, 9.1, 0.4 | 1.8, 18, 1.5 | 1.8, 15, 1.5 |
| `09-unfair-run` | 12 | 0.90, 14.1, 6.9 | 0.95, 15.5, 7.2 | 1.5, 18, 10 | 1.2, 18, 8.5 |
| `10-site-outbound` | 12 | 0.14, 1.3, 0.0 | 0.50, 5.6, 0.0 | 1.5, 25, 3 | 1.2, 18, 2 |
| `false-imports`, each of six seeds | 72 | 0.87, 7.3, 0.0 | 2.14, 17.5, 7.4 | 4, 30, 15 | 3.5, 30, 15 |
| `crowd-at-the-only-peer` | 34 | 27.59, 108.0, 32.1 | 29.66, 114.0, 33.3 | 28, 110, 34 | **32, 118, 34,** and the former for the mean of 16 draws |
| `one-full-block` at 350 kbit/s | 13 | 22.61, 70.0, 54.0 | 22.61, 70.0, 54.4 | none | 25, 75, 58 |
| `slow-downlink-many-peers`, catching up | 34 | 8.10, 183.8, 4.5 | 11.94, 272.1, 4.5 | none | 17, 380, 5 |

A bound is about 1.3 to 2 times the largest draw, and more where a rare draw lay far from the rest or an earlier version had a worse one. A dozen draws say little about a tail.

**The unchanged program misses three of the former bounds:** `crowd-at-the-only-peer` in 16 of 34 draws, `crowded-site` in 4 of 9, and world 20159 in 2 of 11. They had been set from a lucky draw or two.
All three were widened at first. [A review](trial-of-the-checks.md) put that of world 20159 back, and gave the two in bold a test over several draws. It also traced why the draw of `crowded-site` that CI runs now passes only by the wider bound.

- **`leeches` collapsed in one draw of 31,** and in the others was under 0.8, 2.8 and 0. No useful bound allows that draw, so about one sound change in 30 will meet [B170](bugs/B170-leeches-on-thin-uplinks.md) there.
- **So did `sequencer-site-thin`, in one of 16 further draws,** with 1.9, 12.5 and 8.8, which is beyond its former bound too. That was the one miss when the new bounds were tried on a later commit, in about three draws of each case.
- **`TestItsOwnDialsDoNotKeepANodeOnASlowDownlinkFromEveryPeer` had to fail, and passed in 16 of 34 draws.** It now runs eight, its former one among them. One must fail, and at most five may be over a minute behind, as 5 of the 34 were.
- The tests that count their failing seeds were within their bounds in every draw: 28 draws of eight seeds of `every-path-thin`, and 12 of `link-falls-to-the-least`. The worst lag of the former came to 57.7 s of the 60 allowed.
- B931 takes 22 MiB, and may take 26. B61, B140, B141, B1325, B1500 and B1760 have a test beside them that bounds them.
- B1272, B310 and the large blocks of B380 are at or next to the worst that their tests can show. B1342 runs on the real clock, and has no bound.
- The cases that must pass outright were not drawn again, and a sound change may fail those too.

## Earlier results

One run each of `d759740e`, in its own simulator, which charges a node less for its work:

| Case | `d759740e` |
|---|---|
| `bursts` | 2.2, 15.8, 6.8 |
| `sequencer-site-thin` | 27.4, 56.5, 85 |
| `no-udp-runs` | 1.2, 16.4, 9.3 |
| World 9186 | 0.6, 58.8, 1.3 |
| `squeezed` | 0.2, 16.5, 0.9 |
| `leeches` | 2.3, 5.1, 0 |
| `narrowing` | 0.0, 1.4, 0 |
| `no-udp-large` | 0.1, 4.5, 0 |
| `no-udp-downlink` | 0.2, 5.9, 0 |
| `small-site` | 0.2, 2.3, 0 |
| `runs-on-own-links` | 0.4, 3.7, 0 |
| `runs-fill-downlinks` | 0.6, 4.3, 0 |
| `too-thin-for-chunks` | 0.5, 3.8, 0 |
| World 9171 | 2.2, 21.4, 0 |

`too-thin-for-chunks` and world 9171 have since been worse in some draws; [B38](bugs/B38-thin-uplinks.md) has a trace of the second.

The first bound on `too-thin-for-chunks` did not survive the next changes to the fetcher and the transport: 30 of 48 nodes failed, with 1.6, 16.9 and 6.9. In 17 other draws at most one failed, and in 18 before those changes at most two.
The bound was widened for a while. That draw has since been traced to [B1700](bugs/B1700-first-peer-passes-for-the-uplink.md), and the bound holds again.

The scenarios `stalls/01` to `12` run at their full size, and are judged by promise 5 from 40 s after their start. Their limits on speed are not held, and several miss them.

## `crowded-site` after the fixes from B5000

Those fixes drew its chances anew. Draws 5 and 0 then had a site that was never live, and the test over eight draws ran out of time before it reached one that passes. Its draws and bounds are unchanged, and draw 3, which is in time, now comes first.
All eight were run side by side for ten minutes. **Only draw 3 was in time by then,** and two were without [the rules for an overloaded publisher](overloaded-publisher.md). The rest had failed or not ended, and a draw that is late runs longest.
Formerly about half were in time, so some fix may have made this site worse. That has not been traced. Without [B5600](bugs/B5600-a-thin-link-passed-for-withholding.md)'s fix, draws 3 and 5 gave the same figures.
