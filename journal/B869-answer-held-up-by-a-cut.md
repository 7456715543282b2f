# B869. A signer went by an answer that a cut had held up

## How it showed

Found by an attack on the fix of [B867](B867-pong-overtakes-the-header.md), with real nodes in one process.

All that a pin sent was lost for 2 s. It answered a roll call at the start of that, and a standby then signed a block on it. The answer arrived after the cut, and the first signer signed a rival.

## Cause

An answer counted for up to 10 s after the question, though it told only of the moment when it was made.

## Fix

If a roll call has taken over a second, the node makes another. It does not make a third, or a link that is always slow would stop the signing.
So a cut that holds up the second too, like one in the instant of signing, is left to [B866](B866-signing-beyond-a-cut.md).

## Tests

`sequencer.TestASignerDoesNotGoByAnAnswerThatACutHasHeldUp`, which failed before.

## Cost

A block whose roll call takes over a second waits for two, so `tessel_freshStatus` can take up to 20 s. That was not measured.
