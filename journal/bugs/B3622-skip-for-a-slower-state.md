# B3622. A node gave up a large backlog that was coming fast, for a state that hardly came at all

**Fixed.** It skips such a backlog only if a greater share of the state than of the blocks came during its sample.

## How it showed

A tester (a model) found it before any release, on a fake clock. A node got 1.3 GB of blocks at four times the chain's pace, and one 256th of the state in the 10 s of its sample. It skipped.
It would not have gone back either, since the race is only for blocks that are smaller than the state.

## Cause

For a node that was gaining, only the sizes were compared. One proved chunk was enough, so any peer could make it leave the roots unchecked.

## Fix

`isQuicker` compares the two paces over the same 10 s.

## Tests

The case "a state that only drips" of `TestABacklogThatIsLargerThanTheStateIsSkippedHoweverFastItComes` fails without the fix.
