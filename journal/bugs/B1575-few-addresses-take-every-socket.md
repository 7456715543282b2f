# B1575. Under a low limit on open files, a few addresses kept new TCP peers out

## How it showed

It is the last case of `K35` of [the known ways to fail](../fates.md), and was the stated cost of [B18](B18-descriptors.md). A developer (a model) wrote the test.
With room for 96 inbound sockets, four addresses took them all, either by silence or with connections that were never admitted. An honest newcomer was reset, against P55.

## Cause

The places that any address may take did not shrink with the sockets: 128 for handshakes, and 576 for strangers. So the sockets ran out before the rules that favour a newcomer began to act.

## Fix

Both shrink in proportion, to no less than 32. Nothing changes from 4,681 open files up, where peers have all their 1,536 sockets.

## Tests

`p2p.TestAFewAddressesCannotTakeAllOfALowLimitOnSockets`, whose two cases were seen to fail without the fix.

## Cost

Under 1,024 open files, TCP has 32 open places for handshakes and 126 for strangers. The places for addresses that have not called lately are still fewer than with ample files, so fewer fresh addresses can fill those.
