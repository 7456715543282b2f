# B1041. `Unwind` reported a failure after it had committed, or was undone in silence

## How it showed

Reports `signers/13`, `leads/11`. Found by testers (models) on real processes. On a full or damaged disk, `Unwind` returned a plain error. Confirmed blocks were then replaced all the same, or the leader signed on the old head (P90, P91).

## Cause

`Unwind` committed first, and then returned the state's errors with its head and its lead intact. Nothing compared a block's parent with the journal's tip.

## Fix

Once the move has committed, `Unwind` succeeds. A failure of the state passes the lead on. A lone signer whose state fails there signs nothing more, so its error does mean no effect.
A leader proposes no block that is not a child of the journal's tip. The replicas do not check that, since old and new members must judge old logs alike.

The other calls that sign or commit were read for the same mistake. A lone signer's failed journal write is now `ErrUndecided`. `dev_put` and `dev_reorg` give -32006 where they may have taken effect.

## Tests

`TestAnUnwindOnAFailingDiskTakesEffectJustIfItSucceeds`, `TestALoneSignersBlockIsUndecidedIfItsJournalFails` were seen to fail without the fix.

## Cost

None.
