# B590. A node whose own firewall forbids outgoing UDP never dials over TCP

## How it showed

Found by a tester of the fix of B521, on real processes at `bfa79f24`. It is older than that fix.

With an `nft` rule that drops or rejects UDP in the output chain, five new nodes of five had no peer after 60 s. Their logs said `sendmsg: operation not permitted`. A bootstrap address with `/tcp/` did not help.
With the rule in the input chain, as the outside check has it, two of two were at the tip in 6 s.

## Cause

Linux fails the write with `EPERM`, and quic-go reports that as a local `INTERNAL_ERROR`. `answered` in `p2p/dial.go` takes every `quic.TransportError` for something that the other end has said, so TCP is not tried.

## Fix

`answered` leaves out an internal error that is local.

## Tests

`p2p.TestADialFallsBackToTCPWhereTheNodesOwnFirewallForbidsUDP`. The tester's case passes on real processes.

## Cost

None.

## Review

A tester who did not write the fix ran the first case again on real processes, once, and it held.
