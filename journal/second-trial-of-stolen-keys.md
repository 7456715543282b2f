# A second trial of stolen keys

A tester (a model) that had not written them checked the fixes of [the first trial](trial-of-far-leaders-and-stolen-keys.md).
Real processes ran on five cores of a busy machine, with their disks in memory. The scripts are not kept.

| Found, and fixed | |
|---|---|
| [B4160](bugs/B4160-silence-taken-for-a-restart.md) | After a short cut, or one restart and a pause, signers carried on from a thief's blocks |
| [B4161](bugs/B4161-lone-signer-reopened-onto-a-thief.md) | A lone `tessel-signer` did so by itself, and the theft became final |
| [B4162](bugs/B4162-revocation-needed-a-program.md) | The runbook needed a program of one's own |
| [B4163](bugs/B4163-killed-check-left-a-disk-frozen.md) | A killed check left its disk frozen |

## Thefts

Three or five signers made a block of about 100 kB every 100 ms. A thief signed every 0.3 s, from their tip or five blocks below it, and went on after the record.
A real watcher kept asking for the thief's head to be certified, and never got it. It was stopped only before all the signers restarted.

| | From the record until every node was live on the true chain (limit: 10 s) |
|---|---:|
| With a forced certificate first, also after pauses, cuts or one restart | 0.6 to 1.4 s |
| With a new finality key in the record, also after the signers had restarted onto the thief's branch | 0.5 to 1.4 s |
| The same, while the leader lost power for 4 s, counting its own node | 4.7 s |
| `tessel-signer` with geth and a block a second: alone, and a group | about 2 s, and 4.6 |

In two runs the signers were told to stay idle, and nodes refused queries until they built again, 12 s later.
**Once a record was in force, no retired key split, halted or misled a node.** The thief only went on submitting blocks; the first trial sent the other messages.

**What stays:**

- A restarted majority, or a lone signer's new process, carries on from a thief's blocks. So the runbook stops the watcher first.
- By reading, so does a group whose journal ends with a block that it did not sign, or with an `Unwind` to a final block that it has forgotten.
- Nodes ignore a record's certificate unless the finality key changes. With such a record and a fork below the tip, the signers stayed stopped beside what was left of the thief's branch.

## Can the rule stop an honest group?

It did not, in 215 s of random faults among far members (743 blocks, seed 4160), in the outside check's steps for old disks, releases, lost unwinds, far members and upgrades, nor in a move from a lone `tessel-signer` to a group. B4160's page has the one case in which a leader now waits.

`TestAGroupCarriesOnFromAnotherSignersBlockOnlyAfterARestart` is as strict as the test that it replaced. It keeps the case of a rival, still requires the adoption after a restart, and turns round only the case that P91 forbids.

## A slow heir

No block was lost or had a rival in five handovers.

| The heir | The command | Longest time between blocks |
|---|---|---:|
| Ran for 30 ms in every 280 | succeeded | 1.14 s, 1.13 |
| Had a disk that hung for 0.6 s in every 0.7 | succeeded | 0.78 s |
| Woke 2 s after the command | succeeded | 0.22 s |
| Stayed paused | failed after 2 s, and the leader went on | 0.21 s |

The first two miss the target of 0.4 s, which was measured with healthy members. The command does not refuse a slow heir.

## The job `group-far`

It passed on a ninth of one core, with two seeds, and with 120 ms added to every sync. In that run a standby still published 103 of 106 blocks first, where the job needs a tenth.
It needs `/dev/net/tun` and root. Its programs are in util-linux and iproute2, which Debian or `.ci/install` provides. No fresh machine was tried.

## A check of these fixes

A third tester (a model) read them, and ran single tests on a fake clock and one node in a test's process. It ran no theft on real processes.
The tests of B4160 to B4162 in `sequencer` fail when the fixes are taken out. Of what stayed:

- Carrying on from a thief's blocks breaks P91, and became [B4200](bugs/B4200-restart-beside-a-thief.md) and [B4201](bugs/B4201-thiefs-child-of-a-moved-tip.md).
- No record makes a block final, so a node may ignore the certificate of an unchanged key. The runbook says so, and `TestARecordThatKeepsTheFinalityKeyMakesNoBlockFinal` holds it.
