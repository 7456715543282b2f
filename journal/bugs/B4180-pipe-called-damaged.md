# B4180. A node that began a download again from a pipe stopped, and called the file damaged

**Fixed.** It leaves the rest to its peers. A server that ignores `Range` is read again from its start.

## How it showed

Found before any release by a tester (a model), on real nodes, after another had suspected it from the code. A node had half a state, and its only peer lacked the blocks above that. It was given a recent state file through a pipe.
It loaded the other half, began the download again as [B4090](B4090-restart-ignores-the-state-file.md) has it do, and exited with "it is damaged; copy or download it again".

## Cause

Without an index the reader only went forward, so it took the next bytes for the part that was wanted.

## Fix

The reader knows when a part is behind it. It then goes back to the first chunk, or says that a pipe cannot. An archive takes no state from peers, so it still stops, with that reason.

## Test

`TestAPartThatIsWantedAgainIsReadAgainOrBlamesThePipe`. The turn to the peers was checked only on those real nodes.
