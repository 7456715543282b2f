# The changes subscription, and a fleet behind a balancer

## The problem

The only way to learn of a change was to ask again, or to download whole blocks as JSON. A stream has to survive three things: reorgs, slow readers, and moving to another node.

## Pull, not push

A queue for each subscriber needs a bound, a second path for catching up after `after`, and a hand-over between the two that misses nothing.
Here a subscriber is only a position. It asks for the event after that block, which comes from the block store through a small cache of indexed diffs.
Following, catching up and resuming are then one path, a slow reader holds nothing, and an embedder uses the same type. We did not build the queue.

## Undo

The walk that this section describes has since been [replaced](lagging-subscribers.md#undo), except after a repair of the state.

The node keeps no state for a branch that it has left. We could have recorded every block's old values as it is applied, but that is work on the tip's path for every node,
subscribed to or not. Instead, what a removed block overwrote is either an earlier write on its branch or the state at the fork, which is retained since a reorg never goes below finality.

The price is a race: finality can pass the fork soon afterwards. So the whole undo is worked out at once, and the state answers for a block longer than it promises.
A subscriber that still loses is cut off with `-32004`, and resumes with `after`, taking the blocks back itself. A client needs that ability anyway, for a node that never saw its branch.

## What the client adds

A node that is behind resumes from an older block and repeats some. `Follower` drops the repeats, so its reader goes back only when the chains really differ, and then gets a `Rewind`.
An event's `finalized` is the newest final block *that the subscriber has*, not the node's. With the node's, a reader that discards undo data below it could be left unable to finish a reorg.

## Readiness

`/readyz` used to hold two drops in a minute against a node for 10 s. Drops come from reorgs, which reach every node together, so the rule took whole fleets out of service.
It is deleted: balancers have their own hysteresis.

## Measured

Real processes, on a shared and overloaded machine.

`.ci/fleet` kills, wipes and pauses three nodes behind nginx amid reorgs. In each of four runs the mirror equalled a replay and the signed root at every comparison,
through 450 to 600 applies, 150 to 330 undos and 5 to 13 rewinds, and no reader with `minHeight` went back in 13,000 to 23,000 answers.

**The target of 10,000 subscribers told within 100 ms is missed here.** The node and the subscribers' process shared three cores, where the target has four for the node alone.

| 10 keys each, full blocks, 10 or 12 of them | After the head, median and p99 | The node's CPU for each event |
|---|---|---|
| At first | 273, 652 ms | 73 µs |
| Searching by the keys' first bytes, and queueing subscribers without waking them | 214, 483 ms | about 60 µs |

In the first profile a third was the write to the socket, a quarter waking and scheduling, and a sixth matching. Three workers need 30 µs an event to meet the target.
We considered letting a few goroutines serve all idle subscribers in batches. Fairness needs a batch for each address, so it would help a benchmark and a proxy, and nobody else.

On four quiet cores an event cost 37 µs, and the p99 was 155 ms. Events now encode themselves, a filter rules out most keys by one bit each, and notifications may use the core that callers
otherwise leave free. The median fell from 84 to 64 or 67 ms, but **the p99 is 127 to 165 ms, and still misses** (`d759740e:results/one-node.md`). The write to the socket alone was 14 µs.

Later `.ci/fleet` failed in most runs, with up to one query in seven refused. Nearly all refusals were nginx's own. It sets a node aside for 2 s after one failure, and the test strikes
all three in less than that. `deploy/nginx.conf` now lists the nodes again as backups that are never set aside.
