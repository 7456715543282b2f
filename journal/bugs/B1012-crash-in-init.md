# B1012. After a crash in `tessel group init`, no member took `init`

## How it showed

Report `leads/12`. Found by a tester (a model), on real processes at `3a3940b7`. All members had term 1 and no entry, and the status asked for a command that was refused. That broke P91.

## Cause

Raft's `BootstrapCluster` saves the term before the first entry, and refuses any member that has a term.

## Fix

`init` gives Raft the first entry as a leader's message would, which works in any term.

## Tests

`TestInitCanBeRepeatedAfterACrashThatSavedOnlyItsTerm` was seen to fail without the fix.

## Cost

None.
