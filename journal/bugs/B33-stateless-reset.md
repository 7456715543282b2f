# B33. Repeating one overheard packet ended a QUIC connection

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A third party sent a copy of a packet to the node's other UDP port, and the reply to the packet's sender, which then ended the connection.

## Cause

Both ports had one key for stateless resets, but not the same connections. Each so gave away the other's tokens (RFC 9000, section 21.11).

## Fix

Each port has a key of its own. Both still follow from the node's key, so a restart still resets old connections.

## Tests

`p2p.TestRepeatingAnOverheardPacketDoesNotEndItsConnection`, the first case, now passes.

## Cost

None, but that the one restart into this version does not reset the connections of the last.

## Review

Someone who did not write the fix looked for another socket with one of those keys, and found none. The host that dials back uses the same two ports, and so knows the same connections.
