# A trial of the checks, and of the simulated network since `28fb20fa`

A tester (a model) who wrote none of it reviewed the CI's runner, the judges, the lists of bugs and the bounds of `lab/steady`. All figures are simulated.

## Why the stalls drew other chances

At `28fb20fa`, the timer of a refusal's lapse woke the stages once in 10 s, with nothing for them to do. The new budget looks at its clock without waking them. That moves a node's next plan, and the rest is chaos.

- With only `28fb20fa`'s budget put back, today's program gave every node of `crowded-site` the same head as the release at every block of the 30 s that were compared. Without that, the two part between 8 and 16 s.
- With only that waking taken out, the release gave today's result in two of four draws of `crowd-at-the-only-peer`, and today's first 30 s in the others. In `crowded-site` it gave a third run, which was in time.
- Wrong guesses: the prover's `Recheck` and the budget's look every 250 ms changed nothing in two draws of `crowd-at-the-only-peer`. The bound on unsaved blocks needs a commit of 500 ms, which these disks never take.

Putting the idle timer back might restore the release's lucky draws. That would be choosing a seed inside the product, so it was not done.

## Release against today, over the same draws

| Draws beyond the former bound | `28fb20fa` | Today |
|---|---|---|
| `crowd-at-the-only-peer`, takes 0 to 15 | 8, with a mean lag of 26.7 s | 6, with 26.9 s |
| World 20159, takes 0 and 1 | take 1 | take 1 |
| `crowded-site`, takes 0 to 7 | 4: takes 2 to 5 | **7: all but take 5** |

**Today's program misses more often in `crowded-site`.** Chance gives so great a difference, in that direction, about one time in seven. No cause was found: a node that has never been live refuses whatever its budget says, so for most of these sites only the idle waking differs. But 4 of 4 further draws of today's were late too, which makes 11 of 12 against the release's 4 of 9. So a regression seemed more likely than not. [Later draws](bugs/B39-sites.md) did not bear that out.

| Test | Now | As strict as at `28fb20fa`? |
|---|---|---|
| World 20159 | The former bound is back | Yes |
| `crowd-at-the-only-peer` | The mean of 16 draws must keep the former bound | Yes: it catches a smaller shift than one draw did |
| `crowded-site` | The first draw keeps the wider bound, and one of eight must keep the former | **No.** It catches a site that is always late, and not one that is late more often. "No more misses than the release in these eight" would fail today, and cost 3,000 CPU seconds |
| `TestItsOwnDialsDoNotKeep…` | Eight draws, with the former one among them | Yes: each has the former checks, and it gained a bound |

## The runner

- `CI=true` lists the same jobs as a run without it. Each job of `28fb20fa` that has gone went with its test, but for `outside/group-restore-mixed`, whose members are now refused. It ran the linter of format and two packages in a fresh clone on two cores.
- **The race lane had dropped slow tests that run nodes on several goroutines,** by the simulator's default. [They are back](choosing-what-ci-runs.md#the-race-detector).
- `-changed` chose the right jobs for 14 of 16 kinds of file. A change to `.ci/install` or `.ci/run` brings in no job that needs it.
- **`-changed` passed with no job** after a commit on `main`, and a flag after a job's name was taken for another name. Both are now errors.
- The generated index has every page, and each status that differs from `28fb20fa` is one that a page changed. A test still ties the open bugs to the expected failures.

## The judges

These were read against the promises, and not run.

- `may_have_linked` is narrower than before, and allows what P23 does. One false alarm is left in theory: `best` is a detached header above the certified block, while `saved.headers` counts a rival's.
- The new excuses for a stale date (P27), a pause and a slow commit (P25) are the contract's. So are the later changes of [their own trial](trial-of-the-judges.md), which gave them doctored records.
- The bound of 100 headers in memory ([B3085](bugs/B3085-three-folded-branches-pass-their-bound.md)) now leaves out pages that await a commit, which is looser. It and the bound of 152 on all headers are now counted at every event, which is stricter.
