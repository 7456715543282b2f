# B1261. An honest peer is refused because a liar shares its IP address

**Open.** After three bans at one address, every inbound peer from it is refused while the bans last.

## How it showed

It is the first case of `K35` of [the known ways to fail](../fates.md), and was stated in the threat model. A developer (a model) wrote the test.

A peer supplies a node and leaves. Three other identities then lie from its address, as they could behind a carrier's NAT. When the honest peer calls again it is refused.
P55 says that no peer can cut a node off from an honest one, or have it banned.

## Cause

Identities are free, so bans are also counted for each host, and three shut the host out. That makes no exception for an identity that has only supplied.

## Fix

None has been tried. Sparing identities that have supplied would pass the test, but would not help a newcomer at that address. `peerset.TestANewIdentityDoesNotWashARecordClean` requires that a newcomer be refused there.

## Tests

`peerset.TestAnHonestPeerIsAdmittedThoughANeighbourKeepsLying` fails. `TestAnHonestPeerIsAdmittedThoughANeighbourHasLied`, with two lies, passes. It has not been run on real processes.
