# B1273. A caller that arrives amid a crowd which never reads is refused

**Open.** A call that must reserve memory fails with `-32005` after 4 s. Small calls need no reservation.

## How it showed

It is the first case of `K40` of [the known ways to fail](../fates.md), and had been seen on real processes. A developer (a model) wrote the test.

120 callers ask for a large answer and never read it. An honest caller then asks for one, and 120 more of the crowd follow. After 4 s the honest one is told that the node is busy.
P84 says that such a crowd only delays the others.

## Cause

A caller that arrives amid the crowd may wait for a whole round of it, and a stalled reader keeps its memory for a second. The round took about 20 s, but a call waits only 4 s for memory (`memoryTimeout`).

## Fix

None has been made. With a minute to wait, which the package's tests have by default, the caller was served after about 20 s in four runs of four. A larger crowd would outlast any fixed wait.

## Tests

`jsonrpc.TestACrowdThatNeverReadsOnlyDelaysOneWhoComesAmidIt` failed in three runs of three. It runs on the real clock, so it is marked as failing only sometimes.
