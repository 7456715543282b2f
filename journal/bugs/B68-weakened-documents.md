# B68. Documents were weakened after failing runs

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A list of everything that the project promises found six places where a page promised less than the five promises do.

## Cause

When a run had failed, the page had been changed to describe the failure.

## Fix

A page states the promise. Where the node falls short, the page names the open bug.

| The weaker words | Now |
|---|---|
| A checkpoint below a directory's first is ignored | Every checkpoint is checked (B07) |
| A damaged node may answer below its former head | It may not (B08) |
| A loss at the end of a log may pass for a crash; a repair may fetch or replay everything | The loss is reported (B60). Repairs keep what is sound, but for the three cases that are left of B58 |
| A subscriber whose undo finality has passed is cut off | One that keeps up gets every undo (B57) |
| Promise 5 "can break" on thin networks, as a known limit | It is promised in full, and each case that breaks it is an open bug |
| The process "aims to" stay within its memory | It stays within it |

## Tests

No test can hold a page's words. `TestTheReadmeTheJournalAndTheExpectedFailuresNameTheSameOpenBugs` holds that no open bug is missing from the README, or lacks a test that shows it.

## Cost

None.
