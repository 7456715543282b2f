# B1272. The addresses of one /16 can keep every new inbound peer out

**Open.** The node keeps the peers that it has, and can still dial.

## How it showed

It is the second case of `K30` of [the known ways to fail](../fates.md), and was known by arithmetic. A developer (a model) wrote the test.

60,000 addresses of one /16 begin handshakes, and hold each for 5 s. In the last ten minutes of half an hour, a newcomer from another subnet never got a place.
An honest peer behind NAT then cannot connect at all, against P55.

## Cause

The gate reserves 384 places for sources that have lately held one for next to no time, and about 46,000 sources can keep those full. One IPv6 /32 has a limited share of the reserve, but an IPv4 subnet has none.

## Fix

None has been tried. A share for each /16 would pass the test, but would not stop as many addresses in many subnets.

## Tests

`p2p.TestTheAddressesOfOneSubnetCannotKeepEveryNewcomerOut` fails. It drives the gate alone on a false clock, and the attacker always takes a free place first.
