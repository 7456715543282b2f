# B1766. A stall of geth for over 30 s gave wallets a block's logs twice

## How it showed

Report `t-engine/05` of the third search. Found by a tester (a model) of the Ethereum connectors, with a real geth. It broke promise 4, with no reorg at all.

## Cause

A choice of head timed out, and geth carried it out when it woke. The follower had by then read the former head, and chose that again, which it meant as no change.

## Fix

A choice that gets no answer ends the epoch, and closes the gate until a whole step has succeeded.

A tester (a model) of that fix cut the link for 33 s (`t-fixa/01`). The kernel delivered the abandoned choice 20 s after wallets had subscribed again. So a call that is given up now resets its connection, and the epoch also ends whenever geth is found at another head than it was given. A proxy in front of geth that held a request for so long could still repeat a log; that was not tried.

## Tests

`TestNoFilterOutlastsAChoiceOfHeadThatGethHasNotAnswered` in `examples/ethereum`, and `engineapi.TestACallThatIsGivenUpHasItsConnectionReset`. Each was seen to fail without its fix.

## Cost

Wallets must make their filters and subscriptions of logs again after such a stall.
