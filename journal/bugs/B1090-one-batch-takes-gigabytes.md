# B1090. One request of 13 KB made `tessel-engine` take over a gigabyte

## How it showed

Report `rollup/04`. Found by a tester (a model) of the Ethereum connectors. A batch had 100 large reads and one transaction. Any caller could so exhaust the machine's memory.

## Cause

The reads of such a batch went to geth one by one, so its limit never applied, and the proxy held all the replies three times over. It also held each WebSocket reply whole, decoded a million calls before it counted them, and did not bound how many large requests it read at once.

## Fix

The client's replies are streamed, and a batch's reads end at geth's 25 MB. Calls are counted as they are decoded. Requests and receipts draw on one budget as they come, beyond a small allowance for each connection. Headers have 32 KiB, and a reply must be taken within two minutes.

## Tests

In `engineapi`, `TestTheReadsOfAMixedBatchEndAtGethsLimitAndItsTransactionIsStillAnswered` and `TestABatchOfTooManyCallsIsRefusedBeforeTheyAreDecoded`, which were seen to fail without the fix, and `TestLargeRequestsAreRefusedOnceOthersHoldTheMemoryAndSmallOnesAreNot`.

## Cost

Callers who fill the budget can have others' requests of over 64 KiB refused. The number of connections is still for the proxy in front to limit.
