# B5103. After an unwind the chain stalled for a minute, or for good

**Fixed.** A block's trials are bounded and keep their progress, a fork is found by bisection, and no block waits for a fee that cannot fall.

## How it showed

A model, as a tester, found all three on real processes.

- `evm/09`: an unwind invalidated 600 payments. A stranger's payment waited 59 s, and 36 s after a later handover.
- `evm/11`: a signer whose geth was 7,000 blocks up an abandoned branch never signed again.
- `reports/05`: on a chain with a base fee of 1 wei, one unwind left every later block empty.

## Cause

Each invalid transaction took a bisection of about ten builds, and a block dropped only 16. The walk down to a fork took one block at a time, within a deadline of 3 s, and began at the top after each failure.
Blocks of removed transactions were fuller than the old ones, and raised the fee above the next bid. From 7 wei or less it never falls.

## Fix

geth's error names the sender, which mostly finds the transaction with no further build. Those at the front that cannot be paid for need no build at all. After 400 ms a block ends with what is known to be good, and [its drops are saved](B5102-dropped-transactions-came-back.md).
The search for a fork doubles its steps, and then bisects. While a removed transaction bids under 7 wei, blocks stay within the gas target. One that the fee has passed all the same is dropped.

All three scripts pass. In that of `evm/09` the waits were 1 s and under 1 s (one run).

## Test

`TestHundredsOfRemovedTransactionsAreDroppedWithFewBuilds` and `TestRemovedTransactionsDoNotRaiseABaseFeeThatCannotFallAgain` in `examples/ethereum`, and `TestAForkAtAnyDepthIsFoundInAFewCalls` in `engineapi`.

## Cost

Such a backlog takes more blocks. On a chain with a fee under 7 wei, each is filled by gas limits, and not by the gas that is used.
