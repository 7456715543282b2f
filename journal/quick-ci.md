# The whole CI, side by side

[choosing-what-ci-runs.md](choosing-what-ci-runs.md) has since replaced the aim of 15 minutes, and shortened the race lane.

CI took 45 to 53 minutes on 32 cores, as 21 steps in a row, and ran two of the outside check's jobs. `go test ./...` took 17 min 38 s on two cores.
The aims were 15 minutes and 5, with the whole outside check, no test dropped or shortened, and no retry.

**The first aim is missed.** At `e1650504`, from a fresh clone with an empty build cache, the 5,155 jobs took 19 minutes and 27,200 CPU seconds on 32 quiet cores.
All but one had ended after 16. That one is `thin/crowded-site`, in which the network collapses ([B39](bugs/B39-sites.md)) and every late node plans its growing backlog again and again.
The second aim is met: `go test ./...` took 2 min 6 s on two cores at `1633fb43`.

The other figures here are from a shared machine of 32 cores, mostly with 200 to 300 runnable threads. So they are in CPU seconds, and even those are too high:
four simulated worlds whose comment says "about two minutes" took 310 s each.

## The roofline

One whole run, of 4,958 jobs:

| Lane | CPU seconds | The largest part |
|---|---|---|
| race | 11,980 | five tests of 280 to 410 s |
| full | 8,670 | two tests of `lab/steady`, 3,990 s |
| outside | 5,380 | `stalled`, 550 s |
| builds | 1,000 | Go's cache was mostly warm |
| swarms | 700 | |
| scripts, linters, plain `go test` | 1,130 | the release for four platforms, 340 s |
| **all** | **28,870** | |

That is **15 minutes of 32 cores that never idle, and 4 hours of two**. Three tests were cut off by the runner's limit, so a little is missing.
No scheduler can beat that. A machine of two cores can run `plain`, `lint` and the jobs that a change touches, but the whole does not fit in 90 minutes below about six cores.

## What each change gained

| Change | Gain |
|---|---|
| The mark `Slow` on 310 tests, and one seed of each sweep | A plain `go test ./...` went from 1,250 to 240 CPU seconds, and took 3 min 5 s on two busy cores |
| A process for each test, the longest first | The race step waited for the serial tests of `internal/stages`, by an estimate 25 minutes. Now the longest serial job has about 6 minutes of CPU |
| All lanes at once | The outside check waits for 7,000 s, and CPU-bound jobs use that time |
| One `tessel` for all tests of `e2e` | 5 CPU seconds in each of 90 processes |
| Compiling only the chosen jobs' packages | 2 CPU seconds for one small package, where all of them took 220 |

The `full` lane repeats the quick tests of the plain run, for about 200 CPU seconds. In return the runner need not recognise a mark in the source, so none can hide a test.

## Two queues

A test on the real clock fails if it waits too long for a core. With 250 runnable threads, two tests of `jsonrpc` and ten jobs of the outside check failed; the two passed on calmer cores.
So such a job reserves twice the cores that it uses on average. CPU-bound jobs run at a low priority, and stay off three eighths of the cores.

Pinning the real-clock jobs too was not built. Their reservations add up to over 21,000 core-seconds, eleven minutes of the whole machine, and half of that would idle. A pinned node also sees fewer cores, which changes what is tested.

## What failed, and wrong guesses

- **The estimate was 14,000 CPU seconds, and 5,300 for the outside check.** It left out the `Long` tests, which take about 6,500.
- **Leaving Ed25519 uninstrumented** under the race detector: five tests took 170 CPU seconds before and 183 after. The time is in the detector's checks of our own memory.
- **`GOGC=400`**: 58 CPU seconds before and 55 after on five tests, within the noise, for twice the memory. With two threads as well it was 50.
- **A node built with `-race` cannot be held to a bound on memory.** It took 584 MiB in `TestANodeAmongHostilePeers`, so that one test still starts ordinary nodes.
- **A node warns of any `TESSEL_` variable that is not a setting.** Three tests that count its lines failed once they ran with `TESSEL_MARKED`, and now clear it.
- **One sweep asserts a total over its seeds**, and failed with one. It is `Slow` instead.
- **Five workers for `crowded-site`** hardly helped. Towards its end it kept under two cores busy.

## Where the rest could come from

To fit in 15 minutes, `crowded-site` must be cured, and about 2,500 CPU seconds must go. None of these was tried.

- Under the race detector `internal/stages` takes 4,200 s. In two of its long tests, 65 and 90% of the time goes to reading undo records for answers at the finalized block. [The swept store](swept-state.md) replaces that code.
- The release for four platforms takes 600 s to compile.
- The outside check takes 5,900 s. How much of that is its own Python has not been measured.

## What the first whole runs found

Each of three whole runs, and half a fourth, failed in one or two jobs on the real clock, never the same. Each had a cause:

| Job | Cause |
|---|---|
| `storm-fast` | A fetched base aged from the node's start, and not from its header |
| `TestANodeKilledInEachStage…` | The test signed its last block before the node's nonce had arrived |
| `unsigned-flood` | With over two old certificates at once, the node filed some whose heights it had applied |
| `damage` | Its judge did not allow the one documented step to a state that was fetched anew. It now does, if that run's log shows the new base. A second model checked that change |
| `TestNodesThatShareAnIdentitySaySo` | A signal just as a start ended stopped the node without closing it |
| `TestEveryMemberCanBeReplaced` | By the logs and Raft's code, the leader missed a new voter's answer to its own promotion. An entry now follows that change. The race was not reproduced |
| `TestADevnet` | A killed node's pid, which the test had seen to be free, was taken by another program |

So more such rare failures are to be expected.

With the new state store and `crowded-site` cured, a whole run takes about 23,500 CPU seconds. The first two took 16 and 15 minutes, with a warm build cache and other work beside them.
The second failed in three races of the outside check's own rig, and in one of the RPC port: a connection that was displaced just as it was being refused got no answer at all. That showed in 3 of 1,440 runs of its test before the fix, and in none after.
The third passed, in 14 min 23 s. In the fourth, `TestNothingKeepsAConnectionThatHasEnded` waited a minute in vain. Of 37 connections that were still held after 12 s, 34 went within 3 s once Go was made to drop its stopped timers.
The test now does that, with the same limit. Nobody else has checked this change, and the other three were not traced.

## Looking for two more minutes

23,500 CPU seconds are 12.2 minutes of 32 cores. The reservations of the jobs on the real clock are another bound, of about 11 minutes, and the longest of them began only once every test had been compiled twice.
Each gain below is from one or two samples on busy cores. The last column is an estimate from `lab/ci/costs.txt`: **no whole run has been timed with them.**

| Change | Measured | For a whole run |
|---|---|---|
| `tessel` is built before the tests, and the first builds have every core | | the outside check starts about a minute sooner |
| Two threads for a simulated test, but four in `internal/storage` | a test under the race detector: 29.8 CPU seconds with four, 26.3 with two, 22.5 with one | 700 s of CPU |
| The outside check runs on Debian's Python. pyenv's is built without optimizations | Python was 53% of a storm. Its judge took 3.9 s, and now 2.5 | 700 s |
| Python seldom makes a full collection | the judge again: 3.3 to 2.7 s | 100 s |
| Huge pages for `lab/steady` | 4% on a small scenario; [18 to 33% on large ones](worlds.md) | 500 s |
| `script/clocks` and the mirror's tests use programs that are built already, and `go test` does not vet again | `script/clocks`: 82 to 20 s | 100 s |
| Three priorities in place of two, and fewer threads for `lab/steady` | the longest serial tests had got 55% of a core | they end sooner |

These gained nothing under the race detector: `clear_shadow_mmap_threshold`, huge pages for the heap and its shadow, and `GOGC=400` again.
What is left: 30 to 40% of the long tests of `internal/stages` is `checkAnswers` reading every key from the store, and about 40% of a storm's clients is `http.client` and `shapes.py`. The profile of `lab/steady` is flat.
