# B1083. `eth_sendRawTransactionSync` said that nobody had taken a payment which was then made

## How it showed

Report `rollup/03`. Found by a tester (a model) of the Ethereum connectors. geth restarted during the wait, and the wallet got -32001. A timeout in hex got -32602, also after the payment had been sent. That broke P92.

## Cause

After the sequencer had accepted, the proxy made the same call to geth, and returned whatever geth said.

## Fix

All parameters are checked before anything is sent. The proxy then waits for the receipt itself, through any restart of the client. Its only error after an acceptance is EIP-7966's timeout, which has the hash.

## Tests

Two cases of `TestEachCallGoesToTheNodeOrToTheClientOrNowhere` in `engineapi`, which were seen to fail without the fix.

## Cost

The proxy polls for the client's head, so a receipt comes up to 50 ms later. geth's own settings for this method's timeouts no longer apply.
