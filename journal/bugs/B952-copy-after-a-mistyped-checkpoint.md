# B952. After a halt on a mistyped checkpoint, a sound copy says that it has lost data

**Fixed.** The head is recorded, and no longer inferred from the state. [The head record](../head-record.md) has the design and its tests. The rest of this page is from before that.

It refuses queries until a new block is final.

## How it showed

Found by a tester, on real processes. A node at block 100, with block 50 final, was started with a mistyped checkpoint at 60. It went back to 59, and halted when block 70 was certified. It was killed, and its directory copied.
Without the flag the copy came back to block 100, but said that it had lost data and the record of its former head, and refused queries on a stopped chain (P15). `db check` had passed.
That showed once in a random trial, and then in six runs of six. It did not without the copy, without the typo, or after a clean stop.

## Cause

The halt leaves the final runs 0 to 50 and 61 to 70, the saved tip at 59, and the state on disk at 100. At the next start the state steps back to 60, the last block that is attached.
`Recovery.outranTip` takes a state that was so far ahead for a sign of lost blocks. Only a proven record can excuse that, and a copy has none.

## Fix

One was tried, and left out: to let `outranTip` trust the `HighestTip` of a record that is not proven. The copy then goes live, but a real loss gets past.
In the tests' simulation, let the node that halted start without the flag, go from block 60 to 65, and lose power. Then put back its `blocks/` and the files beside it from the time of the halt.
With the change it is live at block 60, after it was live at 65. Without the change it refuses.

That disk has the same record as the sound copy, with its halt, and a state at the same block. So an excuse for halts alone would let it through as well, and no fact was found that tells the two apart.
A refusal is the lesser harm.

## Tests

`stages.TestBugASoundCopyOfANodeThatHaltedOnAMistypedCheckpointHasLostData` is expected to fail.
`TestBlocksFromTheTimeOfAHaltOnAMistypedCheckpointShowALossWhenPutBack` holds the refusal after the real loss, and fails with the change that was tried.

## Cost

None.

## Review

A tester who did not make the attempt repeated it, at `7e6c0dfc`. The bug still shows on real processes (one run). With the change, the marked test passes and the other fails, as this page says. No other test of package `stages` fails with it.

**But that loss does not show that the change is unsafe.** The power cut leaves the state at block 60, so with `blocks/` and the files beside it put back, the directory is in effect a whole older copy, which P15 calls just an old disk.
With the typo left out of that test, the unchanged code is also live at block 60 after it was live at 65 (simulated). So the refusal that the test holds is this bug's own false alarm.
Whether the change would hide some other loss was not examined.
