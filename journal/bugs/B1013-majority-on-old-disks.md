# B1013. A group replaces confirmed blocks if a majority returns on old disks and no peer has them

**A limit.** [A majority on old disks](../../docs/limits.md#a-majority-of-signers-on-old-disks) loses the confirmed blocks that no machine still has.

## How it showed

Reports `record/22` and `K7`. Found by a tester (a model), on real processes at `3a3940b7`. Two members confirmed 30 blocks while the third was off. Both were restored from backups, with their nodes, and the group signed other blocks at those heights, against P90.

## Cause

Take two histories. In the first, all three lose power at block 100. In the second, one does, the others go on to 130, and their disks are put back as they were at 100.
At the next start every disk holds the same bytes in both, and so every message is the same. A clock does not help, since a power cut can last any time. So any rule acts alike in both: if it goes on, it breaks P90 in the second, and if it waits, it breaks P91 in the first.

## Fix

Only a witness outside those disks can tell the two apart. The peers of the members' nodes are one: after a majority has restarted, the sequencer waits to hear them, and carries on from any block that they have ([B1044](B1044-old-disks-sign-rivals.md)).

| Option for the rest | Why not |
|---|---|
| Wait for a release whenever a majority has restarted | Every power cut would need an operator, and the blocks would be just as lost |
| A counter in a second directory | It is restored with the machine |
| A counter in a TPM or an outside service | A restored or replaced machine loses the first. The second is one more member, as in a group of five |
| Confirm only what every member has saved | One failure would stop the chain, and all can be restored too |

## Tests

`TestAMajorityOnOldDisksLosesOnlyTheBlocksThatNoMemberHas` holds the limit.

## Cost

None beyond the sequencer's wait.
