# B1261. An honest peer is refused because a liar shares its IP address

**Partly open.** A node at the tip refuses a newcomer if a banned liar shares its IP address.

Kind: lesser. Promise: P55.

A node that is at the tip still refuses a newcomer from an address with three bans, while those last.

## How it showed

It is the first case of `K35` of [the known ways to fail](../fates.md), and was stated in the threat model. A developer (a model) wrote the test.

A peer supplies a node and leaves. Three other identities then lie from its address, as they could behind a carrier's NAT. When the honest peer calls again it is refused.
P55 says that no peer can cut a node off from an honest one, or have it banned.

## Cause

Identities are free, so bans are also counted for each host, and three shut the host out. That makes no exception for an identity that has only supplied.

## Fix

One rule now holds for dials and calls alike. An identity that has supplied the node in this run is judged by its own conduct, and a node whose tip is stale shuns nobody. So the liar can no longer keep a node from its supplier.

It can still keep its neighbour from a node that needs nothing. That newcomer shows nothing that the liar's next identity cannot show. A limit on the rate would go to the liar, which asks far more often, and no limit would let one host lie twenty times a second.

## Tests

`TestAnHonestPeerIsAdmittedThoughANeighbourKeepsLying`, which was seen to fail without the fix, and `TestANodeWithoutBlocksAdmitsANewcomerFromAnAddressOfLiars`. `TestANodeAtTheTipAdmitsANewcomerFromAnAddressOfLiarsInTheEnd` is expected to fail. All are among scripted peers.

## Cost

A host has one more lie for each identity under which it has supplied, and any number while the node's tip is stale. Such a peer displaces nobody.
