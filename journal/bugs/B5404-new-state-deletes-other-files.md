# B5404. A new state deleted an operator's files in `state/`

**Fixed.** Only the state's own names are deleted.

## How it showed

A model, as a tester, found it on real processes (`tools/07`). A state file that was kept in `state/`, as the large volume, was gone after a skip. An immutable file there stopped the node at every start.

## Cause

The step that makes a new state the node's removed everything that was not a directory. While fixing that we found that a start and a reset took any name with a log's suffix for the state's, such as `notes.history`.

## Fix

A replacement removes what a reset does. A log's name must be its 16 digits and its suffix, in either format of the state.

## Test

`storage.TestNothingThatEndsAStateDeletesAnOperatorsFiles` failed without it. The tester's script passes.

## Cost

A log of the state that was renamed to some other name, and is no longer needed, stays on disk.
