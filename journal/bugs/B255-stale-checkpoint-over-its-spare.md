# B255. A stale or foreign checkpoint was written over its sound spare

## How it showed

Found by a reviewer of the fix of B58.

In the review of [B58](B58-repairs-of-the-state.md), `state/checkpoint` was replaced by an earlier copy of itself, or by another node's. The start copied it over `checkpoint.spare` without a word, and the state was then found damaged, with nothing left that described its files. No answer was wrong.

## Cause

Two readable copies that differed were taken for a crash between their renames, after which either will do. So `checkpoint` always won.

## Fix

The copy that fits the directory better is kept: its files have its salts, and fewer of them are missing or short. The other is reported as damage. Of two that fit equally the later is kept, and nothing is reported, since a crash can leave that.

## Tests

`TestAStaleOrForeignCopyOfTheCheckpointNeverReplacesTheSoundOne` is the first case, for either file. It failed before the fix, and passes.

## Cost

If the copies differ, a start reads one record of each file for each. Not measured.

## Review

Someone who did not write the fix tried to break it, and did so twice. Both are fixed.

- **The checkpoint of a new or small node still won** if the state had lost some files too, because it lists fewer that are missing. Every other file was then deleted (`TestACopyOfTheCheckpointThatFitsNoFileNeverReplacesThatOfADamagedState`).
- **A power cut between the two renames was reported as a stale copy**, if only one of them listed a shared file that begins with damage (`TestAPowerCutAtAnyWriteOfARepairThatSharesOrRenamesFilesEndsInASoundState`).

Only missing or short files are now counted, and a copy loses in any case if none of its files has its salt or is listed by the other copy.
A stale copy of the node's own can still win over a sound one that has lost more files than it has. That costs replay from the older block, or a salvage there.

A third person broke that change. The checkpoint of a node that began with the same backup shares the old files, and its later ones have the same names and sizes, so it replaced the sound spare unreported.
A file now also counts as missing if it has the different salt that the other copy lists for it (`TestTheCheckpointOfANodeFromTheSameBackupNeverReplacesTheSoundOne`, which failed before).

A fourth person read that change, and saw its test fail without it. It held when the other node had applied fewer or more blocks since the backup (`TestTheCheckpointOfANodeFromTheSameBackupLosesAtAnyHeight`). Such a copy was not tried together with damage to the later files.
