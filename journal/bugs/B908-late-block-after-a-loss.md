# B908. A new block that comes late does not end the wait after a loss

**Fixed.** A proof ends the wait however late its block comes. If the chain stops before any block covers the nonce, a node with no record waits for its operator. [The head record](../head-record.md) has the design and its tests. The rest of this page is from before that.

The node gave a false reason for refusing, which is fixed. It still refuses until a block comes in time, or until `tessel db unwind`.

## How it showed

Found by a tester of the core, with real processes (`late-block` in the outside check). A damaged copy of a data directory, with `--allow-stale-start --max-head-age 3s`, waited for a block signed since its start.
One was signed, and reached it 4 s later. The chain then stopped. The node refused for good, and said that it was "waiting for a block signed since this node started", although its head was one (P80). A twin that got the block at once went live.

## Cause

Such a node does not know its former head, so it needs a final block that was signed since its start ([B08](B08-answers-from-the-past.md#waiting-for-finality)).
It counts a block as new only if that is no older than `--max-head-age` when it becomes the head, whatever the flags say.

## Fix

The reason now says that the head is dated after the start but is older than `--max-head-age`. So does that of a sound node without `--allow-stale-start`, which was false in the same way.

**Why the test of age stays.** Take a node whose clock is an hour behind, and which has lost the last half hour of blocks. By its clock they are all signed after its start.
With the test, a peer must hand it such a block within `--max-head-age` of the moment at which its clock reaches the time in the header. Once its clock has passed the lost blocks, none of them can pass for new.
Without the test, any peer that is behind could do so at any later time, with no ill will, and the node would answer below its former head.

That node and the tester's have the same files, read the same times, and are sent the same blocks and certificates. No rule can have one answer and the other refuse.
Dropping the test would so trade a refusal for a wrong answer (P72), and was not tried. A challenge that the sequencer signs would tell them apart, as B08 describes, but not on a chain that has stopped.

## Tests

`TestBugANewFinalBlockThatComesLateDoesNotEndTheWaitAfterALoss` is expected to fail, and so is `late-block`.
`TestANodeThatRefusesForTheAgeOfItsHeadSaysSo` and `TestASoundNodeThatRefusesForTheAgeOfItsHeadSaysSo` fail without the fix of the reason. The first also holds that the next block that comes in time ends the wait.

## Cost

None.

## Review

A tester who did not write the fix ran `late-block` once. It fails as expected, and the node gives the new reason, which was true. Both tests of the reason fail without the fix.
The reason of a sound node, and the argument for keeping the test of age, were only read.
