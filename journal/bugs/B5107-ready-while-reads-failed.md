# B5107. Programs said that they were ready while a client that they needed was wrong or down

**Fixed.** `tessel-engine` checks the ports that it serves wallets from, and a member with `--from` checks its source.

## How it showed

A model, as a tester, found both on real processes.

- `reports/03`: with a name in `--http`, geth answered 403 to every read, and `/readyz` said `ready`. With `--http` left out, wallets got the answers of another chain's geth on the default port.
- `t-evm/03`: both standbys' sources were dead, and the group's status named no problem. A restart of the leader then stopped the chain.

## Cause

Readiness asked only the Engine API. With `--from` the sequencer has no engine, so a standby never called its client.

## Fix

Each new process behind `--http`, and each WebSocket to the client, must have the block that the Engine API was last given. `/readyz` makes a read, and opens a WebSocket if `--ws` is given. The log has geth's words.
A member asks its source for its head each second. If that fails, or has been behind the group for 10 s, the member cannot build, and the status says why.

Both scripts pass.

## Test

`TestItIsNotReadyUnlessTheWalletsPortsAnswerForItsChain` and `TestAnotherChainsPortsAnswerNoWallet` in `engineapi`, and "names a standby whose source has fallen behind, or is down" in `e2e/evm/signer.test.js`.

## Cost

One more call for each new WebSocket.
