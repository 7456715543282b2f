# The outside audit

`audit/` was a second check from outside, in Go, with its own signer, replay and judge; `d759740e` has it. Every change of a promise had to be made in both checks, so what only it covered
moved into [`lab/outside`](../lab/outside/README.md): `bad_signer.py`, `devnet.py` with `timely.py`, the storm's `--mix-ups` and `--floods`, and the scenarios `named-losses` and `spills`.
They use the storm's record and judge, which is stricter than the watcher that the audit's bad signer had. About 800 lines took the place of 5,000.

These were all its runs, on one machine that was heavily loaded by other work (load 45 to 130 on 32 cores).
**No run saw a wrong value, proof, root or notification, or an invalid head.** The first runs found six other faults, and [later ones](#power-cuts-spilled-windows-floods-and-slow-rivals) four.
[The fourth check](#damaged-files-and-hostile-chains), after the stores, the relay and the RPC had been rebuilt, found six more, of which one is still open.
[The fifth](#after-the-stages-were-split-and-the-host-replaced) found five, of which one is open, and [running its failed seeds again](#damaged-files-again) three more, all fixed.
[The sixth](#cut-offs-repairs-and-the-last-check) found four, all fixed. In one a node answered, with right values, from a branch that finality had ruled out.
[The closing check](#the-closing-check) found a hang at the start, which is fixed, and a wrong exit code, which is open.

## Faults in Tessel, all fixed with a test

| | What a client saw | Cause |
|---|---|---|
| A | A `dev_put` larger than `--block-bytes` crashed the whole devnet | the filler was left a negative room |
| B | In a reorg, `saved` was up to the reorg's depth below the head | it counted only the rival branch |
| C | Blocks that a reorg removed were unknown by hash at once, against the RPC reference | only the head's chain was searched. They are now served until finality passes them, or a restart. The reference no longer says "any branch": unchecked blocks stay unserved |
| D | A wiped devnet node never found a peer | its three bootstrap nodes had been wiped too, and so had new identities. Every node now has the sequencer's address |
| E | While a heavier chain was withheld, a burst of honest blocks cost another 10 s of refusals | data of any chain renewed the refusal. Seen in the time to settle (11.3 s, then 1.5 s), not by a rule |
| F | After flapping, `/readyz` stayed 503 for more than its 10 steady seconds | they were counted from the next probe, not from the recovery |

## Faults in the audit

| | False alarm | Now |
|---|---|---|
| x | `tip` fired the instant that finality unwound a node | the same 10 s run from that instant |
| y | `retained` wanted a block that `--history 1` had rightly pruned before finality unwound onto it | the window is measured from the highest head that the disk has had |
| z | `orders` and `valid`: it asked for a reorg deeper than the chain, and could miss a branch that lived for 30 ms | it asks within the chain, and waits to have seen each branch |

## Devnet runs

By default 5 nodes, 4 KB blocks every 500 ms, finality 20 behind, and 22 s of calm after the faults. A probe is a call between two statuses.

| Seed | Node at | Faults for | Differences | Probes | Starts | Reorg orders | Result |
|---:|---|---:|---|---:|---:|---:|---|
| 1, 2, 5 | before the fixes | 35-150 s | | | | | **A** in all three; seed 2 was cut short |
| 1 | A fixed | 45 s | | 26,497 | 18 | 7 | **B**, **C**, z |
| 2 | A fixed | 120 s | | 61,855 | 45 | 43 | **B**, x |
| 5 | A fixed | 35 s | 3 nodes, 1 s blocks | 857 | 11 | 13 | **B**, z |
| 1 | A-C fixed | 45 s | | 27,142 | 18 | 7 | clean |
| 5 | A-C fixed | 35 s | 3 nodes, 1 s blocks | 821 | 11 | 13 | clean; the self-test's sample |
| 3 | A-C fixed | 120 s | | 58,874 | 34 | 47 | x; the same record is clean under the corrected rule |
| 4 | A-C fixed | 90 s | 4 nodes, 1 MiB every 2 s | 12,897 | 25 | 20 | x; likewise |
| 2 | 6a913e7 | 120 s | | 58,773 | 45 | 43 | clean |
| 7 | 6a913e7 | 180 s | 3 nodes, finality 4 | 24,595 | 33 | 54 | clean |
| 6 | 6a913e7 | 180 s | 100 ms blocks, finality 100 | 44,810 | 62 | 45 | **D**, y |
| 6 | A-D fixed | 180 s | the same | 46,211 | 63 | 46 | clean |
| 1 | 0001400 | 40 s | as in CI | 22,533 | 17 | 7 | clean |
| 8 | 0001400 | 180 s | | 33,159 | 59 | 49 | clean |
| 10 | 0001400 | 150 s | 200 ms blocks, finality 40 | 24,169 | 49 | 46 | clean |
| 9 | 0001400 | 150 s | 4 nodes, 1 MiB every 2 s | 14,110 | 40 | 43 | **F** |
| 9 | A-F fixed | 55 s | 4 nodes, 16 KB every 2 s | 6,940 | 17 | 22 | clean; the run above has not been repeated in full |

With full blocks the audit itself needs about 5 GB and some minutes to check a run.

## Runs with a bad signer

Three nodes. Each run ends in a halt, which must outlast a restart.

| Seeds | Node at | Steps | Result |
|---|---|---:|---|
| 1-4, 11-16 | 6a913e7 | 726 | no rule broken |
| 13, 14, 21 | A-D fixed | 84 | no rule broken; **E** |
| 13, 14, 21 | A-E fixed | 103 | no rule broken |
| 1, 31, 32 | 0001400 | 460 | no rule broken |

## Allowed, but worth improving

- After a deep reorg a node has the headers within about 50 ms, but the payloads can take another 0.3 to 1.1 s, on loopback and with 4 KB blocks. It refuses queries meanwhile. The cause is not confirmed.
- A heavier branch with an invalid block can cost the full 10 s of refusals, and again after a restart. One such step took 20 s to settle on all three nodes (seed 32), and was not looked into.
- Steps with blocks whose chunk root is wrong or absent take up to about 1.5 s to reach all nodes.
- A certificate that overtakes its branch's headers unwinds a node to the finalized block, where it answered, truthfully, for about 100 ms before it learned of the rest.

## After the fixes for A to F

At `d513c87`, on a busy machine. Only a limit on dialling dead addresses changed afterwards.

| Run | Size | Result |
|---|---|---|
| `--seed 9 --for 150s --nodes 4 --block-bytes 1048576 --interval 2s --finality-lag 10 --gap 80ms`, which had found the last fault | 15,151 probes, 48 reorgs, 40 starts | no rule broken |
| `--seed 21 --for 3m` | 85,115 probes, 62 reorgs, 59 starts | no rule broken |
| `--seed 22 --bad-signer --nodes 3 --for 2m` | 111 steps | no rule broken |

At the same commit `tessel-lab swarm --seeds 10000` broke no promise.

## Power cuts, spilled windows, floods and slow rivals

A second checker went through the documents again and added `--power-cuts`, `--spill-at`, `--floods` and the signer's long rivals, on the same shared machine (load 20 to 75).
**Again no run saw a wrong value, proof or root, an invalid head, or anything lost that had been shown as saved.** It found four other faults.

| | What a client saw | Now |
|---|---|---|
| G | If the disk filled or failed during the replay at a start, the whole error was "the node has stopped" | fixed in `0d2c1a8` |
| H | A query at `"finalized"` that raced with a certificate was refused as "unwinding", once in 300,000 answers | fixed in `d912d46` |
| I | A reorg of only 1 or 2 blocks refused queries at `"latest"` for some milliseconds, as "unwinding". Queries sent without a pause met 1,722 refusals in 108 such reorgs | fixed in `970e57b`: no refusal in 123 reorgs |
| J | When a certificate ruled out the head, its blocks were discarded before the head moved. For about a millisecond, a block of the head's chain was "missing or damaged on disk" | fixed in `970e57b`: never in 315 reorgs down to finality, against 6 times in 314 before |

The runs below use these flags. All but the signer's and the one without fsync have `--largest-value 2000`.

| Kind | Flags |
|---|---|
| signer | `--bad-signer --nodes 3` |
| spill | `--nodes 2 --power-cuts --spill-at 32MiB --history 5000 --catch-up 45s` |
| full | `--nodes 3 --block-bytes 1048576 --interval 2s --finality-lag 10 --gap 80ms --floods 2 --power-cuts` |
| cuts | `--nodes 4 --block-bytes 30000 --interval 100ms --finality-lag 60 --floods 2 --power-cuts` |
| flood | `--nodes 3 --block-bytes 200000 --interval 200ms --finality-lag 6 --floods 8` |

*Disk faults* are power cuts, failed disks and full ones.

| Seed | Node at | Kind | Faults for | Probes | Flood answers | Reorg orders | Disk faults | Result |
|---:|---|---|---:|---:|---:|---:|---:|---|
| 101 | `85e76ff` | signer | 40 s | 31,762 | | | | clean, 34 steps |
| 102 | `85e76ff` | 3 nodes, 200 ms blocks, 4 floods, power cuts | 45 s | 41,867 | 333,846 | 10 | 2 | clean |
| 103 | `85e76ff`, **with fsync made a no-op** by seccomp | 3 nodes, 200 ms blocks, power cuts | 40 s | 16,010 | | 10 | 11 | 143 violations of `survives`, `saved` and `final`, as there should be |
| 104 | `85e76ff` | spill, 1 flood | 90 s | 43,653 | 273,875 | 27 | 4 | clean; 4 processes ended amid a spill |
| 105 | `a954cf9` | spill, 1 flood, 40 s to catch up | 90 s | 40,039 | 264,746 | 37 | 7 | clean; 12 amid a spill |
| 106 | `a6a2c59` | signer | 120 s | 71,177 | | | | clean, 85 steps |
| 107 | `a6a2c59` | full | 80 s | 13,830 | 103,792 | 19 | 20 | **G** |
| 108 | `3077f9c` | cuts | 150 s | 81,334 | 301,298 | 57 | 64 | **G** twice, **H** |
| 109 | `3077f9c` | spill | 120 s | 28,429 | | 53 | 4 | clean; only 4 amid a spill, so the aim was sharpened |
| 110 | `4fd60eb` | flood | 150 s | 158,729 | 1,528,754 | 48 | | **I** 4 times, **J** |
| 111 | `4fd60eb` | spill | 120 s | 28,799 | | 58 | 15 | clean; 23 amid a spill |
| 108 | `8d34309`, G and H fixed | cuts | 150 s | 73,119 | 196,617 | 57 | 64 | clean |
| 110 | `8d34309` | flood | 150 s | 132,693 | 1,121,331 | 47 | | **I** 4 times |

### After the last fixes

Each commit's fresh seeds ran side by side on 20 cores. `334c5bb` differs from `970e57b` only in how a timer is passed in.

| Seed | Node at | Kind | Faults for | Probes | Flood answers | Reorg orders | Disk faults | Result |
|---:|---|---|---:|---:|---:|---:|---:|---|
| 201 | `970e57b` | signer | 120 s | 72,724 | | | | clean, 70 steps |
| 202 | `970e57b` | spill | 90 s | 23,846 | | 23 | 12 | clean; 14 amid a spill |
| 203 | `970e57b` | full | 120 s | 33,203 | 278,004 | 26 | 22 | clean |
| 204 | `970e57b` | cuts | 120 s | 58,821 | 210,963 | 45 | 43 | clean |
| 205 | `970e57b` | flood | 90 s | 108,681 | 974,361 | 15 | | clean |
| 206 | `970e57b` | no flags | 120 s | 59,328 | | 29 | | clean |
| 107 | `970e57b` | full | 80 s | 18,502 | 124,828 | 25 | 20 | **failed**: u |
| 110 | `970e57b` | flood | 150 s | 224,858 | 2,589,920 | 48 | | **failed**: v; the same record is clean under the corrected rule |
| 301 | `334c5bb` | signer | 90 s | | | | | **failed** at step 10: w |
| 301 | `334c5bb` | signer, w fixed | 90 s | 70,415 | | | | clean, 31 steps |
| 302 | `334c5bb` | spill | 60 s | 19,116 | | 22 | 2 | clean; only 2 amid a spill |
| 303 | `334c5bb` | full | 90 s | 30,858 | 251,661 | 29 | 21 | clean |
| 304 | `334c5bb` | cuts | 90 s | 51,967 | 191,943 | 41 | 31 | clean |
| 305 | `334c5bb` | flood | 90 s | 127,344 | 1,312,856 | 26 | | clean |
| 107 | `334c5bb` | full | 80 s | 15,208 | 116,023 | 24 | 20 | clean |

| | Why it was not the node's fault |
|---|---|
| u | A node died of a signal while the audit held it paused, in the second that the shell which had started the run exited. A paused `sleep` left by such a shell dies too. The repeat ran in a process group of its own |
| v | A node followed a rival that was better for a moment, was then five blocks from the best chain, and rightly refused for 60 ms. `available` measured from its last live head, and now also from those that it showed since. Someone else read the change, and the rule still catches **I** in the earlier record of this seed |
| w | After a failed status the watcher asked for the empty hash, and was rightly refused. No rule changed |

### With backlogs as windows, and blocks in parts

On five or six cores of a loaded machine. *Large* is `--nodes 3 --block-bytes 600000 --interval 1s --finality-lag 60`, whose blocks are big enough to be applied in parts.

| Seed | Node at | Kind | Faults for | Result |
|---:|---|---|---:|---|
| 71 | about `c77852d` | flood | 90 s | clean |
| 72 | about `92469d3` | spill | 90 s | clean |
| 73 | `92469d3` | signer | 60 s | clean, 28 steps |
| 74 | `92469d3` | large | 80 s | **failed** `tip`: 10.6 s behind, with no wrong answer |
| 74 | `8c728b9` | large | 80 s | clean |
| 74 | `7cd5e1f` | large | 80 s | clean |

The source went on pacing out 60 blocks that a second reorg had partly replaced, and no longer showed the headers behind them, so nobody could fetch the new branch.
It now drops what has been replaced.

Not tried: a wrong root inside a spilled window, spills at more than 5,000 blocks or 32 MiB, and the 40 ms for which a query may be held.
In the signer's runs a heavier invalid branch still costs about 10 s to settle, and again after a restart.

## Amid blocks and backlogs

A third checker, who wrote none of the node, found that the bad signer never signed a true chunk root, so that no node ever began on its blocks early.
It added `--amid`: a peer of the audit's own trickles chunks whose starts are true, wild or point to a write hidden in a value, or that hold another diff. The root may be
wrong, or that of the lie. Before the block is whole comes a sibling, a reorg, finality, a crash or nothing. Backlogs of 5 to 64 blocks are handed over with the first one last, may
hold an invalid block, and are then reorganised from within. After each such step every node is read at every height from the finalized block to the head.
The machine was shared, at a load of 10 to 67. **No run saw a wrong value, proof or root, an invalid head, or anything lost.** One fault was found:

| | What a client saw | Now |
|---|---|---|
| K | After a reorg of 60 full blocks, nodes on loopback were over 10 s behind. The source hid the headers that it had yet to relay, but not the certificate, so nodes unwound by 56 blocks and climbed back while `live` | fixed in `b840771`: only a backlog of up to 6.5 s is hidden. For that long it can still happen |

| Kind | Flags |
|---|---|
| amid | `--bad-signer --amid`, with 3 or 4 nodes |
| deep | `--nodes 3 --block-bytes 1048576 --interval 1s --finality-lag 60 --history 70 --gap 80ms` |
| parts | `--nodes 4 --block-bytes 600000 --interval 1s --finality-lag 20 --gap 60ms --floods 1 --power-cuts` |
| lossy | in a network namespace with an MTU of 1,500, where nftables drops 3% of UDP |

| Seed | Node at | Kind | Faults for | Probes | Flood answers | Reorg orders | Disk faults | Result |
|---:|---|---|---:|---:|---:|---:|---:|---|
| 401 | `9a3d53c` | full | 90 s | 22,349 | 165,772 | 39 | 16 | clean |
| 402 | `9a3d53c` | cuts | 90 s | 60,523 | 247,048 | 24 | 45 | clean |
| 403 | `9a3d53c` | amid, power cuts; seldom began early | 30 s | 36,270 | | | | clean, 29 steps |
| 404 | `9a3d53c` | the same | 180 s | 189,881 | | | | clean, 89 steps |
| 405 | `9a3d53c` | amid; seldom began early | 180 s | 126,357 | | | | clean, 94 steps |
| 406 | `9a3d53c` | parts, but 400 KB every 500 ms, finality 40, 2 floods | 120 s | 30,101 | 114,191 | 23 | 49 | clean |
| 407 | `9a3d53c` | amid, now with a pause before each block | 90 s | 55,081 | | | | clean, 29 steps |
| 408 | `fa8c04f` | parts, lossy | 120 s | 24,158 | 81,688 | 39 | 47 | clean |
| 412 | `fa8c04f` | spill | 90 s | 23,114 | | 14 | 11 | clean; 22 amid a spill |
| 413 | `fa8c04f` | flood | 90 s | 111,123 | 1,107,092 | 18 | | clean |
| 414 | `2a8de7c` | deep | 80 s | 6,743 | | 21 | | **failed** `tip` 373 times: **K** |
| 414 | `8c728b9` | deep | 80 s | 6,450 | | 22 | | clean |
| 414 | `2a8de7c`, hiding no headers | deep | 80 s | 6,566 | | 22 | | clean |
| 415 | `2a8de7c` | amid, lossy, power cuts | 300 s | 352,226 | | | | clean, 115 steps |
| 416 | `2a8de7c` | amid, power cuts | 300 s | 296,064 | | | | clean, 180 steps |
| 414 | `e626e89` | deep | 80 s | 6,422 | | 22 | | clean |
| 418 | `e626e89` | deep, but finality 25 | 80 s | 6,623 | | 18 | | clean |
| 74 | `e626e89` | large | 80 s | 24,657 | | 31 | | clean |
| 421 | `e626e89` | amid, power cuts | 200 s | 127,255 | | | | clean, 85 steps |
| 422 | `e626e89` | no flags | 90 s | 49,118 | | 40 | | clean |
| 423 | `e626e89` | amid, lossy | 200 s | 195,478 | | | | clean, 89 steps |
| 424 | `e626e89` | signer | 100 s | 71,961 | | | | clean, 54 steps |
| 425 | `e626e89` | full | 90 s | 26,565 | 172,344 | 26 | 33 | clean |
| 426 | `e626e89` | deep | 80 s | 5,618 | | 22 | | clean |
| 427 | `e626e89` | cuts | 90 s | 52,664 | 165,864 | 31 | 45 | clean |
| 428 | `e626e89` | spill | 90 s | 23,717 | | 46 | 10 | clean; 12 amid a spill |
| 429 | `e626e89` | parts, lossy | 120 s | 26,398 | 71,115 | 23 | 47 | **failed** `final` 7 times: s |
| 430 | `e626e89` | flood | 90 s | 132,157 | 1,402,965 | 36 | | **failed** `orders` once: s |
| 429 | `f115a36` | parts, lossy | 120 s | 29,448 | 103,397 | 24 | 49 | clean |
| 430 | `f115a36` | flood | 90 s | 131,142 | 1,342,986 | 36 | | **failed** `saved`, `block-asked` and `retained`, 7 times: t; the same record is clean under the corrected rules |

At `2a8de7c`, 400 seeds of the swarm from 7,000,000 and 150 blocks of `faults-30m` on real processes (seed 417) broke no promise.

| | Why it was not the node's fault |
|---|---|
| s | The record lacked a block that was signed before the audit had subscribed, and that the first reorg removed. The sequencer's log shows it in both runs. Orders now wait for the subscription, and no rule changed |
| t | Within 40 ms two nodes took a heavier rival, were unwound by a certificate, and climbed their old chain again, as their logs confirm. Three rules assumed that nothing lies between two statuses on the final chain. They now allow it if the node's subscription announced every step, and each step is allowed |

**Whether it can fail.** Three bugs were planted in copies of `fa8c04f`, and *amid* caught each:

| Seed | Bug | Caught |
|---:|---|---|
| 409 | the root is not checked after the last part | at step 34: an invalid head |
| 410 | parts are kept though they are not in the diff | at step 1: an invalid head |
| 411 | a height within a backlog is read one block late | at step 0: a wrong value or proof |

### At the code's last change

`a377a43`, with fresh seeds side by side on 12 cores, at a load of 27 to 71. Someone else has read the changes for s and t.

| Seed | Node at | Kind | Faults for | Probes | Flood answers | Reorg orders | Disk faults | Result |
|---:|---|---|---:|---:|---:|---:|---:|---|
| 501 | `a377a43` | amid, power cuts | 240 s | 152,876 | | | | clean, 106 steps |
| 502 | `a377a43` | no flags | 90 s | 46,056 | | 29 | | clean |
| 503 | `a377a43` | amid, lossy | 240 s | 192,909 | | | | clean, 84 steps |
| 504 | `a377a43` | signer | 120 s | 77,277 | | | | clean, 44 steps |
| 505 | `a377a43` | full | 90 s | 16,652 | 119,338 | 30 | 17 | clean |
| 506 | `a377a43` | deep | 80 s | 5,377 | | 18 | | clean |
| 507 | `a377a43` | cuts | 90 s | 58,643 | 221,338 | 31 | 38 | clean |
| 508 | `a377a43` | spill | 90 s | 24,380 | | 20 | 7 | clean; 10 amid a spill |
| 509 | `a377a43` | parts, lossy | 120 s | 19,648 | 42,862 | 27 | 46 | clean |
| 510 | `a377a43` | flood | 90 s | 103,407 | 940,326 | 17 | | clean |
| 512 | `a377a43` | amid | 180 s | 164,044 | | | | clean, 78 steps |
| 513 | `a377a43` | amid | 180 s | 166,810 | | | | clean, 99 steps |
| 514 | `a377a43` | amid | 180 s | 143,476 | | | | clean, 65 steps |

2,000 seeds of the swarm from 10,000,000 broke no promise. Nor did 240 blocks of `faults-30m` on real processes (seed 511), in which 97.6% of queries were answered.

Seeds 501, 503, 509 and 512 to 514 ran a node built with `go build -cover`. A killed process loses its counts, so these are lower bounds:

| Path | Times |
|---|---:|
| A pass over part of a block | 219 |
| A block finished from its parts | 133 |
| Parts dropped as not in the diff, and for a wrong root | 13 and 6 |
| A height inside a backlog that was applied as one | 975 |
| A wrong root, and of those after the first block of a backlog | 24 and 2 |
| A message put together from datagrams | 20,670 |
| A query held for a block | 5,614 |

Not tried: the 30 ms for which a query may be held, a wrong root inside a spilled window, and forged, delayed or reordered datagrams.
A crash is aimed at a backlog by timing alone, so we do not know how many struck while one was being applied.

### Tests that changed since `8c728b9`

No fault test or scenario was softened. Two checks of a window's progress had been, and are exact again. The outline that tests the time left now shares the forecast's own law,
and one of its constants was moved from 0.12 to 0.15 after it failed by a hair, so it is no evidence for the 20%. Nor are the recorded runs, to which the forecast has since been fitted.

## Damaged files and hostile chains

An independent check, by someone who had written none of the node, on real processes and the same shared machine (load 7 to 110). Besides the audit it used a driver of its own, which is not in this repository,
and which borrows only the audit's replay and chunks. The driver signs its own chain or follows a devnet, whole or streamed, and holds every reply to its own copy of the state at every block.

- **Faults:** kills, pauses, empty and old disks, changed `--checkpoint` and `--history`, `db unwind` and `db check --repair`. Files and directories are deleted, cut short, overwritten, swapped, restored from older copies and taken from another node, stopped and running.
- **Chains:** ground keys, values of 64 KiB, mass deletes, stalled finality, invalid blocks, reorgs down to finality and back, and certificates for a lighter branch. Some networks have no archive.
- **Checks:** values, proofs, blocks, `minHeight`, and every `heads` and `changes` event, also when resumed on another node. An unharmed node loses nothing that it reported, nobody is banned, no valid block is called invalid, and every node is back at the tip within 100 s.

With the state's checksums switched off and a bug put into undo events, it reported both within 70 s.

**No run saw a wrong value, proof, block, verdict or `changes` event, or anything lost that had been shown as saved.**

| | 20 runs, `1b9d2ee` to `83e5a52` | 5 runs with fresh seeds, `221a70a` |
|---|---:|---:|
| Attempts to damage files: stopped, running | 3,780 and 1,671 | 740 and 309 |
| Starts; empty and old disks; pauses | 5,458; 880; 444 | 1,186; 204; 98 |
| Reorgs; invalid blocks | 1,215; 537 | 260; 141 |
| Answers; of those with `minHeight` | 273,268; 29,499 | 58,600; 6,415 |
| Proofs | 590,513 | 128,063 |
| `changes` events: apply, undo; resumptions | 88,776 and 21,002; 8,396 | 16,966 and 3,182; 1,742 |
| `heads` events | 81,863 | 16,548 |
| Broken | **K** twice; **P** | nothing |

Some attempts change nothing, as when the older copy lacks the file. One of the 20 runs had the race detector, which was silent.

| Audit at `221a70a` | Size | Result |
|---|---|---|
| seed 9201, 4 nodes | 31,461 probes | clean |
| seed 9202, `--stream`, 300 KB blocks | 18,825 probes | clean |
| seed 9203, `--bad-signer --amid` | 24 steps | clean |
| seed 9204, `--bad-signer --stream` | 48 steps | clean |
| seed 9205, `--power-cuts` | 28,622 probes, 33 disk faults | clean |

Twelve earlier runs of the audit were clean, and one found **M**, which five repeats of its seed did not meet. That seed is clean since the fix, but the evidence for the fix is its test. 400 fresh seeds of the swarm with whole blocks, from 70001, broke no promise.
After `221a70a`, only the decoding of a padded chunk changed, and the check was not repeated for that.

### What it found

| | What a client saw | Now |
|---|---|---|
| K | With 45 large values ground under one path, a snapshot of 3 MB would have taken over an hour. Under another path it took 177 s | [fixed](attack-review.md#ground-keys-against-a-snapshot): 1.2 s for each |
| L | At 1 MiB every 100 ms, a node dropped its only, honest peer every 10 s for sending too many messages | fixed. It still happened at some hundreds of blocks a second, where the node reconnects and catches up |
| M | Beside a withheld sibling, a node fetched nothing from two honest peers for 20 s | [fixed](attack-review.md#a-withheld-sibling-and-peers-that-rest) for one withheld block |
| N | A node stopped because a spill had been deleted while it was open | fixed |
| O | Simulated: 4 of 400 fresh seeds of `tessel-lab swarm --stream` fail, each at a node with 1 Mbit/s | **[open](open.md#streaming)** |
| P | After the state was fetched anew, a `reorg` listed as `added` only the blocks from the new base | the [reference](../docs/rpc.md) now says so |

Two kinds of damage stop a node with a clear error, and it does not repair them itself: a garbled `node.key` must be removed, and a garbled `window.spill` needs a restart. (The first has since been fixed.)

### The first version's faults, tried again

All at `221a70a`, on real processes.

| Case | Now |
|---|---|
| The newest `.tree` deleted after a crash, 12 times | rebuilt, with right answers |
| A `--checkpoint` node from a peer with 200,000 keys above finality | live in 1.2 s |
| 135 values of 64 KiB in one bucket, deleted at once, and read at the older height after a restart | right values |
| Undoing 104,000 writes | 0.02 s |
| Undoing 12,000 deletions of 64 KiB, with `--memory 32MiB` | 1 s, and at most 260 MiB in the whole run |
| Returning among pruned peers; killed early in a snapshot | live in 35 s; in 1.2 s |
| A checkpointed archive with a lost `FORMAT`, a corrupt `checkpoint`, or over 1,024 damaged blocks | has all 1,089 old blocks afterwards |
| 10 starts at 50 ms a block, on loopback and so not distant | all live |
| 20,000 blocks without finality, undone and redone | right heads and answers |
| 256 callers with batches of proofs at `finalized` | lag rose from 4 to 33 ms on average, and to 214 ms at worst |
| Submitting on `--rpc`; a foreign `Host`; another launch's certificate | refused |
| 14 MB of old blocks submitted again | not published |
| A missed key rotation | `doctor` names it, and the node is live 1.8 s after the genesis is corrected |

Tiny frames, cancelled snapshots, visitors and moved connections were tried only with the project's own `TestANodeAmongHostilePeers`, earlier, which passed. The driver sees no traffic between nodes, so it cannot tell whether saved data is asked for again.

### Tests that changed since `8d8d867`

- Every limit in `scenarios/` that changed became tighter, and so did the table of heap limits.
- The audit, `lab/check` and the stages' tests follow promise 3's new rule for refusing. Their new excuses are the promises' own: a head that finality has ruled out, and damaged or pruned data.
  The lab's is broad: a node whose files are harmed while it runs may ask for any block again, until it restarts.
- The peer set's long sequences keep their number, length and limits. The tests of a slow subscriber, of an old proof and of too little disk are as strict as those that they replace.
- The streamed swarm had been given a link four times as fast after seed 100 failed. That was too lenient: it has 1 Mbit/s again, and the time that such a link needs.
- `TestASiege` held lag to its limit only under callers alone. It now does so under peers and callers together, but this check did not run it.

The fixes for K, M and N, and the change to the swarm, were written by the checker, and nobody else has reviewed them.

## After the stages were split and the host replaced

An independent check, by someone who had written none of the node, on the shared machine (load up to 42). It added `--damage` and `--followers` to the audit.
**No run saw a wrong value, proof, root or `changes` event, or an invalid head.** `9cd0655` is `1d1a66b` with the fix for **R** and a small change to the peer set.

| | `1d1a66b` | `9cd0655` |
|---|---:|---:|
| Audits; of those, failed | 13; 0 | 14; 2 |
| Starts; of those, on an empty or old disk | 555; 211 | 522; 212 |
| Pauses; reorg orders | 93; 325 | 66; 276 |
| Files damaged; power cuts and failed or full disks | 298; 31 | 248; 36 |
| Probes; answers to floods | 595,596; 2,244,497 | 509,786; 1,117,203 |
| Checks of values; of proofs | 988,172; 256,361 | 760,801; 197,020 |
| Checks of `changes`; of `minHeight` | 7,719; 2,159 | 12,653; 3,139 |
| A bad signer's steps; answers | 245; 561,576 | 345; 737,326 |
| Swarm with whole blocks (simulated) | 600 from 32000000: **R** | 1,200 from 34000000 and 1,000 from 36000000: clean |
| Swarm, streamed (simulated) | 600 from 33000000: **R**, **S** | 800 from 35000000: clean; **S** still fails |

| | What was seen | Now |
|---|---|---|
| Q | A node that was paused for over 2 s amid a query refused it with `-32005`, since the pause was charged as work | fixed. Ten pauses under batches gave 2,208 such refusals, and now none |
| R | After a reorg to a shorter branch, a late chunk had a saved block of the old branch pulled again (seed 32000534, and 33000109 streamed) | fixed in `9cd0655`, with a test |
| S | Streamed seed 33000488: a node on 1 Mbit/s fetches a chain that was replaced from genesis at 1.9 blocks a second, and is 39 short at the end. It fails at `fb2c16f` too | **open** |
| T | A node with `--history 8` and no `--checkpoint`, whose files were damaged, fetched the state and reported a base of 120. The promises say that its base is block 0 | fixed in `6fdd686`; [run again](#damaged-files-again) |
| r | The audit could not copy a data directory that held a stray socket, `.1332341992/s`, and so never started that node again. The node had just been killed and then stopped while starting | fixed in `0167a28`; [run again](#damaged-files-again) |

Most devnet runs also had `--largest-value 2000`.

| Seed | Node at | Flags | Size | Result |
|---:|---|---|---:|---|
| 9301 | `1d1a66b` | `--for 2m --followers 2` | 59,698 probes | clean |
| 9302 | `1d1a66b` | `--for 2m --floods 4` | 121,856 probes | clean |
| 9303 | `1d1a66b` | `--for 2m --floods 4 --nodes 3 --interval 200ms --finality-lag 6` | 132,778 probes | clean |
| 9311 | `1d1a66b` | `--for 2m --bad-signer --amid --nodes 3` | 55 steps | clean |
| 9312 | `1d1a66b` | `--for 2m --bad-signer --stream --nodes 3` | 80 steps | clean |
| 9313 | `1d1a66b` | `--for 2m --bad-signer --nodes 3` | 59 steps | clean |
| 9314 | `1d1a66b` | `--for 2m --bad-signer --amid --nodes 3` | 51 steps | clean |
| 9321 | `1d1a66b` | `--for 2m --damage --followers 1` | 67,118 probes | clean |
| 9322 | `1d1a66b` | `--for 2m --damage --followers 1 --finality-lag 6 --interval 200ms` | 62,469 probes | clean |
| 9323 | `1d1a66b` | `--for 2m --damage --history 5 --block-bytes 2000` | 61,271 probes | clean |
| 9331 | `1d1a66b` | `--for 90s --nodes 2 --power-cuts --history 5000 --spill-at 32MiB --catch-up 45s` | 25,495 probes | clean |
| 9332 | `1d1a66b` | `--for 90s --nodes 4 --block-bytes 30000 --interval 100ms --finality-lag 60 --floods 1 --power-cuts` | 41,525 probes | clean |
| 9333 | `1d1a66b` | `--for 80s --nodes 3 --block-bytes 600000 --interval 1s --finality-lag 60 --stream` | 23,386 probes | clean |
| 9304 | `9cd0655` | `--for 2m --stream --block-bytes 120000 --nodes 4 --followers 1` | 49,298 probes | clean |
| 9305 | `9cd0655` | `--for 2m` | 66,169 probes | clean |
| 9315 | `9cd0655` | `--for 2m --bad-signer --stream --nodes 3` | 95 steps | clean |
| 9316 | `9cd0655` | `--for 2m --bad-signer --nodes 3` | 94 steps | clean |
| 9317 | `9cd0655` | `--for 2m --bad-signer --amid --nodes 4` | 50 steps | clean |
| 9324 | `9cd0655` | `--for 2m --damage --followers 1 --floods 1 --nodes 3` | 65,188 probes | clean |
| 9325 | `9cd0655` | `--for 2m --damage --stream --block-bytes 120000 --nodes 4` | 51,702 probes | clean |
| 9334 | `9cd0655` | `--for 80s --nodes 3 --block-bytes 600000 --interval 1s --finality-lag 60` | 22,150 probes | clean |
| 9335 | `9cd0655` | `--for 2m --bad-signer --amid --nodes 3 --power-cuts` | 45 steps | clean |
| 9341 | `9cd0655` | `--for 100s --floods 4` | 103,422 probes | clean |
| 9342 | `9cd0655` | `--for 100s --damage --followers 2` | 54,881 probes | **failed** `base`: **T** |
| 9343 | `9cd0655` | `--for 100s --followers 2 --interval 200ms --finality-lag 30` | 53,623 probes | clean |
| 9344 | `9cd0655` | `--for 100s --nodes 4 --block-bytes 30000 --interval 100ms --finality-lag 60 --power-cuts` | 43,353 probes | **failed**: r |
| 9345 | `9cd0655` | `--for 2m --bad-signer --amid --nodes 3` | 61 steps | clean |

Earlier, from `2ada27b` to `25da68d`, seeds 9101 to 9120 and 210 seeds of the swarm found no fault in the node. Seed 9117 failed only because no spill happened with `--history 4000`; with 5,000 they do.
Seeds 9110 to 9114 were the first with `--damage`, and the audit's rules objected to what a node may do while it builds its state again: show a lower head while `syncing`, tell subscribers nothing, and refuse a damaged block.
Those are now allowed on a damaged disk only. With the state's checksums switched off, `--damage` reported 381 violations, nearly all from crashes. One, a block that was not held, was not traced.

### Tests that changed since `fb2c16f`

- No limit, timing, workload or seed of the audit, the lab's checker, the swarm or the seeded tests was weakened. Scenarios now let 70% of hole punches work, which makes those with NAT easier; `sybil-unpunched` has none.
- The publisher's test had stopped bounding the upload, because its crowd asked in a way that is now refused outright. The crowd is served again, and the bound holds at 7 of 8 blocks.
  Its demand for two copies of each stripe, and two other tests, went with the features that they tested.
- `TestAStreamOfNewStrangersDoesNotHoldUpTheOnlyHonestPeer` is unchanged, but now passes without the two defences that it held.

The fixes for Q and R, and the additions to the audit, were written by the checker, and nobody else has reviewed them.

## Damaged files, again

Seeds 9342 and 9344 were run again after their fixes, and then others, on four cores that other work kept full. A seed decides the faults but not their timing, and the audit gained kinds of damage meanwhile, so runs of one seed differ.
**T** and **r** did not come back, and no run saw a wrong value, proof, root or event. All runs had `--for 100s --largest-value 2000`.

| Seed | Flags | `6e3d0c0` | `b443a17` | `6eea156` | `a9bec42` |
|---:|---|---|---|---|---|
| 9342 | `--damage --followers 2` | **failed**: 1, 2, 4 | **failed**: 3 | **failed**: 7, 8 | clean |
| 9344 | `--power-cuts`, as above | void | clean | | |
| 9351 | `--damage --followers 2` | stopped half-way | clean | | |
| 9353 | the same | | clean | | |
| 9361 | `--damage --followers 1 --finality-lag 6 --interval 200ms` | | **failed**: 5 | clean | |
| 9362 | `--damage --stream --block-bytes 120000 --nodes 4` | | **failed**: 3, 6 | clean | |
| 9363, 9364 | as 9342 and 9361 | | | clean | |
| 9365, 9366 | as 9342 and 9362, the second with a follower | | | | clean |

The finished runs with `--damage` made 668,222 probes and damaged 889 files. The void run's disks never came back from a failure, because a mount namespace that another program had made meanwhile held them.
Run `--power-cuts` in a mount namespace of its own where that can happen.

| | What was seen | Now |
|---|---|---|
| 1 | With `--allow-stale-start`, a node that had fetched its damaged state again was live for 50 ms at block 92. It had answered at 97 before, and held the blocks | fixed in `f217b50`, with a test |
| 2 | A node stopped because `checkpoint.new` was deleted before it was renamed | fixed in `b5ca14a`, with a test |
| 3 | A damaged block that a reorg had removed was refused as no longer retained | fixed in `5359e57`, with a test |
| 4 | A node that was paused before it had opened its port refused connections | the rule was wrong |
| 5 | A query was answered between two `syncing` statuses, across a pause of 35 s in which the refusal had lapsed | the rule was wrong |
| 6 | A node without `--checkpoint` had a base above 0, after it was given `blocks/` from a disk that had one | the rule was wrong: an earlier start's checkpoint counts |
| 7 | With `--allow-stale-start`, a node whose newest blocks were destroyed as it started was live below its former head | the rule now allows it, as it did for damage before a start. It is [a known limit](open.md#the-block-store-and-the-stages) |
| 8 | A node with `--checkpoint` at 123, given `blocks/` from a disk begun at 151, had no headers between the two | the same |

So five rules were narrowed, each for one case. Applied to the record of the first run, they still report 1 and 2.

## Cut-offs, repairs, and the last check

An independent check, by someone who had written none of the node, on four cores of the shared machine. It listed the promises from the documents first, and then found that the audit did not check these:

| Not checked before | Now |
|---|---|
| No node was ever cut off, so no refusal was seen to lapse | `--cut-offs`, and the rule `cut-off` |
| That damage is named, and then repaired | `reported` and `repaired` |
| That a sound disk is never called damaged, a valid block invalid, or an honest peer a liar | `sound` and `verdicts` |
| Files that are swapped, lengthened, another node's or an abandoned copy's; whole directories; `peers` and `node.key`; damage under a bad signer | `--damage` does all of these |
| Filters on `changes`, and a refusal to resume | `changes` and `resumes` |
| A certificate whose branch is withheld | a step of the signer |
| The exit codes of a full or failed disk | `exits` |

Each new rule catches a doctored record in the self-test. **No run saw a wrong value, proof, root or event, an invalid head, or anything lost from a sound disk.**

| | What was seen | Now |
|---|---|---|
| U | Ten seconds after a certificate whose headers were withheld, a node answered again, from a branch that the certificate ruled out. Found by reading after **V**, and then shown on real processes | fixed in `7461003`, with a test |
| V | With `--allow-stale-start` and a new `--checkpoint`, a node was live for 100 ms with a finalized block below that checkpoint. It could also go live before it had linked a certificate | the same |
| W | Of 157 ways to cut, zero, garble or flip the start of each file of a stopped node, 6 harmed `node.key` and stopped the node until a person removed it | fixed in `8216f0c`, with a test. A plain file in place of `admin.sock` still stops it, with exit code 78 |

The [attack on the protocol](attack-review.md#the-second-protocol-attacked-from-its-specification) found two more holes, both fixed.
One exception to promise 3 [remains](open.md#the-block-store-and-the-stages): a live node keeps answering while a certificate up to 3 blocks above its head is unlinked.

### Before the code was frozen

The 49 runs made 900,030 probes, with 5,656 starts, 510 pauses, 241 cuts, 3,612 harms to files, 167 disk faults and 1,527 reorg orders, and 1,145 steps of a signer. Some harms change nothing, as when a file replaces itself.
*D* stands for `--damage --followers 2 --largest-value 2000`. The audit changed between runs. In the swarm (simulated), 520 seeds with whole blocks and 200 streamed broke no promise.

| Seed | Node at | Flags | Size | Result |
|---:|---|---|---:|---|
| 9401 | `816b1d0` | `--for 2m` *D* `--nodes 4` | 48,949 probes | clean |
| 9402 | `816b1d0` | `--for 2m --damage --stream --block-bytes 120000 --nodes 4 --followers 1` | 49,740 probes | clean |
| 9403 | `816b1d0` | `--for 2m --bad-signer --amid --nodes 3` | 53 steps | clean |
| 9404 | `816b1d0` | `--for 2m --bad-signer --stream --nodes 3` | 84 steps | clean |
| 9405 | `816b1d0` | `--for 100s` *D* `--cut-offs` | 52,501 probes | clean |
| 9406 | `816b1d0` | `--for 100s` *D* `--nodes 6 --interval 200ms --finality-lag 6 --gap 60ms` | 26,473 probes | **failed** `live-only`: s |
| 9407 | `816b1d0` | `--for 2m --bad-signer --damage --nodes 3 --gap 60ms` | 90 steps | clean |
| 9408 | `816b1d0` | `--for 150s` *D* `--nodes 6 --interval 200ms --finality-lag 30 --gap 60ms --cut-offs` | 33,459 probes | clean |
| 9409 | `816b1d0` | `--for 150s --bad-signer --damage --amid --stream --nodes 3 --gap 60ms` | 129 steps | clean |
| 9410 | `816b1d0` | `--for 150s` *D* `--nodes 6 --history 2500 --block-bytes 1000 --gap 60ms` | 31,486 probes | **failed** `base`: **V** |
| 9411 | `756a2d2` | `--for 150s --followers 2 --largest-value 2000 --nodes 4 --block-bytes 30000 --interval 200ms --finality-lag 60 --gap 60ms --power-cuts --cut-offs` | 22,974 probes | **failed** `available`: t |
| 9412 | `756a2d2` | `--for 150s` *D* `--nodes 4 --stream --block-bytes 120000 --gap 60ms --cut-offs` | 23,504 probes | clean |
| 9413 | `756a2d2` | `--for 150s --followers 3 --largest-value 2000 --nodes 6 --gap 60ms --cut-offs` | 33,841 probes | clean |
| 9414 | `756a2d2` | `--for 150s` *D* `--nodes 4 --power-cuts --gap 60ms` | 19,355 probes | clean |
| 9415 | `756a2d2` | `--for 150s` *D* `--nodes 8 --interval 300ms --finality-lag 3 --gap 100ms` | 25,066 probes | **failed** `orders`: q |
| 9416 | `756a2d2` | `--for 150s` *D* `--nodes 6 --interval 100ms --block-bytes 500 --finality-lag 200 --gap 100ms` | 23,635 probes | clean |
| 9417 | `40493a4` | `--for 150s --bad-signer --damage --amid --nodes 4 --gap 80ms` | 52 steps | clean |
| 9418 | `40493a4` | `--for 120s` *D* `--nodes 3 --block-bytes 600000 --interval 1s --finality-lag 30 --gap 80ms --cut-offs` | 10,209 probes | clean |
| 9419 | `1f214d2` | `--for 150s` *D* `--nodes 5 --floods 1 --gap 60ms --cut-offs` | 43,442 probes | **void**: p |
| 9420 | `40493a4` | `--for 90s --nodes 3 --damage --history 5000 --spill-at 32MiB --catch-up 45s --largest-value 2000 --gap 60ms` | 13,301 probes | clean |
| 9421 | `40493a4` | `--for 150s` *D* `--nodes 8 --interval 300ms --finality-lag 4 --gap 100ms` | 28,079 probes | clean |
| 9422 | `816b1d0` | `--for 150s --bad-signer --nodes 3 --gap 80ms` |  | **failed**, as it should: **U** |
| 9422 | `1f214d2` | `--for 100s --bad-signer --nodes 3 --gap 80ms` | 94 steps | clean |
| 9423 | about `8216f0c` | `--for 150s --bad-signer --nodes 3 --gap 80ms --damage` | 102 steps | clean |
| 9424 | `1f214d2` | `--for 180s` *D* `--nodes 8 --interval 200ms --finality-lag 10 --gap 120ms --block-bytes 2000` | 29,374 probes | clean |
| 9425 | `1f214d2` | `--for 200s --bad-signer --damage --nodes 5 --gap 200ms` | 132 steps | clean |
| 9426 | `1f214d2` | `--for 180s` *D* `--nodes 8 --interval 1s --finality-lag 5 --gap 120ms --block-bytes 20000 --cut-offs` | 27,958 probes | clean |
| 9427 | `1f214d2` | `--for 180s` *D* `--nodes 8 --interval 500ms --finality-lag 40 --gap 120ms --block-bytes 2000 --history 300` | 27,869 probes | clean |
| 9428 | `1f214d2` | `--for 200s --bad-signer --damage --stream --nodes 4 --gap 200ms --power-cuts` | 103 steps | clean |
| 9429 | `1f214d2` | `--for 180s` *D* `--nodes 6 --interval 300ms --finality-lag 20 --gap 120ms --power-cuts --stream` | 21,928 probes | **failed** `live-only`: s |
| 9430 | `0ad5014` | `--for 180s` *D* `--nodes 8 --interval 200ms --finality-lag 70 --gap 120ms --block-bytes 2000` | 27,372 probes | clean |
| 9431 | `0ad5014` | `--for 200s --bad-signer --damage --amid --nodes 4 --gap 200ms` | 98 steps | clean |
| 9432 | `0ad5014` | `--for 150s` *D* `--nodes 4 --floods 1 --gap 60ms --cut-offs` | 49,872 probes | **failed** `retained`, `repaired`: o |
| 9432 | `a9bec42` | `--for 150s` *D* `--nodes 4 --floods 1 --gap 60ms --cut-offs` | 46,693 probes | clean |
| 9433 | `0ad5014` | `--for 180s` *D* `--nodes 8 --interval 500ms --finality-lag 10 --gap 120ms --history 0 --cut-offs` | 28,478 probes | clean |
| 9434 | `0ad5014` | `--for 200s --bad-signer --damage --nodes 4 --gap 200ms --power-cuts` | 105 steps | clean |
| 9435 | `0ad5014` | `--for 180s` *D* `--nodes 6 --interval 300ms --finality-lag 20 --gap 120ms --power-cuts --cut-offs` | 20,887 probes | clean |
| 9436 | `a9bec42` | `--for 180s` *D* `--nodes 8 --interval 200ms --finality-lag 20 --gap 120ms --block-bytes 2000` | 27,000 probes | clean |
| 9437 | `a9bec42` | `--for 150s --bad-signer --damage --amid --stream --nodes 4 --gap 200ms` | 103 steps | clean |
| 9438 | `a9bec42` | `--for 150s` *D* `--nodes 4 --gap 60ms --stream --block-bytes 120000` | 23,023 probes | clean |
| 9439 | `3f16709` | `--for 100s` *D* `--nodes 8 --gap 150ms --block-bytes 2000` | 14,013 probes | clean |
| 9440 | `3f16709` | `--for 100s` *D* `--nodes 8 --gap 150ms --block-bytes 2000` | 14,662 probes | **failed** `reported`: n |
| 9441 | `3f16709` | `--for 100s` *D* `--nodes 8 --gap 150ms --block-bytes 2000` | 14,031 probes | clean |
| 9440 | `3f16709` | `--for 100s` *D* `--nodes 8 --gap 150ms --block-bytes 2000` | 14,384 probes | **failed** `reported`: n |
| 9442 | `3f16709` | `--for 100s` *D* `--nodes 8 --gap 150ms --block-bytes 2000` | 14,173 probes | clean |
| 9443 | `3f16709` | `--for 100s` *D* `--nodes 8 --gap 150ms --block-bytes 2000` | 13,672 probes | **failed** `reported`: n |
| 9440 | `0911003` | `--for 100s` *D* `--nodes 8 --gap 150ms --block-bytes 2000` | 14,107 probes | clean |
| 9443 | `0911003` | `--for 100s` *D* `--nodes 8 --gap 150ms --block-bytes 2000` | 13,982 probes | clean |
| 9444 | `0911003` | `--for 100s` *D* `--nodes 8 --gap 150ms --block-bytes 2000` | 13,980 probes | clean |

| | Why it was not the node's fault | Now |
|---|---|---|
| s | The node had adopted a head signed after its start, and finality or a tie then took it to an older one before any status showed it live | `live-only` also counts the heads that the process had shown. Both records are clean under it |
| t | The process was paused for 35 s before it had opened its port | as 4 above; the record was clean under a slightly stricter form of that rule |
| q | The audit orders reorgs of 4 blocks, which `--finality-lag 3` forbids | nothing changed; the other rules held |
| p | The checker deleted the running devnet's directories by mistake | not repeated; 9432 has nearly the same flags |
| o | The node was given the whole `blocks/` of a disk that had run with `--history 1` | blocks that such a disk can have pruned are excused |
| n | The lost file held nothing that was needed: the end of a killed process's log or tree, or the manifest or checkpoint of a store without data | `reported`, which was new, leaves those out |

### On the frozen code

The 13 runs on `dd8decb` had fresh seeds. They made 208,198 probes and 402,904 flood answers, with 265,973 checks of values and 68,426 of proofs.
There were 799 starts, 81 pauses, 73 cuts, 435 harms to files, 51 disk faults, 344 reorg orders and 281 steps of a signer.
In the swarm (simulated), 300 seeds from 44000000 with whole blocks and 200 from 45000000 streamed broke no promise.

| Seed | Node at | Flags | Size | Result |
|---:|---|---|---:|---|
| 9501 | `dd8decb` | `--for 150s --followers 3 --largest-value 2000 --cut-offs --gap 40ms` | 43,545 probes | clean |
| 9502 | `dd8decb` | `--for 150s` *D* `--nodes 4 --gap 60ms --stream --block-bytes 120000 --cut-offs` | 22,490 probes | clean |
| 9503 | `dd8decb` | `--for 150s --bad-signer --damage --nodes 4 --gap 120ms` | 84 steps | clean |
| 9504 | `dd8decb` | `--for 150s` *D* `--nodes 8 --interval 200ms --finality-lag 20 --gap 120ms --block-bytes 2000` | 24,886 probes | **failed** `reported`: m |
| 9505 | `dd8decb` | `--for 90s --nodes 3 --block-bytes 1048576 --interval 2s --finality-lag 10 --gap 80ms --largest-value 2000 --power-cuts --followers 1` | 7,914 probes | **failed** `verdicts`: **X** |
| 9506 | `dd8decb` | `--for 150s --bad-signer --amid --nodes 3 --gap 120ms --power-cuts` | 58 steps | clean |
| 9507 | `dd8decb` | `--for 120s --floods 2 --followers 1 --largest-value 2000 --nodes 4 --gap 60ms` | 47,001 probes | clean |
| 9508 | `dd8decb` | `--for 90s --nodes 2 --power-cuts --history 5000 --spill-at 32MiB --catch-up 45s --largest-value 2000 --gap 60ms` | 10,358 probes | clean |
| 9509 | `dd8decb` | `--for 150s --bad-signer --stream --damage --nodes 3 --gap 120ms` | 73 steps | clean |
| 9510 | `dd8decb` | `--for 150s` *D* `--nodes 6 --interval 300ms --gap 120ms --power-cuts --cut-offs` | 19,389 probes | clean |
| 9511 | `dd8decb` | `--for 90s` *D* `--nodes 3 --block-bytes 600000 --interval 1s --finality-lag 30 --gap 80ms --stream` | 7,481 probes | clean |
| 9512 | `dd8decb` | `--for 150s --bad-signer --nodes 3 --gap 120ms` | 66 steps | clean |
| 9513 | `dd8decb` | `--for 150s` *D* `--nodes 8 --gap 120ms --history 300 --finality-lag 40 --cut-offs --block-bytes 2000` | 25,134 probes | clean |
| 9504 | `c7264de` | `--for 150s` *D* `--nodes 8 --interval 200ms --finality-lag 20 --gap 120ms --block-bytes 2000` | 25,491 probes | clean |
| 9505 | `c7264de` | `--for 90s --nodes 3 --block-bytes 1048576 --interval 2s --finality-lag 10 --gap 80ms --largest-value 2000 --power-cuts --followers 1` | 7,561 probes | clean |
| 9514 | `c7264de` | `--for 150s` *D* `--nodes 6 --gap 120ms --cut-offs --power-cuts` | 17,294 probes | clean |
| 9515 | `c7264de` | `--for 120s` *D* `--nodes 4 --gap 60ms --stream --block-bytes 120000 --cut-offs` | 18,318 probes | clean |

| | What was seen | Now |
|---|---|---|
| X | In the moment before a full disk stopped it, a node logged the finding `halted`, with the advice that the chain's signers disagree | fixed in `a127c37`, with a test |
| m | A node that is stopped while starting exits with 0 without saving its state, so the deleted file was in no checkpoint | not the node's fault: `reported` applies only after a full stop |

### Tests that changed since `3162d6a`

The hunks that take a line out of a test, a checker or a scenario were read, up to `dd8decb`. Most are renamings, or add cases. These are the rest.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `28b9dcd`: an answer is not held to a later status of a node that is building its state again | Yes: that status shows block 0, which bounds nothing | Yes, as far as a client can see. The earlier status still bounds it, and values are checked regardless. Its case for `"finalized"` had no test, and now has |
| `b62e962`, `6eea156`, `fb52fba`: rules 4 to 8 above | 4, 5, 6 and 8, yes. 7 asks less than before, but a node cannot know of blocks that were destroyed | Each excuse is held to its own case. That of 4 also covers a port that had opened and shut again, for as long as the pauses lasted |
| `852b4b6`: `TestHistoryYieldsToTheTip` takes its mean over 40 blocks, not 10 | **No.** At that commit it failed on one upload of 712 ms, against a usual 440, which was not traced | **No:** one late block weighed a quarter as much. It now holds the mean over both 10 and 40, and passes (`a53fe27`) |
| `0a95c7a`: scattered wants come from many hosts, for 200 rounds and not 500 | Yes: it passed without its defence | Yes. It and its new sibling were seen to fail without theirs, as were the two tests of hedging from `3616fe9` |
| `8dc588c`: the thin uplink of `TestInboundSlotsFollowTheUplinkUpAndDown` is no longer 0 | It held a floor that was lowered on purpose | Yes |
| `059d52b`: a full listener in the peer set's rig now answers a visit | Yes: the protocol says that it does | Yes |
| `bbbc0a4`: `TestAMeasuredUplinkIsProbedInSmallSteps` sends its second burst at the pace that is allowed | No, but it models a sender more truly | It has the same limits |
| `3f16709`: two tests of staying in the relay are gone | They went with their rule | |
| `7ce2531`: the tests of hole punching go through a circuit | They tested packets that are no longer sent | Yes, and circuits have tests of their own |
| `7ce2531`: `.ci/nat` waits for the dialler's log line, not for a refused packet | Yes: no packet is now sent in that case | Yes, by reading: it still waits ten blocks before it looks for forbidden packets. It was not run here |

Of the earlier changes that nobody had reviewed:

- The streamed swarm's 96 s more to heal (`f98090c`) is what 12 MB take on 1 Mbit/s, and applies only where a reorg can reach genesis. It is stricter than the faster link that it replaced. All nodes of such a scenario get the time, though only the thin one needs it.
- The audit's excuses for damage (`9cdad04` and before) are each the promises' own, but they last until the disk is wiped. On such a disk a needless refusal passes unless it is long, and `survives` does not apply to the first start after damage. Runs without `--damage` hold both.
- The fixes for Q and R were read, and look right. Those for K, M and N were not read.

Nobody else had reviewed this checker's own changes to tests when this was written: the rules under s, o, n and m; the restored test of history; `TestAFloodOfShortDatagramsEndsTheConnection`, which now floods with distinct datagrams;
and the lab's checker, which allows the refusal of **U** to last if the node names it and a certificate bears it out. The next section does.

### The same changes, reviewed by someone else

This reviewer had written neither the node nor any of these tests, and read them at `a06ae0f`. Six had lost some strictness, and have it again.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| s: `leftFreshHead` (seeds 9406, 9429) | Yes: promise 3 asks that a fresh head was adopted, not that it is still the head | Yes. The process must itself have shown that head earlier, and fork choice or finality must allow the step from it |
| o: `CopiedPruning` (9432) | Yes: a whole `blocks/` from another disk is an old disk | **No.** Any single file from that disk, even one of the state, excused every final block until the next wipe, in `repaired` too. Only a whole `blocks/` now does |
| 8: `retained` and `CopiedCheckpoint` | Yes, likewise | **No**, for the same reason, and narrowed in the same way |
| 7: `startedWithoutBlocks` | Yes, for damage during the start. It is a known limit | **No.** Any damage since the last wipe, even to `peers`, excused a stale start that had lost saved blocks. Only damage during that start now does, and a test holds that |
| n, m: `reported` leaves out spare files and unfinished starts | Yes | Yes, by reading. It still applied 7 times in seed 9432 |
| `SaysUnlinked` in the lab's checker | Yes: it demanded a lapse that promise 3 forbids | Yes. It needs the node's reason and a certificate that bears it out, and a test holds the second |
| `TestAFloodOfShortDatagramsEndsTheConnection` | Yes: it demanded that a replay end an honest peer's connection | Yes: as many datagrams, and the same verdict. It and the test of replays were seen to fail without their defences |
| `TestHistoryYieldsToTheTip` | No | Yes, since `a53fe27`: the first ten blocks have their old limits. The late upload is still not traced |
| `TestAMeasuredUplinkIsProbedInSmallSteps` | Yes: its sender claimed to be held back, yet sent below its limit. The node now takes such a burst for a link that has grown, and the old test would fail with 2.03 times the rate | **No.** The burst had shrunk from 140 chunks to 30, and so ended before that new rule could apply. It now has 30, 60 and 140, and the first two fail without the cap |
| `site_test.go` | No: the rule changed, and ranks now wait only after losses. The old case, without losses, is a test of its own with a shorter limit | **Nearly.** The second of losses had been added to the time allowed, and is now taken out of it |
| The test of an honest peer among drippers | No | Stricter: the old case and two more, with the same limit |
| `TestJunkDoesNotPassForProgressBelowTheTipEither` | Yes: a timeout met its limit | Stricter, with 1.5 s for 4. It was seen to fail without its defence |
| `3f16709` deletes two tests | One held only the rule that was removed | **No.** The other, of leaving a stream that drains the uplink, holds without that rule. It is back, unchanged |
| The rules that were deleted from `caba4c6` to `3fcecef` | | No test was changed or deleted with them |
| The emulator's test of order | It was too lenient | Stricter: it holds the order between hosts too. Its new sibling was seen to fail without the fix |
| `TestHarmToFilesCostsOnlyWhatWasInThem` (`45fd2e4`) | No | Stricter: the same 40 seeds and two more. Without the fix it fails at the first of those |

With the narrowed rules, seeds 9342 and 9432 were clean at `a06ae0f`, in 38,978 probes with 159 harms to files (`--for 100s --damage --followers 2 --largest-value 2000 --gap 60ms`).
So were 9601 and 9602, without followers, in a build whose every harm drew on an older or abandoned disk: 36,851 probes and 110 harms.

### After the fixes that followed the freeze

The first checker ran fresh seeds once more, with the narrowed rules, after `45fd2e4` and `a06ae0f`. 200 seeds of the swarm from 46000000 (simulated) broke no promise either.

| Seed | Node at | Flags | Size | Result |
|---:|---|---|---:|---|
| 9521 | `9092ff2` | `--for 140s` *D* `--nodes 8 --interval 200ms --gap 120ms --block-bytes 2000` | 23,015 probes | clean |
| 9522 | `9092ff2` | `--for 110s` *D* `--nodes 4 --gap 80ms --stream --block-bytes 120000 --cut-offs` | 13,180 probes | clean |
| 9523 | `9092ff2` | `--for 150s --bad-signer --damage --amid --nodes 3 --gap 120ms` | 62 steps | clean |
| 9524 | `9092ff2` | `--for 120s` *D* `--nodes 5 --gap 120ms --cut-offs --power-cuts` | 12,312 probes | clean |
| 9525 | `9092ff2` | `--for 120s --followers 2 --largest-value 2000 --gap 80ms --cut-offs` | 18,664 probes | clean |

## The closing check

This checker had written none of the node, and none of the tests that follow.

### The refusal for a certificate just above the head

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `b7de58f`: the test of a block that was never published | Yes. It demanded an answer while a certificate above the head was unlinked, and promise 3 has no such exception | Yes. It fails on the old node, and also on one that refuses for a certificate that is linked. The new case "one just above it" fails on the old node too |
| `9cebc57`: the lab's checker | Yes. Of 60 seeds from 61000000 the old checker fails 2. Both have a finality lag of 0, and answer the same share of queries before and after | As strict as a status allows: it needs the node's reason, and a certificate above the head. It cannot tell whether the headers had come, which the tests of `stages` do. The change had no test, and now has three cases |
| `9cebc57`: the audit's `cut-off` | Yes, likewise | Yes, by reading. `available` still has the old figure of 4 blocks, so it asks more than promise 3 does. It has raised no false alarm, even with a finality lag of 4 |
| `94a44ab`, `21b4144` | They were too lenient | Stricter, by reading: they narrow excuses, and restore a limit and cases |
| `4058bb6`: five tests of the peer set, adapted to AutoNAT | They used a field of the hello that is gone | Yes. They have the same limits, and each was seen to fail without the code that it holds |

The share of queries answered was measured at `9cebc57`, and with its rule put back as it was before `b7de58f`. The devnets had 4 nodes on loopback, which were asked 5,900 to 8,700 times in 20 s.
The simulated networks had 40 nodes, half of them at home, with seed 1. *Eager* stands in for hostile peers that race each certificate ahead of its header: every node passes it to all its peers at once.

| Network | Blocks | Rule | Finality lag 0 | 1 | 900 |
|---|---|---|---:|---:|---:|
| devnet | 1 MiB every 2 s; 4 KB every 50 ms | before | 1 | 1 | 1 |
| devnet | the same two | after | 1 | 1 | 1 |
| simulated | reference blocks every 2 s | before and after | 1 | 1 | not run |
| simulated | 20 KiB every 100 ms | before and after | 1 | 1 | 1 |
| simulated, eager | the same two | after | 0.9999 | 1 | not run |

A peer cannot forge a certificate, so it can only deliver a true one early. The refusal then lasts until any peer delivers the headers. A node with no honest peer refuses for good,
as it did before for a certificate 4 blocks ahead. The node also refuses if its head is itself final, where only conflicting certificates could make an answer wrong. No hostile peer was run against a real node.

AutoNAT was read once as an attacker would, and no way was found to make a node dial a forbidden address, or dial without bound. A grant is spent before a third party's dial is paid for,
so four admitted peers can use up one node's dial-backs. Those who are refused then ask another peer.

### Runs on the last commits

Up to six ran at once on four cores. **None saw a wrong value, proof or root, or an invalid head.** Seeds were fresh, but for the repeats after a fix.
In the swarm (simulated, at `7c80ff1`), 150 seeds from 71000000 with whole blocks and 60 from 72000000 streamed broke no promise.

| Seed | Node at | Flags | Size | Result |
|---:|---|---|---:|---|
| 9701 | `9cebc57` | `--for 100s --nodes 4 --interval 100ms --finality-lag 4 --gap 40ms --cut-offs --largest-value 2000` | 26,076 probes | clean |
| 9702 | `9cebc57` | `--for 100s` *D* `--nodes 4 --finality-lag 4 --gap 60ms --stream --block-bytes 120000 --cut-offs` | 16,756 probes | clean |
| 9703 | `9cebc57` | `--for 100s --bad-signer --amid --nodes 3 --gap 120ms` | 45 steps | clean |
| 9711 | `7c80ff1` | `--for 120s` *D* `--nodes 5 --gap 120ms --cut-offs --power-cuts` | 13,054 probes | clean |
| 9712 | `7c80ff1` | `--for 120s` *D* `--nodes 4 --gap 80ms --stream --block-bytes 120000 --cut-offs --power-cuts` | 14,651 probes | clean |
| 9713 | `7c80ff1` | `--for 140s --bad-signer --damage --amid --nodes 3 --gap 120ms` | 84 steps | clean |
| 9714 | `7c80ff1` | `--for 140s --bad-signer --stream --damage --nodes 3 --gap 120ms --power-cuts` |  | **failed** at step 84: l |
| 9715 | `7c80ff1` | `--for 120s --followers 2 --largest-value 2000 --gap 80ms --cut-offs --power-cuts` | 17,425 probes | clean |
| 9716 | `7c80ff1` | `--for 120s` *D* `--nodes 8 --interval 200ms --gap 120ms --block-bytes 2000` | 19,562 probes | clean |
| 9717 | `7c80ff1` | `--for 120s --followers 2 --largest-value 2000 --nodes 4 --gap 80ms --stream --block-bytes 120000 --cut-offs` | 13,920 probes | clean |
| 9718 | `7c80ff1` | `--for 140s --bad-signer --nodes 3 --gap 120ms` | 82 steps | clean |
| 9719 | `7c80ff1` | `--for 90s --nodes 3 --block-bytes 1048576 --interval 2s --finality-lag 10 --gap 80ms --largest-value 2000 --power-cuts --followers 1` | 7,790 probes | clean |
| 9720 | `7c80ff1` | `--for 120s` *D* `--nodes 4 --interval 100ms --finality-lag 4 --gap 80ms --cut-offs` | 16,549 probes | clean |
| 9721 | `7c80ff1` | `--for 140s --bad-signer --amid --stream --nodes 3 --gap 120ms --power-cuts` | 101 steps | clean |
| 9722 | `7c80ff1` | `--for 120s` *D* `--nodes 6 --interval 300ms --gap 120ms --power-cuts --cut-offs` | 15,557 probes | clean |
| 9723 | `7c80ff1` | `--for 100s --floods 2 --followers 1 --largest-value 2000 --nodes 4 --gap 60ms` | 26,801 probes | **failed** `exits`: **Y**. The hung node was ended by hand, for its stacks |
| 9724 | `7c80ff1` | `--for 120s` *D* `--nodes 8 --gap 120ms --history 300 --finality-lag 40 --cut-offs --block-bytes 2000` | 21,013 probes | clean |
| 9725 | `7c80ff1` | `--for 140s --bad-signer --damage --nodes 4 --gap 120ms` |  | **failed** at step 8: **Y** |
| 9726 | `7c80ff1` | `--for 120s` *D* `--nodes 4 --gap 80ms --stream --block-bytes 120000 --finality-lag 6 --power-cuts` | 15,376 probes | clean |
| 9727 | `7c80ff1` | `--for 90s --nodes 2 --power-cuts --history 5000 --spill-at 32MiB --catch-up 45s --largest-value 2000 --gap 60ms` | 12,381 probes | clean |
| 9728 | `7c80ff1` | `--for 90s` *D* `--nodes 3 --block-bytes 600000 --interval 1s --finality-lag 30 --gap 80ms --stream` | 8,152 probes | clean |
| 9729 | `7c80ff1` | `--for 140s --bad-signer --amid --nodes 3 --gap 120ms --power-cuts` | 74 steps | clean |
| 9714 | `7c80ff1`, with l fixed | `--for 140s --bad-signer --stream --damage --nodes 3 --gap 120ms --power-cuts` | 115 steps | clean |
| 9730 | `9f6653b` | `--for 120s --followers 2 --largest-value 2000 --nodes 5 --interval 200ms --finality-lag 8 --gap 80ms --cut-offs` | 20,732 probes | clean |
| 9731 | `9f6653b` | `--for 120s` *D* `--nodes 5 --gap 120ms --cut-offs --power-cuts` | 13,005 probes | clean |
| 9732 | `9f6653b` | `--for 120s` *D* `--nodes 4 --gap 80ms --stream --block-bytes 120000 --cut-offs` | 14,633 probes | clean |
| 9723 | `b0c1991` | `--for 100s --floods 2 --followers 1 --largest-value 2000 --nodes 4 --gap 60ms` | 37,981 probes | clean |
| 9725 | `b0c1991` | `--for 140s --bad-signer --damage --nodes 4 --gap 120ms` | 95 steps | clean |
| 9741 | `b0c1991` | `--for 100s` *D* `--nodes 6 --gap 120ms --cut-offs --power-cuts` | 13,412 probes | **failed** `exits`: **Z** |
| 9742 | `b0c1991` | `--for 100s` *D* `--nodes 4 --gap 80ms --stream --block-bytes 120000 --cut-offs --power-cuts` | 11,805 probes | clean |
| 9743 | `b0c1991` | `--for 110s --bad-signer --stream --amid --damage --nodes 3 --gap 120ms --power-cuts` | 90 steps | clean |

| | What was seen | Now |
|---|---|---|
| Y | A node hung for good while it started. A peer had connected before the circuit relay was up, and its connection waited for the start under a lock that the relay needs. The stacks of 9723 show that; 9725 has the same symptom | fixed in `b0c1991`, with a test that fails without it. In 9723 no rule caught the hang itself: the run just did not end |
| Z | The scrub had found a node's state damaged, and SIGTERM came before the next block, which would have begun the repair. The node exited with 1, naming the damage, where the audit wants 0 | **open**. It was not run again |
| l | A node came back from a power cut at block 0. The audit had overwritten one of its logs 47 s earlier without a sync, and the cut left that file empty. The same happens with no node running | not the node's fault: it reported the file, and was back at its head in 1 s. The audit now syncs its damage in a signer's run too (`2e5f124`), which someone else checked |
