# B768. Nodes left the relay in the middle of a run of large blocks, and threw away seconds of chunks

## How it showed

Found by traces of the [random worlds](../results/worlds.md) 770001 and 770018. All figures here are simulated.

Nodes that were 3 s late in a run left the relay with up to 50 segments nearly whole, fetched those blocks over the same full link, and were 7 to 12 s behind. Some did so in every run.

## Cause

- A run raises the mean rate of the last minute, and cross traffic lowers the link. When the stream passed 0.7 of the link for a moment, it no longer seemed to fit. The node left and returned several times.
- A late node stayed only if the relay was delivering its very oldest block. One that has left is held off until it is behind again, so it returned just as the next run began, with that run's first blocks asked for. It then left again 3 s later.

## Fix

A node stays while large blocks come in runs, its own downlink has lately been full, the mean rate leaves some of that, and what it has to fetch fits in 5 s of the rest (`waitsOutRun` in `fetch/large.go`).
That holds for up to 15 s of lateness, and not without UDP. It relies on [B767](B767-answers-starved-by-chunks.md) for the blocks that are fetched.

Tried, and dropped: forgetting the hold-off after such a return, which gained nothing clear.

## Tests

`TestBugANodeDoesNotLeaveTheRelayInARunThatQueuesAtItsDownlink` and `TestARunKeepsNoNodeInARelayThatDoesNotDeliverIt` in `fetch`.
In four takes of `scenarios/thin/runs-fill-downlinks.yaml`, 7 to 10 of its 22 thin nodes failed without this rule. With it two takes passed, and in the others one node failed, by 9 to 10 s. That is left of [B40](B40-runs-of-large-blocks.md).

## Cost

Parents that feign a queue can keep a node in the relay for 15 s of lateness in a run, as they could by dripping its oldest block. It fetches what they do not deliver, and leaves once that is much.
