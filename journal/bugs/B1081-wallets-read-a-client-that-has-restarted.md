# B1081. Wallets were answered from far below finality after geth restarted, and were not refused while the node was syncing

## How it showed

Reports `rollup/02` and `spec/04`, by two testers (models), and the known issue `K4`. With the node down, a geth that had crashed served block 2 after wallets had seen block 130 as final. That broke promise 3.
In `t-engine/02`, by a third, wallets got a removed branch for as long as a live node lacked the blocks that geth needed. That node was on a moved chain, with no `--snapshot`. The guide and the error now ask for one.

## Cause

The follower remembered that the client had caught up, and forgot that only when a call to the client failed. It made no such call while the node was silent or unwinding. Of the node's states, only `halted` stopped reads.

## Fix

One gate, in `engineapi/ready.go`, opens only after a step that has found the client at a live node's head. Any other outcome closes it, except a node's silence.
Before each read, the node is also asked for its state and the client for its head. Reads that arrive together share one such check.

| Option | Against |
|---|---|
| Poll the client every second | It leaves a second of wrong answers, which was `K4` |
| Check each new connection to the client | A proxy in between hides a restart |
| Check for each read (chosen) | It costs two calls |

## Tests

`TestWhileTheNodeIsDownWalletsGetItsLastHeadOrNothing` and `TestWalletsAreRefusedWhileTheNodeIsSyncing` in `examples/ethereum`. Both were seen to fail without the fix.

## Cost

`eth_blockNumber` through the proxy took a median of 3.5 and 4.7 ms in two runs, against 1.8 and 2.0 before, on loopback on a busy machine. A read also waits while the client's head is being moved, and one waits half a second for a node that hangs.
Reads are now refused while the node is syncing or behind the client, and while the client cannot follow it.
