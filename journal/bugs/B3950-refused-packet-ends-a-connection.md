# B3950. One packet that the machine refuses ends a QUIC connection

**Fixed.** A second of `EPERM` or `ENETUNREACH`, as from a full conntrack table or a renewed lease, cost a node its peers. They came back over TCP and stayed there.

## How it showed

Found by replaying operators' situations on real processes in network namespaces. A node fell from 3 peers to 1. Where segmented writes gave `EINVAL`, a hidden node that pinned it got no block for 60 s.

## Cause

quic-go ends a connection at any error of `sendmsg` but `EMSGSIZE`, and gives up segmenting only at `EIO`. Our socket passed every error on.

## Fix

Outside a handshake no error of the kernel's reaches quic-go: the packet is lost, and counted. A segmented write that fails, with whatever error, is sent again one by one.
Peers on TCP [go back to QUIC](../judging-transports.md). After the same second, each node kept 3 of 3 peers on QUIC, and no block was over 0.05 s late.

## Tests

`TestAPacketThatTheMachineRefusesIsLostButAHandshakeFails` and `TestWhatCannotBeSegmentedLeavesOneByOne` in `internal/net/udp`.
