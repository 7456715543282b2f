# Two more modes go, and false sites are forgotten

**Decision.** The 16 minutes of a choked downlink and the 5 of a jammed uplink are deleted, and measurements in the transport take their place. A node forgets a shared link as quickly as it is late without cause.
`Relay.Strained` stays, since it pays. The target on random worlds is still missed, and the code is no shorter.

Every figure is simulated, and from one run unless it says otherwise. A world with an *s* is scaled to 80 nodes. All were looked at while tuning, and hard cases move by a factor of two between takes.

## Why worlds fail

Of 950000s to 950039s, eight failed at `59c51928`. These causes were traced, in those and in `scenarios/stalls`.

| Cause | Where |
|---|---|
| A cold start leaves a region believing in a shared link. Its nodes bear each other out, so that fades over minutes. One took 17 stripes from a near uplink of 9 Mbit/s, with wide ones idle | 950015s, 950023s |
| Chunks of 11 to 18 KB blocks take twice the blocks' size, and uplinks cannot grant 35 stripes to all | 950019s, 950035s |
| A thin publisher deals chunks of clumps of 1 KB blocks | 950006s |
| A thin publisher's estimate is a third too low after the cold start, and needs 30 s to recover | 940001 |
| Connections that begin in a standing queue take it for part of the path, so the publisher never sees its uplink full | `06`, `12` |
| Acknowledgements alone exceed the uplink | `05` |

## What each rule gains

Cells are p99 in ms, and in brackets the late nodes. Only the rows marked * differ by that rule alone, or by others that do not apply to the case. The rest compare the build before with one that has nearly all rules, and are credited by their traces.

| Rule | Case | Before | After |
|---|---|---|---|
| A site's memory shrinks with unexplained lateness, and an idle stream is no witness | 950023s | 4,420 (3) | 1,003 (1) |
| | 950015s | 1,733 (2) | 966 (1) |
| Segments of up to 16 KiB travel whole | 950035s | 7,631 (65) | 3,189 (28) |
| A publisher deals whole if small segments queue for 60 ms * | 950006s | 939 | 352 to 560 |
| But not between runs of large blocks * | `07` | 5,791 (73) | 3,331 (3) |
| Without UDP, crowding fades four times as slowly * | `thin/no-udp`, three takes | 1,816; 1,774; 1,668 | 1,294; 1,202; 896 |
| A node that gains on the chain keeps a backlog's chunks for 20 s, and so do its neighbours | `betrayal-in-reorg`, 150 nodes on 10 machines; seconds to recover | 21.7; 16.3; 17.0 | 16.5; 16.3; 18.4 |

All three of 950015s, 950023s and 950035s still fail by their late nodes. The reference network on 200 nodes has 336 ms and 1.20 copies, where it had 337 and 1.20.
`fast-day`, cut to 400 blocks, meets its limits: 148 ms when ordinary, 534 and 237 at the peak, 446 and 256 after the failover, and 1.21 copies.

The last rule shows no clear gain, and was measured together with recalling an evicted child's chunks. It stays because real nodes that were short of CPU gave up 34 MB of chunks and fetched the branch again. With idle cores those 150 nodes recover in 6.1 to 6.7 s.

## A jammed uplink

A node without UDP left the relay for 5 minutes once 16 polls had been slow. Now it stays. Its polls may come four at once, each on another connection, and one counts as late as soon as its peer has gone on sending for 800 ms without it.
With the mode, `thin/no-udp` had 1,794, 1,892 and 1,287 ms. Its worst lag rose from 3.6 to 5.2 s to 6.0 to 6.4.

## A choked downlink

The transport now measures a stream that brings a packet a second. A link whose estimate is at the floor of 128 kbit/s is taken to have 16. A node there asks for small segments whole, also as a root, and waits longer before it tries the relay again.
That closes [B999](bugs/B999-feigned-choke.md), and the six cases of `thin/slow-downlink` pass.

**It costs something.** A node on 24 kbit/s among five peers fails on 12 seeds of 24, where it failed on 6 ([B380](bugs/B380-upkeep-on-a-slow-downlink.md)). Its estimate needs 50 s to halve its way down. Not damping that gave 9 of 24, and a lower floor for upkeep 12.
Parents that can take the estimate to its floor, by feigning delays, still keep a node away. No adversary in the lab does that.

## What did not pay

The first two are in the commit "Try pacing a lossy uplink, and headroom at the publisher".

| Tried | Outcome |
|---|---|
| Capping the pace while most peers lose packets | Seven thin cases: 2,775 to 2,627 in the geometric mean, which is noise; it also broke a defence of the upkeep |
| A publisher grants 65% of its uplink, by the peak rate | The same lag through a failover at the peak, on 100 nodes |
| No site at all | Cures 950023s, but `06` went from 669 to 3,588 |
| No evidence from peers that are on time | `thin/large-site` and `small-site` collapse |
| No `Strained` | 950019s went from 645 to 1,608, and `10` from 1,362 to 2,162 |
| Setting aside 700 bytes a second for each peer's upkeep, in place of 1,500 | Seven thin cases: 1,785 to 2,627 in the geometric mean |
| Recalling an evicted child's chunks | A betrayal: 6.4 s against 6.3, over three takes |

## What is left

- **Blocks without segments.** One is now fetched as soon as it is overdue and a later block is whole, and nine nodes then have eight such blocks within a second. But of 100 nodes at the peak, nearly all were still 6 s or more late, in three takes.
  The publisher's uplink was full of chunks. By reading, nodes also ask peers that they only assume to have the block, and rest each for up to 8 s when it refuses.
- **A hidden queue.** In `06` the publisher's probe ran away, and it offered 35 Mbit/s to a link of 12. Draining the queue now and then, as BBR does, is the thing to try.
- On real machines a few wide nodes were 1 to 2.6 s late after a burst. The simulator did not show that.
- `stalls/04` to `07`, `10` and `12` are not cured. No unseen world was run on the last build.
