# Breaking derived finality, the folded tree and replies in pieces

This is an attempt, by a model that wrote none of the code, to break [derived finality](derived-finality.md), [the folded tree](folded-headers.md), the state's format 8, [replies in pieces](reserving-memory.md), and a group's datagrams.
All runs were of real processes on loopback, on nine cores of a machine with two to four times more work than cores. So they judge answers and progress, and not speed.

**No data was lost, no answer was wrong, and nothing crashed.** Two stalls were found in the folded tree, and are fixed.

## What was found

**A fold dropped the winning tip (P39, P41, P77).** In `folded --seed 7704 --faults release`, a node with `--memory 32MiB` stayed on the lighter chain for the whole two minutes. The winning header was on its disk, and a restart found it.
A rival of 4,000 blocks, which won only by its last, had been announced as it was signed. That leaves lone headers. Beyond 128 fragments a fold dropped any unattached tip, and peers tell of their tips only once.
Now only fragments that could win count towards that limit, and the heaviest is never dropped. A real node that was handed a tip and then 210 losing fragments forgot the tip before the fix, and kept it after.
The test is `TestACrowdOfFragmentsDoesNotCostATipThatCouldWin`. The fold's model test had missed this because it allows any number of fragments.

**A tree that stays over its limit did not follow the tip (P41).** The pages in use hold every branch, so about nine long ones keep the smallest node's tree full for good. It then took only a header whose parent it had.
After one missed block it relied on remembering the best refused header, which it does not if a heavier one is withheld. That stopped both followers, in a build with a tiny tree (seed 7311).
The shipped build had shown only a symptom, which was first put down to [B931](bugs/B931-headers-beside-a-crowd.md): blocks that were submitted slightly out of order were refused for want of room.
A header near the tip is now kept if it beats the best whole chain. The test is `TestATreeThatStaysOverItsLimitStillFollowsTheTipAfterAMissedBlock`.

**Dropping an embedder's rule keeps its verdicts.** Five stories stalled so. That is meant, since the tools have no rule, but only a comment said it. [Launching](../docs/launching.md) now gives the remedy, a new rule that accepts every block, and the scenario follows it.
The first guess was `db check --repair`. That failed in story 7903008, since it keeps all verdicts while the state is below the checkpoint. A new rule ended that directory's halt.
The scenario also follows the advice of a start that is refused for having pruned what a new rule must judge, which it first took for a stall.

## What was run

The first four are new scenarios of `lab/outside/check.py`. *Tiny* is a build with pages of 4 heights and a limit of 6 headers, so that nearly all is folded. Its store also goes in and out of direct I/O at any size.

| Promises | Run | Amount | Result |
|---|---|---|---|
| P1, P2, P8, P36, P38, P65, P69, P76, P87 | `changed-terms`: right and wrong checkpoints, rules and keys, stolen and invalid rivals, a pruned source, kills amid starts. Three stories in five begin under `d759740e` | 139 stories, 3,339 starts, 27,723 answers, 133 pairs of conflicting certificates | held. 31 directories were emptied after a wrong checkpoint, as [storage](../docs/storage.md#changing-the-checkpoint) allows |
| P9, P16, P26, P29, P37, P39, P41, P77 | `folded`: stalls of 12,000 blocks and more, reorgs of up to 17,500, holes, wrong roots, certificates on lighter branches. One directory is the release's | 274,000 blocks, 19 standstills | the first stall |
| | The same, tiny | 426 standstills | held |
| | The same, tiny and with no slack | 1 run, and 203 standstills after the fix | the second stall |
| P21, P22, P29, P30, P32, P50, P73, P96 | `pieces`: HTTP/1.0 and 1.1, curl and WebSockets, batches, readers that dawdle or vanish, 134 reorgs, 32 MiB | 7,785 blocks, 7,811 answers, 1,193 whole scans, 7,474 events | held. The node cut 198 replies, each visibly |
| P41, P45, P55, P70 | `weather`: 12 nodes, of which two are released, two TCP-only and two have jumping clocks. Pauses, partitions, outages and lost UDP for up to 70 s | 22 faults | held |
| P8, P16, P19, P32, P34, P39, P67 | `shuffled`, tiny, with strangers, damage and failing calls; and the shipped build with `stall` | 114 and 3 trials | held |
| P8, P11, P16, P21, P22, P95, P96 | `store_storm.py` from the release on ext4; and tiny on XFS with 4 KiB sectors, Btrfs, tmpfs and ext4. Btrfs and tmpfs had kills, but no power cuts | 298 starts, 325,000 values, 170 scans, 17 saves | held |
| P90, P91 | `group.py` with 3 and 5 signers; and ten failovers while datagrams were dropped, policed or limited in size | 3,742 confirmed blocks | held |
| most | `storm.py --odd --liars 2 --power-cuts` | 18,554 answers | held |

After both fixes, and the day's changes to the relay and the group, these were run again: seed 7704, tiny `folded` (60 standstills), `changed-terms` (9 stories), `pieces`, `weather` (16 faults, half of them with blocks near the 16 KiB that travel whole), and `group.py` (1,312 blocks).
Only story 7903008 failed.

## Not covered

- Why the node cut those 198 replies was not traced. A removed block and a stalled reservation are both documented causes.
- `changed-terms` excuses any failure to recover once a rival has been the checkpoint, and did not count its skips.
- The Go and JavaScript clients were not aimed at large replies. Nor was direct I/O tried on a state that is really cold.
- A new leader's segments were judged only by what nodes answered, and not by how soon.
- With over 128 fragments that could all win, a fold may still drop one that is not the heaviest. That matters only if the heavier ones are withheld.
