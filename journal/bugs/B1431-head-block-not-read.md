# B1431. An archive emptied its state without having read its head block

## How it showed

Report `t-store/04`. Found by a tester (a model) of the repair of the state, on real processes. An archive had lost its `.history` file, and had a bad bit in its head block. It emptied its state, which was the last copy of that block's writes (P13).

## Cause

The check of [B1420](B1420-any-peer-cost-the-only-state.md) began at the block store's record of the last checked root. That record can lag behind the state, even after a clean stop.

## Fix

It begins at the state's own head. The record is used only if it is higher, as after `db check --repair`, or if the store does not know that block.
A first attempt lacked that last condition, and made an archive wait for finality beside a state from another directory.

## Tests

`TestAnArchiveReadsItsHeadBlockThoughItsRecordOfCheckedRootsLags` failed without the fix.

## Cost

If a crash has left only the header of the state's last block, the archive now waits for finality or a peer's state instead of replaying.
