# B5865. A forced record lost the transactions of blocks that no signer's geth had just then

**Fixed.** A leader now also saves removed transactions from its journal.

## How it showed

It was a lead of a model, as a tester, and a model, as a developer, showed it on real processes. A lone signer's geth had lost its disk and was down. A forced record voided a payment's block, and the payment never came back, against P107.

## Cause

Removed transactions were read only from the client, when it was rewound. One that is behind is never rewound. An unwind is refused until they are saved, but a record or a certificate cannot be.

## Fix

Whenever its head is not the block that it built last, a leader asks `Sequencer.Left` for the journal's blocks that do not lead there. It saves each branch that has a block which it has neither saved nor finished with, before it builds.

## Tests

"offers again the transactions of blocks that a forced record voids meanwhile" in `e2e/evm/signer.test.js` fails without the fix. `TestLeftShowsTheBlocksThatDoNotLeadToTheTipAndAsksOnceAtAGap` and `TestLeftBlocksWaitInTheirOrderOnceThoughTheClientHadSomeOfThem` have the parts.

## Cost

A new leader walks its journal's headers, and reads again the blocks of any unwind that finality has yet to pass. The journal forgets a removed block at or below a final one, so a certificate that passes those before a leader is ready can still lose them.
