# B3952. A node whose UDP is policed falls behind for good, though TCP is free

**Fixed.** The transport was chosen at the dial, and one that worked badly was never left.

## How it showed

Found by replaying operators' situations on real processes. With UDP policed to 3 Mbit/s and a chain of 4.2, a node was 25 to 28 blocks behind after 120 s. With `--no-udp` it reached the tip in seconds.

## Cause

TCP was tried only if QUIC failed or fell silent, and the tunnel passes the same policer.

## Fix

[Transports are judged again](../judging-transports.md).

## Tests

`TestANodeWhoseUDPDeliversBadlyKeepsUpOverTCPAndThenGoesBack` in `internal/core`, and those of `transports_test.go` in `internal/peers/peerset`.
