# B1095. A geth that is killed before it has saved any state waits for a snap sync, until it is restarted cleanly

**Partly open.** It still happens if geth is killed within its first 128 blocks, and has never been stopped cleanly.

## How it showed

The known issue `K73`, found by the follower's author (a model) while killing the real programs. Wallets are refused meanwhile, and the log says what to do.

## Cause

geth 1.17.10 starts in snap sync, despite `--syncmode full`, if its head state is block 0 and it has later blocks. It then refuses every new block.

## Fix

With the setting of B1094, geth has a saved state from its 129th block on, so only a crash before that is left. Step 4 of the guide covers that time.
By geth's source, only a finished snap sync ends that mode, and that needs a peer. So no call of the Engine API can cure it.

`K73` also says that geth refuses a reorg of over 32 blocks without `--engine.maxreorgdepth 0`. The guide's command has that flag, and since B1081 wallets are refused if it is missing.

## Tests

`TestGethFollowsAgainAfterACrashBeforeItHasSavedAnyState` in `examples/ethereum` is expected to fail.

## Cost

None.
