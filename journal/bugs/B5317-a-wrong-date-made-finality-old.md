# B5317. One clock that is a day wrong makes nodes stale by `maxFinalAge`

**Open.** If the signer's clock is behind by more than `maxFinalAge`, every node is stale from when a misdated block is final until a rightly dated one is. So is a node whose own clock is that far ahead. Act on `signer-clock` and `wrong-clock`, which show first.

Kind: lesser. Promise: P70.

## How it showed

It is `t-rec/01`, found by a model, as a tester, on real processes, with the signer's clock 25 hours behind, and with a node's as far ahead. No answer is wrong.

## Cause

A proof excuses the date of the head, and nothing excuses that of the final block. P27 asks for just that, and P70 asks that nothing lingers once a clock is right.

## What was tried

The commit "Ask the keys at each answer, and let no record cost data" took a final block to be no older than a nonce that it covers, or than its final ancestors' dates. That ended this bug, and broke P27: [B5860](B5860-a-proof-excused-old-finality.md). It was taken out.
What stays is the diagnosis, which now names the sequencer's clock, and no longer says that proofs make up for it.

A node can do no more under P27, so only the signer can avoid this. It could date no block before its parent, which would give a day's notice. But a clock that had once been a year ahead would then misdate a year of blocks, which breaks P70 too.
Left to try: a signer that goes by its node's peers when its own clock differs from most of theirs. That leaves a node whose own clock is wrong.

## Test

`stages.TestAWrongClockAtTheSignerDoesNotMakeFinalityOld` is expected to fail. It feeds a node misdated blocks, so a fix at the signer must move it there.
