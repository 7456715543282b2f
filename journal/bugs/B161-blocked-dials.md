# B161. Dials to a bootstrap's id at dead addresses kept the node from dialling the real one

## How it showed

Found by a reviewer of the fix of B29.

In review of [B29](B29-surrounded-publisher.md), among scripted peers. A liar named the honest bootstrap's id at 200 dead addresses. Two minutes after the bootstrap came back, the starved node had not visited it.

## Cause

A node makes one dial to an id at a time, and a visit that found one under way was skipped. A starved node is always dialling something from its book. Pins were open to the same.

## Fix

Only another dial that the operator configured, or one to the same address, holds up a dial to a bootstrap or a pin. The transport runs it when the others have ended.

## Tests

`TestDialsToItsIdAtWrongAddressesDoNotHoldUpAVisitToABootstrap`. It was not tried on real nodes.

## Cost

One more dial may be open for each bootstrap or pin.

## Review

Someone who did not write the fix read it, and took it out; its test then failed. No new attack was run, and no break was found.
