# Choosing what CI runs

A whole run was 27,600 CPU seconds, so nobody could afford it for one change. And 3,019 of its jobs ran on the real clock, on cores that they shared with CPU-bound ones.
[quick-ci.md](quick-ci.md) aimed at the shortest whole run. This page replaces that aim with two others: three minutes for one's own change, and time to spare for the run that decides.

## One change

`-changed` follows imports through every module, the imports of tests, embedded files, the programs that a job starts, and each path outside its folder that a package's source names.
Only what the scripts and the outside check use is written by hand, in `lanes.go`. A path that a test puts together from parts without `../` would be missed; a whole run still has every job.

**Imports alone do not get near three minutes.** The node imports every policy, and nearly all that is dear runs the node. A change to the relay can affect 2,339 of 6,351 jobs, for about 32,000 core-seconds: over two hours of four cores.
So it always runs the linters and the tests of the changed packages. It ranks the rest by cost, times three for each step from the change and for the race detector, takes them while they fit, and prints what it has left out.

One run each, on four cores of a machine with a load of 17 to 220, after adding a function to the file:

| Change to | Took | CPU seconds | Of those, builds | Jobs run | Affected, but left out |
|---|---|---|---|---|---|
| `relay/window.go`, with a cache that was partly cold | 3 min 11 s | 650 | 296 | 535 | 1,804 |
| `stages/liveness/rule.go` | 1 min 57 s | 382 | 172 | 694 | 2,945 |
| `sync/fetch/plan.go` | 2 min 33 s | 400 | 126 | 227 | 1,874 |
| `peers/peerset/set.go` | 2 min 19 s | 379 | 135 | 404 | 2,077 |

What is left out includes nearly all of the outside check, `e2e`, `lab/steady` and the swarms. **So it is a first check, and no stand-in for a whole run.**
A change to `internal/stages` itself, `internal/core` or `statedb` takes longer, since their own tests cost 700 to 1,100 CPU seconds. So does the first run with an empty cache.

Go keys its cache by a package's folder unless paths are trimmed, so `.ci/run` and `lab/outside/build.py` set `-trimpath`. The earlier releases, which are unpacked to a new folder each time, are then compiled once.

## The race detector

A test runs whole under the race detector if any of these holds:

- it runs on the real clock, as every package does that is not listed as simulated;
- it is in `internal/storage`;
- its own body, or any code of its package or of that package's test helpers, starts a goroutine or asks for several `Workers`;
- its file passes empty `Options`, with which the simulator takes a worker for each core.

The runner reads that from the source in every run. Of the other tests, the quick ones still run there with one seed, as a sample of how they call their imports. All run in full without it.
The race lane's jobs of 5 s or more went from 11,040 to 4,990 CPU seconds, 3,000 of them in `internal/stages`, whose tests run the store inline. The two figures are from different runs on busy cores.

- **By imports, no package is free of goroutines:** `chain` starts one to hash a large block. So the rule looks at a package's own source.
- **The first rule lost `TestASeedGivesOneRecordOnAnyNumberOfCores`,** the one long test that is there to run nodes on several of the simulator's workers. Hence `Workers`, which also keeps the peer set's 730 s.
- **The second rule lost the slow tests of the swarms and adversaries,** which take the default number of workers, and are where two nodes would share memory by mistake. Hence `Options`, which puts back about 1,400 CPU seconds.
- **What is given up:** slow tests whose only goroutines are those of an import, such as the state's upkeep in `internal/stages/memory_test.go`.

## The run that decides

The schedule was played with each job's time from `costs.txt`, 90 s for each large build, and 32 cores. **These are estimates.** The first row is the division without `CI=true`, for which runs with a warm cache took 13 to 16 minutes before the change to the race lane.

| Cores set apart | Reserved for the real clock | CPU-bound jobs end after | All end after |
|---|---|---|---|
| 12 | 32 | 12 min | 18 min |
| 12 | 12 | 12 | 45 |
| 16 | 16 | 14 | 33 |
| 20 | 20 | 18 | 27 |
| **22** | **22** | **21** | **24** |
| 24 | 24 | 23 | 23 |

The jobs on the real clock reserve 27,200 core-seconds, and use about half of that. Before, they reserved 32 cores and had 12 to themselves.
With `CI=true` every reservation is backed by a core that no CPU-bound job may use. Reserving 12 of 12 has the same ratio, and takes 20 minutes more. 22 leaves the CPU-bound jobs, which are the harder to estimate, some slack.
A test plays this schedule, and fails beyond 45 minutes. Two cores run the same jobs in about three and a half hours.

Whether this ends the rare failures is not known: starving a core reproduced none of them.

**A network namespace for each job was not built.** The outside check and the test of NAT have their own, and `testport` already keeps the other tests' ports apart. It would need root for every test, and cut off the jobs that fetch packages.
