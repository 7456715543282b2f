# B65. AutoNAT never counted a dial-back over QUIC and IPv6

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

The server reached the node at its IPv6 address, and the node took the request for unanswered.

## Cause

libp2p is lent the node's ports under one address of IPv4, and gave that as the local address of every QUIC connection. AutoNAT compares its family with that of the address that it asked about.

## Fix

A session over IPv6 gives a local address of that family.

## Tests

`p2p.TestADialBackOverIPv6Arrives`, the first case, now passes. IPv6 has been tried on loopback only.

## Cost

None.

## Review

Someone who did not write the fix read it, and found no break. An IPv4 peer of a socket with both families is not taken for one of IPv6, since its address is unmapped first.
