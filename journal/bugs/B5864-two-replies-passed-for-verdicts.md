# B5864. A timeout passed for a rejection, and `false` for an acceptance

**Fixed.** Both take a sequencer with a server of its own.

## How it showed

A model, as a tester, found both by reading, and tests with a real HTTP server then showed them.

## Cause

A node took every unknown code for a rejection, also go-ethereum's `-32002` for a call that has timed out and goes on. And `client.SendTransaction` did not read the result.

## Fix

That code gives `-32006`. The client reads a result as a node does: `true` or a hash accepts, `false` rejects, and anything else is no verdict. Other codes still reject, since sequencers use many for that.

## Tests

The case "geth's timeout" in `internal/ops/forward`, and `client.TestOnlyTrueOrAHashSaysThatATransactionWasAccepted`. Both fail without the fix.

## Cost

None.
