# B49. Empty requests kept recent blocks from another peer, block after block

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

Six peers kept a server's uplink full, and a seventh named a victim's next blocks in requests for no parts. The victim, which had no other peer, was told "busy" for 30 s at each block.

## Cause

A full uplink sends each recent block once, and leaves the rest to the peer that got it. Any request counted as that one, and only the wait for each block was bounded, not a peer's whole wait.

## Fix

A request for no parts counts for nothing. Since a request for a diff is nearly as cheap, there is also a bound for each peer: if the server ends up sending a block that it had refused it, that peer is not rationed for nine times as long as it waited.

## Tests

`TestRequestsForOnePartKeepNoBlocksFromAnotherPeer`. The first case, `TestEmptyRequestsDoNotKeepRecentBlocksFromAnotherPeer`, now passes: the node reaches the tip in 24 to 26 s, against 22 to 28 s without the attack (simulated).

## Cost

A publisher on a full uplink sends more copies to peers whose neighbours are slow to pass blocks on. That was not measured apart.

## Review

Someone who did not write the fix had the attacker follow the victim's head, and hand it each block after 20 s so that it would never be exempt. The victim reached the tip in 60 s (simulated, two seeds).
The rule for empty requests now has a test of its own. The change to the first case's helper only adds a parameter, and the case asks for what it did before.
