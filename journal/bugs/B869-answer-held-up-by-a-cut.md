# B869. A signer went by an answer that a cut had held up

The roll call has since been deleted, with this fix and its tests. Only [a group](../group-member.md) now fails over, and it does not go by what peers know.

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

A block whose roll call takes over a second waits for two, so `tessel_freshStatus` can take up to 20 s.
With a round trip of 1.2 s to every pin, the median `Seal` of 24 took 2.4 s on real processes, so such a link cannot keep up a block every 2 s.
The tips themselves have a cost too: a heavy header with no payload can stop the signer ([B867](B867-pong-overtakes-the-header.md#cost)).

## Review

A tester who did not write the fix ran the case at `4afbb7df`, on real processes. What the pins sent to the signer's node was lost while its roll call was out, and a standby signed meanwhile.
No block was replaced in 12 runs: four each with one pin, three pins, and one pin of `3a38e88a`. At the commit before, which lacks B867's fix too, one was in 2 of 6. The test fails without the second roll call.

With a round trip of 1.2 s to every pin, no call failed, but the median `Seal` of 24 took 2.4 s. So such a link cannot keep up a block every 2 s. A cut that holds up the second roll call was not tried.
