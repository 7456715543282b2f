# B1004. No release worked after a transfer of the journal was cut

## How it showed

Report `members/04`. Found by a tester (a model), on real processes at `3a3940b7`. The only member with a disk stopped after each release, saying that its journal did not agree with the log. That broke N70 and N71.

## Cause

A transfer saves the journal's entries first and Raft's snapshot last. With the sender gone, no log led to the journal's end, and a leader took that for divergence.

## Fix

A release asks whether the best log leads to the end of the longest journal. If not, that journal's member makes a snapshot of it in a new term. [The design](../group-membership.md) says why a leader must not do that by itself.
The first fix passed its Go test and failed the script: 37 more blocks were still in the dead leader's connection, and were saved after the snapshot. A transfer now ends with its sender's term.
The script then still failed in 2 runs of 5. If the snapshot did arrive after its sender's death, Raft took it as a candidate, and a candidate never misses its leader. So it refused every vote. A heartbeat now follows each snapshot.

## Tests

`TestAReleaseGoesOnFromAJournalWhoseTransferWasCut` was seen to fail without the fix. `TestWhatADeadLeaderLeftInItsConnectionIsNotSavedAfterARelease` holds the second part, and `TestACandidateThatGetsADeadLeadersSnapshotMissesThatLeaderAgain` the third.

## Cost

Such a release needs every running member to be upgraded.
