# B1102. While the node was down, one read during a restart of geth had all later reads refused

## How it showed
Report `t-wallets/05`. Found by a tester (a model) of the newest fixes. geth came back at the confirmed head, which wallets are promised for as long as the client has it. This came with the fix of B1081, and was never released.

## Cause
A client that did not answer closed the gate just as one at another head did, and only a live node opens it.

## Fix
Silence refuses only the reads that share that check. The gate closes if the client answers with another head.

The report also saw a second of refusals after the node had paused for 7 s, since the pause counted as lag. A long step that ends at the confirmed head now leaves the gate as it is.

## Tests
`TestWhileTheNodeIsDownWalletsGetItsLastHeadOrNothing` now restarts geth, with a read in between. `TestALongStepClosesTheGateOnlyIfTheHeadHasMoved` covers the pause. Both were seen to fail without the fix.

## Cost
None.
