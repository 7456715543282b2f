# B5108. A clean stop of `tessel-engine` cut the calls that awaited receipts

**Fixed.** It follows the node until the last call is answered.

## How it showed

A model, as a tester, found `evm/08`: 20 calls of `eth_sendRawTransactionSync` waited at a SIGTERM. Their block came within a second, and all 20 connections were reset after 5 s.

## Cause

The signal ended the follower first, so no receipt could come. Nothing answered the calls, and nothing waited for WebSockets.

## Fix

The follower ends last. After 5 s a call that awaits a receipt gets code 4, and one that awaits a leader gets `-32001`. WebSockets refuse new calls, get their answers, and are closed with 1001. The script passes.

## Test

`TestAStopAnswersTheCallsThatAwaitReceiptsAndThenClosesTheirSockets` in `engineapi`. Only the script holds the order in `main`.

## Cost

A stop can take 12 s, where it took 5.
