# B1201. Verifiers took an old, unsigned or post-dated block as the latest

## How it showed

Reports `finality/04` and `finality/05`. Found by a tester (a model) of finality and the verifiers. With a `MaxAge` of a minute, `Verifier.Header` and `Block` returned a block of 30 days ago, or block 0. Both verifiers and `tessel get` took a block that was dated a year ahead, long after a reorg had removed it (P62).

## Cause

Only `Get` checked the age and the first block, and a negative age always passed.

## Fix

`checkHeader`, which all three methods use, makes both checks wherever the node has chosen the block. A block that is dated further ahead than the limit is refused, in Go and in JavaScript. Such a block can still be replayed while the reader's clock is within the limit of its date. No reader can tell it from a new block that a reorg will replace.

## Tests

`TestTheLatestBlockIsWithinMaxAgeOfOurClockEitherWay`, `TestBlockZeroProvesNothingUnlessItWasAskedFor`, and "refuses a block that is dated ahead as the latest" in `clients/verify`.

## Cost

A reader whose clock is slow by more than its limit is refused, as one whose clock is fast already was.
