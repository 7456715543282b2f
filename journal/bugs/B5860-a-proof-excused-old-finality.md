# B5860. A proof, or an ancestor's date, kept a node fresh past `maxFinalAge`

**Fixed.** It came with the first fix of [B5317](B5317-a-wrong-date-made-finality-old.md), and was in no release.

## How it showed

A model, as a reviewer, found it by reading. P27 says that answers are stale while the highest final block is older than `maxFinalAge`, and that a block's age is at least its age by the wall clock.
The node answered as fresh if that block covered one of its nonces. Worse, one final block that was dated far ahead stopped all later dates from counting in that run.

## Cause

That fix gave a final block the latest date of its final ancestors, and no more age than a nonce that one of them covered.

## Fix

Both excuses are deleted. The age of finality is the greater of the block's age by its date and the time since the node first saw it.

## Tests

`stages.TestAFinalBlockWithAnOldDateMakesAnswersStaleWhateverTheProof` failed before in all three cases. `TestACertificateWhoseHeaderIsWithheldMakesFinalityNoNewer` has its first form again.

## Cost

B5317 is open again.
