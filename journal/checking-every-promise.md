# Checking every promise after the last change

A tester, a model that had written none of the product, listed the promises, hunted for an hour, and then ran every check once at `34e3a197`. [The results](../results/promises.md) have the verdicts.

## The list

It read the five promises, the manual and the changelog against [the list](../lab/outside/PROMISES.md). That already had the rules record, remembered history, patches, health and settled finality.
It lacked 15, which are now P104 to P118: the signers' part in records, wallets and `tessel-signer`, the cap on upload, state history, upgrades, the group's runbook, encrypted blocks, balancers, the browser's verifier and the tools.
None was outdated. The manual's finer sentences, such as each limit of the RPC, got no verdicts of their own. [An earlier check](last-check.md) gave them those.

## What the outside check could not see

- **The storm began only at block 0.** `--height` now moves its chain, and `--caps` gives nodes an upload limit. The judge reads a chain from block 0 as before.
- **No job tried** remembered history, a hung disk at a node, `maxFinalAge`, patches, a disk without room for two states, or the cap. `upkeep.py` does, by hand. All six held.
  `no-room` first failed twice by its own fault: its peer still held the missed blocks, and then lacked their headers.
- **No node skipped ahead in a storm,** though the fault `away` is meant to make it. A pruned node answers for a block until its log of 64 MiB is deleted, and a storm's chain seldom fills one.
  A build with `defaultSegmentBytes` at 512 KiB, by `go build -overlay`, cures that. The scenario `skips` does skip with the usual build.

## The hunt

These ran at `519090a1` and at later commits before the last, on a machine with three times more work than cores.

| Runs | Seeds | Found |
|---|---|---|
| Three storms with 200 to 300 s of faults, two on a moved chain | 43201, 43203, 43204 | nothing, and no skip |
| Six with small logs, and 19 skips | 43231 to 43234, 43236, 43238 | [B4320](bugs/B4320-kill-during-an-early-download.md), in the first |
| The store's storm with small logs; a group that changes members and keys; the EVM storm | 43237; 43221; 43220 | nothing |

The nine storms had 5,075 starts and 97,062 answers. The tester fixed B4320 itself, so nobody independent has checked that fix, or its changes to the storm.

## The last run

Other programs took most of its cores for eight minutes. Their idle priority did not help, since Linux shares the processors between terminal sessions first.
So the long storms signed only 350 to 660 blocks each, and the one with small logs had no skip. A further one on calmer cores had 5, and 10,133 right answers (seed 74040).

The results list four alarms. In the group's, both members logged that leaders were lost as soon as they were elected. In the EVM storm's record, each of the 170 missing transactions follows a refused one of its sender, and the other 11,735 accepted ones are in blocks.
Only `narrow.py site` failed on calmer cores too. Its shared link stayed nearly full, at 4.1 to 5.3 of 5.5 Mbit/s. With seed 7301 at `7f347c3c` no node had been over 1.9 s behind. Four more runs, side by side on seven idle cores each, show that the release breaks P42 there too. So it is counted under [B39](bugs/B39-sites.md), and not as a regression.

| Nodes over 5 s behind in the last third; the worst | Seed 74020 | 7301 |
|---|---|---|
| `2b9624e6` | 1; 5.1 s | 0; 2.9 s |
| `28fb20fa` | 2; 5.9 s | 2; 7.3 s |
| Until the last node was first at the tip: `2b9624e6`; `28fb20fa` | 65; 41 s | 37; 57 s |

For promises that no job holds, it ran the tests of keys in `e2e`, `node`, `client` and `internal/core`; those of moving, balancers, IPv6 and the dashboard in `e2e`; five of `e2e/releases`; and those of `engineapi`, the crawler, `segment`, `seal`, `proof`, the RPC and the lab's reports, without most of the marked ones.
They passed, and so did `.ci/browser`. A run of many more was stopped for want of cores. Two scripts failed:

- `.ci/nat` gave up waiting for a hole punch while it was starved, and passed in a second run.
- `.ci/second-client` failed every time, since its test sent a false path of nonces. It passed with `35517cfd`, which changes only that test.

**Not run:** the simulator, the open bugs' own tests, the race detector, a real disk, and more than about 40 nodes.

## Earlier times from a restart to live

This is the time from reaching the block that was the tip at the restart until the node is live. It is the last of three in a line.

| Case | Blocks | Restarts | Median | Worst |
|---|---|---|---|---|
| It restarts alone | 100 ms | 18 | 0.16 s | 0.31 s |
| The same | 500 ms | 18 | 0.3 s | 0.75 s |
| Two or all three restart | 100 ms | 36 | 0.35 s | 0.88 s |
| The same | 500 ms | 36 | 0.44 s | 0.82 s |
| Ten liars tamper with the nonces of the other two | 100 ms | 36 | 1.9 s | 5.5 s |

The first four rows meet the goal of 1 s and two blocks. Each is three runs of the restarts of `prompt-proof` at `0eabeeb2`, timed by the clock on a busy machine. The last is from `200ef03e`.
