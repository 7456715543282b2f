# Changing a group's members, with and without a leader

**Problem.** Testers, who were models, lost confirmed blocks by moving members ([B1000](bugs/B1000-moves-shrink-the-quorum.md), [B1001](bugs/B1001-old-machine-vouches-for-a-backup.md)).
They also reached four states that no command could leave ([B1004](bugs/B1004-release-after-a-cut-transfer.md), [B1010](bugs/B1010-moved-members-never-meet.md), [B1011](bugs/B1011-release-refuses-empty-disks.md), [B1012](bugs/B1012-crash-in-init.md)).
The options below were weighed by reasoning, and only the chosen ones were built.

## A majority of the whole group

| Option | |
|---|---|
| Keep the vote, and change only the address | A machine that is only cut off then votes beside its twin. [That was seen before](replicated-journal.md) |
| Count acknowledgements ourselves, above Raft | Elections would need it too, and old members would not do it |
| **One member without a vote at a time** | Chosen. A majority of two voters is two, and of four it is three, so Raft's count is already the group's |

## A release that can write to the log

In each stuck state the log had to change, and there was no leader to change it.

| Option | |
|---|---|
| Dial a key at its listed address when the log's fails | Automatic, and so it makes twins |
| The same after a release, in memory | It is lost at a restart, and cures one state of the four |
| A leader whose journal is ahead of its log makes a snapshot of it | If another has led since the release, that journal has diverged, and the snapshot would replace confirmed blocks |
| Raft's `RecoverCluster` | Each member must be stopped, and it commits every log's tail, which may differ |
| **A decree** | Chosen |

A decree is the one entry of a leader that then dies. The release wins a new term by the votes of all who answer, compares their logs, and gives the best a new roster. An ordinary election does the rest.
So it is as safe as Raft, given the operator's word that the silent stay off, and a release that is cut can be repeated. A release that needs no change writes none, and works with members of `3a3940b7`.

- **A wrong guess: a high term is enough, without the votes.** A leader that is elected meanwhile could commit blocks, and the decree's term would make a log without them win.
- **A wrong guess: once the term has changed, the journal is still.** A dead leader's connection held 37 more blocks. Only real processes showed that.
