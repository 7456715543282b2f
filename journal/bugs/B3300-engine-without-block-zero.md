# B3300. An engine that gave the zero `Ref` for block 0 never built

**Fixed.** The zero `Ref` from `BlockAt` means block 0, as it does from `Head`.

## How it showed

Found by a tester (a model) of finality, on real processes. It gave its engine `BlockAt`, as the changelog advises, and answered for the head's height with what `Head` returns, which is the zero `Ref` at first.
A new group then never made a block. The lead went round three times a second, and each member said that "the engine is of another chain". No release has this.

## Cause

`replayToEngine` took the zero `Ref` from `Head` for block 0. `ruledOutFrom` compared the one from `BlockAt` as it was. The tests' engines all know block 0's hash.

## Fix

It is read as block 0 there too.

## Tests

`TestAnEngineThatNamesBlockZeroAsItsFirstHeadDidIsNotOfAnotherChain` was seen to fail without the fix.

## Cost

None.
