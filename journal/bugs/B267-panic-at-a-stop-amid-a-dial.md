# B267. A node that was stopped amid a dial could panic

## How it showed

Found by the outside check.

In the outside check's `saved-heights`, once in 309 starts, a node panicked just after its start with a nil dereference in go-libp2p's `Swarm.nonProxyAddr`.

## Cause

For a direct dial, the library's dial worker looks twice for each address's transport, and does not expect the second look to fail. `Swarm.Close` drops the transports and does not wait for the worker. Nor does a cancelled dial.
The node's own dials, the hole puncher's and those of AutoNAT's dial-back host are all direct.

## Fix

`dialGuard` in `p2p/dial_guard.go` is the gater of both swarms. The worker asks it about each address before the second look, and adds the address to the peerstore after it. A stop first makes the guard refuse every address, and then waits for those that are in between.

The wait for an address ends 2 s after it was let through, because a relayed address that a direct dial leaves out never reaches the peerstore. So a worker that gets no processor for 2 s within those few instructions, just as the node stops, could still panic. A nil check in the library would make the guard needless.

## Tests

`TestAStopAmidADialDoesNotPanic` holds a worker between the two looks while the node stops. Without the fix it panics in the same line, for each swarm.
The outside check's `saved-heights` was run again with the same seed, and had no panic in 1,001 starts. For so rare a fault that alone shows little.

## Cost

A stop just after a hole punch may take up to 2 s longer (by reading; not measured). No format or protocol has changed.

## Review

Someone who did not write the fix read it, but not the library, and saw its test panic without the wait for the guard. They found nothing, and aimed no new test at it.
