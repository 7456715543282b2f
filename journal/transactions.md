# Passing on transactions

A rollup that tried Tessel could not retire its gateway, because no transaction could be sent through a node. [The guide](../docs/transactions.md) has what was built.
These choices were made by argument, not by measurement.

| Question | Chosen | Against |
|---|---|---|
| The path | HTTP, straight to the operators' URLs | Gossip would hide the sequencer. But a node cannot judge opaque bytes, so anyone could flood 4,000 nodes for nothing |
| Finding a group's leader | A standby refuses, and the node remembers who last answered | A standby that passes the call on needs every member's URL, and adds a second place at which the outcome can become unknown |
| After a timeout | Say so, with a code of its own | Trying the next URL hides more failures, but a chain without nonces could execute the transaction twice |
| During an election | Refuse at once with `-32001` | Retrying in the node multiplies the calls to a group just when it is weakest. As it is, a node makes at most its rate times its URLs |
| Loops | A header marks a forwarded call | A second parameter would break a strict server of the method |
| A URL that hangs | It must answer a `HEAD` before it gets more | The first draft left it alone for 10 s, so one slow answer of the leader stopped that node's writes for that long |

## The first quota starved light callers

Each address had a burst of 200 and an equal share of the rate. In a test with 30 flooding addresses, their bursts together were three times the node's,
and a caller who sent twice a second was refused 19 times in 20. Now the burst is shared out as the rate is, with one share spare, and that caller is never refused.
Shares also shrank without end, so a stream of new addresses was never forgotten: 7,676 entries after 10 s. A share is now at least a thousandth.

## Not done

- The limits are constants. A thousand addresses can use up a node's rate.

## Costs

On two busy cores and loopback, a call through a node to the Ethereum example's inbox, which rejected it, took 2.5 ms at the median for 110 bytes, and 12 ms for 128 KiB.

## A refusal that was not true

The outside check found that a full port evicted callers with `-32005` after the sequencer had accepted their transactions, 4,876 times in 40 s.
A connection now notes when such a method begins, and any refusal of the whole request after that is `-32006`.
