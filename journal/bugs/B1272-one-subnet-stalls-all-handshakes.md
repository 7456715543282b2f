# B1272. About 46,000 addresses can keep every new inbound peer out

**Partly open.** About 46,000 addresses in hundreds of subnets can keep every new inbound peer out.

Kind: lesser. Promise: P55.

They must now be in over 380 different /16s. The node keeps the peers that it has, and can still dial.

## How it showed

It is the second case of `K30` of [the known ways to fail](../fates.md), and was known by arithmetic. A developer (a model) wrote the test.

60,000 addresses of one /16 begin handshakes, and hold each for 5 s. In the last ten minutes of half an hour, a newcomer from another subnet never got a place.
An honest peer behind NAT then cannot connect at all, against P55.

## Cause

The gate reserves 384 places for sources that have lately held one for next to no time, and about 46,000 sources can keep those full. One IPv6 /32 has a limited share of the reserve, but an IPv4 subnet has none.

## Fix

A subnet gets a reserved place only while it holds fewer than are free. So one takes at most half, and any number below 384 leave a place. A fixed share would only have asked for a few more subnets, or would have slowed a herd from one.

With more subnets than places, nothing that is known before the handshake tells a newcomer from them.

## Tests

`TestTheAddressesOfOneSubnetCannotKeepEveryNewcomerOut`, which was seen to fail without the fix, and `TestTheAddressesOfTwoHundredSubnetsLeaveAPlaceInTheReserve`. `TestTheAddressesOfAThousandSubnetsCannotKeepEveryNewcomerOut` is expected to fail. They drive the gate alone, and the attacker always takes a free place first.

## Cost

A herd from one /16 has 320 handshakes at a time, where it had 512.
