# B1545. The pending nonce forgot an accepted payment, and the next one replaced it

## How it showed

Report `t-clients/01`. Found by a tester (a model) of the clients and connectors, on real processes. The provider's geth refused a payment that the sequencer held, since it lacked the block that had funded the account. After a few seconds the pending nonce fell, and the wallet's next payment took the same one (N126).

## Cause

A transaction counted as dead if geth refused it and the sequencer rejected its repeat. But a sequencer also rejects a repeat because it has it.

## Fix

A rejection that says the nonce is in use no longer counts. Ethereum's clients have no code for that, so their words are matched. A sequencer that uses other words gets the old behaviour.

## Tests

`TestThePendingNonceCountsWhatTheSequencerHoldsThoughTheClientRefusesIt`, which was seen to fail without the fix.

## Cost

None.
