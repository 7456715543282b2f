# B1104. A clean rolling restart behind nginx gave `-32006` to transactions that no node had read

## How it showed
Report `t-wallets/07`. Found by a tester (a model) of the newest fixes. In twelve restarts that befell 8 of 9,385 transactions, though no call should fail. This came with the fix of B1085, and was never released.

## Cause
nginx does not poll `/readyz`, so it uses a draining node to the end. The node closed its idle connections while nginx was writing to them, and nginx may not repeat a transaction of which it has sent any byte.

## Fix
If a proxy has called during the drain, the node first closes only its listener. For up to a second it answers one more request on each open connection, with `Connection: close`. A busy proxy uses them all up in that time. The report's script then lost none of 11,581 transactions.

## Tests
`TestAfterADrainAProxysConnectionOutlastsTheListenerAndEndsWithAReply`, which was seen to fail without the fix.

## Cost
Such a stop takes up to a second longer. A request can still cross the closing of the listener, or of a connection that was idle for that whole second. A transaction then gets `-32006`, which is a true answer. That was not seen.
