# B953. After a skip from a head that was a wrong checkpoint, a `heads` subscriber is not told that its last blocks have gone

## How it showed

Found by the review of B946, on real processes.

A node had a certificate for block 10, and was run with its head, block 20, as its `--checkpoint`. The chain replaced blocks 16 to 20, and went on. The node came back with a right checkpoint at 316, beside a peer that had no earlier headers.
A client subscribed to `heads` while the head was still block 20. After the skip it was sent a plain `head` for block 316, with no `reorg` and no error (3 of 3 runs).

With the wrong checkpoint at 18, below the head, the subscription was ended as it should be. Beside a peer with every header the node halted, as documented (one run each).

## Cause

`changeTo` in `blocktree/former.go` takes a former head that was final to be on the new chain, and `LoseState` counts the root as final whatever made it so.
A block that only a replaced checkpoint made final need not be on the final chain. The node has a record of such heights, `Unbacked` ([B960](B960-wrong-chain-served-after-a-skip.md)), but the tree does not consult it.

## Fix

A skip does not count the former blocks as final if the last that was is at an `Unbacked` height (`Head.DoubtFormer`). Unless the new root is its child, the subscription is then ended.

## Tests

`stages.TestASkipFromAWrongCheckpointTellsOfTheBlocksThatHaveGone` failed before. On real processes the subscriber now gets `-32005` (one run).

## Cost

A subscriber must also subscribe again if the replaced checkpoint was right, and no certificate had shown that before the skip.

## Review

By a tester who did not write the fix, at `178d54a4`. Nothing broke, and it should stay. Run on real processes, once each:

- The subscriber of the case above got `-32005`, and without the fix a plain `head`. It also got the error with the state damaged or emptied during the cut, and with the wrong checkpoint below the head.
- It got it too if the replaced checkpoint was right, as the Cost says.
- A subscription was not ended if a certificate had made the former head final, or if the peer had the headers and the chain was the same.
- The cases of B946 hold: `skipped-reorg` passed with sizes 1, 3 and 5, and with 3 and a damaged state.

Two runs, with the wrong checkpoint kept or merely left out, had not reached the tip after a minute. They were cut short, and show nothing.
The test fails without the fix, and only its mark was removed.
