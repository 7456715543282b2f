# B5110. A rate limit made signers unwind too far, and the watcher passed bodies that geth refuses

**Fixed.** Only an answer that says so means that a block is absent, and a body must be one that a client takes.

## How it showed

A model, as a tester, read both in the code, and another showed them on real processes.

- `t-evm/02`: a source with a rate limit replaced its blocks above 420. The signers unwound to 262. A watcher whose source refused the tag `finalized` said `ok`, and certified nothing.
- `t-evm/04`: a faulty source left out a block's withdrawal. The watcher certified it, and no provider could ever pass it. An extra empty request or transaction would pass too.
- By reading: `Requeue.Accept` passed on geth's timeout as a rejection, and `HTTP_PROXY` was given the Engine API's tokens.

## Cause

Any JSON-RPC error counted as "no such block". An empty list of withdrawals was never compared, for the OP Stack's sake, and Ethereum's hashes leave out empty items.

## Fix

Other errors now fail the step. The search for the source's fork bisects, so a rate limit lets it end. Only a block that begins with the OP Stack's deposit may have another hash in place of its withdrawals'. Empty items are refused.
`Accept` gives `-32006` when geth gives no verdict. The Engine API is called directly. The script of `t-evm/02` passes. In that of `t-evm/04` the signers now refuse the block; with those of `695a081f`, the watcher does.

## Test

`TestOnlyAnErrorThatSaysSoMeansThatThereIsNoSuchBlock`, `TestABodyThatAClientWouldRefuseIsNotWhole` and `TestAClientThatGivesNoVerdictRejectsNoTransaction` in `engineapi`.

## Cost

A client with other words for a missing `finalized` block has the watcher log a warning until it has one.
