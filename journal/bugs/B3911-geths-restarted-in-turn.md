# B3911. Restarting every signer's geth in turn lost the transactions that waited

**Fixed.** A member whose client has restarted fetches the others' pools, and is not ready until it has.

## How it showed

The model that wrote `tessel-signer` found it by reading, and then showed it, before any release. A transaction waited behind a gap in its sender's nonces. Each geth was killed and restarted, the leader's last, and the transaction never got a receipt.

## Cause

Only a new leader asked for the other members' pools. A standby's stayed empty after a restart, so the majority that had the transaction dwindled unseen.

## Fix

`Signer.refillPool` gathers once the client is back at the tip.

## Test

"keeps what waits in the pool while every geth crashes in turn", in `e2e/evm/signer.test.js`.
