# B364. A clock that was once ahead keeps a damaged copy refusing

**Fixed.** No start reads a file's times any more. [The head record](../head-record.md) has the design and its tests. The rest of this page is from before that.

A damaged copy of a data directory whose files were dated by a clock that was ahead refuses queries until that time, even on a running chain. `tessel db unwind` at its head ends it.

## How it showed

Found by a tester of the stamps of [B08](B08-answers-from-the-past.md#the-stamps), on real processes. A damaged copy had a file dated a day ahead. With a right clock the node followed every new block, and refused.

## Cause

No block counts as new that is older than a file which was written before the clock went back. On disk, a clock that was ahead and one that is now behind look alike.

## Fix

None. The reason now names both causes, and `tessel db unwind`. Dropping the files' time once the peers have been heard would end the refusal, but would let a liar replay lost blocks to a node whose clock was reset. The refusal was chosen over that wrong answer.

With today's protocol, no fix is possible that keeps P72. Take two damaged copies whose files are dated a day after what the clock now says, and which get a block every 2 s that is dated by that clock.

- The first has a right clock, which was ahead when it was restored, and honest peers. The contract has it answer: "nothing lingers once it is right".
- The second was dated rightly, has lost its last day, and has had its clock set back. A liar replays that day. It must refuse until the day is over.

They have the same files, times, clock and messages, so they act alike, and one promise breaks. Only a peer that shows a later block could tell them apart, and the first has none to be shown.

## Tests

`TestBugAClockThatWasOnceAheadKeepsADamagedCopyRefusing` is expected to fail. `TestAClockThatHasGoneBackPassesOffNoLostBlockAsNew` holds the second node to refuse.

## Cost

None.

## Review

A tester who did not write the argument read it, and ran nothing for it. **It holds for today's messages, and not for every protocol.** The first node is on a running chain. If its peers passed a random number on to the sequencer, to be signed with its best block, the first node would get that back and could answer.
The second would get nothing, or learn of the day that it has lost. So something other than a later block can tell them apart, at the price of a new message that must reach the sequencer. See [B08](B08-answers-from-the-past.md#review-of-the-argument). Until then the refusal is the right side to err on.
