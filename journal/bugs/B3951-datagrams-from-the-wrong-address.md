# B3951. Datagrams leave from another address than was dialled

**Fixed.** On a machine with two addresses, a peer that had dialled the second got its datagrams from the first. Its firewall dropped them, so the link stayed in its tunnel, and nothing showed that.

## How it showed

Found by replaying operators' situations on real processes: a floating address, and a dialler behind a stateful firewall. That dropped 14 datagrams in 20 s.

## Cause

quic-go answers from the address at which a connection arrived. Our datagrams share its socket, but left the choice to the kernel.

## Fix

On Linux they name their connection's local address. `tessel peers` shows `tunnel` for a link whose datagrams have not got through.

## Tests

`TestDatagramsLeaveFromTheAddressThatIsAskedFor` in `internal/net/udp`.
