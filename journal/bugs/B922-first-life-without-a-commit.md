# B922. A node whose first life saved nothing had no proof of its former head

## How it showed

Found by the `TestHarmed…` tests of `internal/stages`, on seeds 882004 and 882039. A new node was stopped before its first commit, and then lost a file in `blocks/`.
It waited for a new final block, which on a stopped chain never came, although its tail file and stamps were sound.

The seeds pass at `3a38e88a`. The cause is older, but any new head ended the wait until [B08's wait for finality](B08-answers-from-the-past.md#waiting-for-finality).

## Cause

A new store finds no record whose stamp holds, and saves that it is `Unproven`. The stages knew that a new node has nothing to prove, but took the mark away only in memory, until their first commit. At a second start the store was no longer new.

## Fix

The first start saves that at once (`recovery.SaveNew`), after it has looked for a loss.
A first start that is itself cut short before then still leaves the mark, until the node has answered. That can only make it wait, as a damaged copy does.

## Tests

`TestANodeWhoseFirstLifeSavedNothingHasItsProof` fails without the fix. Both seeds pass.

## Cost

One more commit in a first start.

## Review

A tester who did not write the fix read it, and ran 108 trials on real processes without peers, at `c66bbb69`, with `--allow-stale-start`. A new node answered, was stopped, and lost `blocks/` with some of the files beside it. Up to two starts were then killed within 0.15 s.

**In 12 trials it answered below its former head.** In each it had been killed within seconds of its first start, and had lost `blocks/`, the tail and both stamps. It reported no loss, and started as a new node does.
The fix is not the cause: with it taken out 81 trials were run, and the same seeds among them did the same. Whether the files left in `state/` could show that loss was not examined. No other trial gave such an answer.

The test fails with the fix taken out, and passes with it. The two seeds were not run.
