# B768. Nodes left the relay in the middle of a run of large blocks, and threw away seconds of chunks

## How it showed

Found by traces of the random worlds (`d759740e:results/worlds.md`) 770001 and 770018. All figures here are simulated.

Nodes that were 3 s late in a run left the relay with up to 50 segments nearly whole, fetched those blocks over the same full link, and were 7 to 12 s behind. Some did so in every run.

## Cause

- A run raises the mean rate of the last minute, and cross traffic lowers the link. When the stream passed 0.7 of the link for a moment, it no longer seemed to fit. The node left and returned several times.
- A late node stayed only if the relay was delivering its very oldest block. One that has left is held off until it is behind again, so it returned just as the next run began, with that run's first blocks asked for. It then left again 3 s later.

## Fix

A node stays while large blocks come in runs, its own downlink has lately been full, the mean rate leaves some of that, and what it has to fetch fits in 5 s of the rest (`waitsOutRun` in `fetch/large.go`).
That holds for up to 15 s of lateness, and not without UDP. It relies on [B767](B767-answers-starved-by-chunks.md) for the blocks that are fetched.

Tried, and dropped: forgetting the hold-off after such a return, which gained nothing clear.

## Tests

`TestANodeDoesNotLeaveTheRelayInARunThatQueuesAtItsDownlink` and `TestARunKeepsNoNodeInARelayThatDoesNotDeliverIt` in `fetch`.
In four takes of `scenarios/thin/runs-fill-downlinks.yaml`, 7 to 10 of its 22 thin nodes failed without this rule. With it two takes passed, and in the others one node failed, by 9 to 10 s. That is left of [B40](B40-runs-of-large-blocks.md).

## Cost

Parents that feign a queue can keep a node in the relay for 15 s of lateness in a run, as they could by dripping its oldest block. It fetches what they do not deliver, and leaves once that is much.

## Review

A tester who did not write it compared B766 to B769 together with `760e53eb`. Its first test fails there, and no existing test is weaker.

Simulated: six nodes on 7 Mbit/s, nine wide ones, and a chain of 3.6 Mbit/s, with runs of 8 Mbit/s for 8 s in every 18. The liars are 16, and aim at the six. Each row is one run of 300 s, judged from 30 s on, in two halves.

| Liars | Mean lag, s: before | now | Worst, s: before | now | Time refusing, %: before | now |
|---|---|---|---|---|---|---|
| None | 3.1 to 3.2 | 1.1 to 1.3 | 11.8 | 4.2 | 4 to 15 | 0 |
| Drip, and feign a queue | 2.9 to 3.2 | 2.7 | 11.3 | 14.2 | 17 to 18 | 11 to 13 |
| The same, second seed | 2.9 to 3.1 | 1.4 to 2.0 | 10.9 | 12.3 | 13 to 19 | 0 to 6 |
| Skimp, and hold back | 2.9 to 3.1 | 1.9 to 2.0 | 12.1 | 13.0 | 4 to 5 | 6 to 7 |

So plain use is better, and **liars can undo much of the gain for as long as they go on**. The worst lag under attack is higher than before: by 1 to 3 s here, and by 1 to 6 s in four shorter runs that count from the warm-up's end (15 to 22 s, against 14 to 16).
Every node kept coming back to the tip, and none missed a block. With this rule alone taken out, the dripping liars did less harm with one seed and as much with the other, and the skimping ones did more.

On real processes, `narrow.py uplinks` kept every promise in one run, with all 24 nodes at the tip after 35 s. Its three cores were saturated, so it says nothing of the links.
