# B1095. A geth that was killed before it had saved any state waited for a snap sync, until it was restarted cleanly

**Partly open.** A geth of the default scheme that is killed within a chain's first 129 blocks follows again only after a clean restart. The guide's scheme avoids it.

Kind: lesser. Promise: docs/execution-clients.md.

With geth's default scheme, which the released guide had, that still happens. It needs a crash within a chain's first 129 blocks.

## How it showed

The known issue `K73`, found by the follower's author (a model) while killing the real programs. Wallets were refused meanwhile, and the log said what to do.

## Cause

geth 1.17.10 starts in snap sync, despite `--syncmode full`, if its head state is block 0 and it has later blocks. It then refuses new blocks. In its default scheme it saves no state before its 129th block.

## Fix

With the guide's settings since [B1097](B1097-no-state-at-finalized.md), geth saves each block's state with the block. The guide's step of an early restart is now only for a geth of the default scheme.

`K73` also says that geth refuses a reorg of over 32 blocks without `--engine.maxreorgdepth 0`. The guide's command has that flag, and since B1081 wallets are refused if it is missing.

## Tests

`TestGethFollowsAgainAfterACrashBeforeItHasSavedAnyState` in `examples/ethereum` starts geth from a copy of its running directory. It was seen to fail with the former settings.
The real geth was killed five times, 24 blocks apart, and followed again each time. With the former settings it got stuck.

`TestAGethThatPrunesFollowsAgainAfterACrashBeforeItHasSavedAnyState` is expected to fail. The Engine API has no call that ends geth's wait.

## Cost

That of B1097.
