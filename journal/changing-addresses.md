# Addresses that change under a running node

## The problem

A node behind a NAT that gave it a new port every 30 s stood still for about 20 s at every third change, and said that it was live.

quic-go's debug log showed why. The listening end spends one of the dialler's connection ids to try each new path, and never retires the id of a path that it switches to.
It has two to spare. At the third change it logs "no connection ID is available", and goes on sending to the old port. It still hears the dialler, so only the dialler's timeouts end that.

## Options

| | |
|---|---|
| Patch quic-go | Right, but a `replace` reaches neither `go install` nor embedders |
| Hide the change from quic-go, by rewriting addresses at the socket | No reconnection at all. But it costs a lookup for each packet, and a carrier's NAT may give the old port to another peer |
| Have the dialler give up sooner | It cannot tell a dead path from a deep queue or a short outage |
| **Have the listener end the connection after the second change** | It can still be heard then, and the dialler is back within a second or so. A random wait of up to 4 s keeps a node from losing all its peers at once |

Only the last was built. It counts the ids that have carried a challenge, since one change may take several challenges.

## Result

Real processes on loopback, with one peer behind a UDP forwarder that changed its port five times, 14 s apart. One run each, on two busy cores. These are the longest waits for a new head after each change, in seconds.

| A block every | Before | After |
|---|---|---|
| 2 s | 2.1, 2.1, **27.3**, 3.4, 2.4 | 2.1, 2.9, 2.4, 3.1, 2.1 |
| 200 ms | 0.2, 1.4, **17.4**, 0.2, 0.7 | 1.1, 0.7, 0.8, 1.1, 0.2 |

We had guessed that every change would cost 3 s on a fast chain, as datagrams go only to the address that QUIC has validated. It did not, so datagrams were left alone.

## The rest of the kind

- A new IP address already worked: the peer ends the connection, and the node dials again. It now has a test.
- quic-go's packets of 1,280 bytes do not fit an MTU of 1,280. Ours are now 1,200.
- An address that is not up yet exits with 75. To wait for it inside the node would hide a mistyped one.

## What is left

- QUIC lets only the dialler move. A punched connection whose listening end changes its port ends by a timeout.
- Somebody who sees a connection's packets, and gets copies there first from two other ports, can have it ended.
