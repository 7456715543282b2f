# B4073. One estimate that was too high kept a thin node in the relay for a minute

**Fixed.** A node returns to the relay, and stays, only while its downlink's latest estimates have room for that.

## How it showed

At `83e6ae3e`, `fetch.TestDrippersKeepNoThinNodeBehindForAMinuteAndAHalf` failed on four seeds, where three may. On seeds 117 and 215 a node fell over a minute behind. A tester (a model) traced those two.

## Cause

A node on 125 KB/s was gaining by fetching alone. The transport put its link at 188 or 219 for a moment, and that figure does not fall while the node only fetches.
So it seemed to have [levelled off](B1268-every-path-thin.md) on a link with room. It went back to the relay, and for a minute nothing could take it out, though the link was full and hardly a block came.

Both rules are older than `1757ca8f`, at which the test passed. What has made such estimates common is probably [B4074](B4074-a-thin-link-wins-a-trial-of-tcp.md).

## Fix

`hasLevelledOff` goes by the estimates of the last 4 s. The minute ends as soon as the stream does not fit.

## Tests

That test, unchanged. Two of its thirteen seeds now miss the limit of 6 s, each by about a second. That is [B240](B240-drippers-on-a-thin-link.md).

| Fresh seeds 5001 to 5020 | Miss the limit | The worst |
|---|--:|---|
| `1757ca8f` | 2 | 8.1 s |
| `83e6ae3e` | 6 | all six still lacked blocks at the end |
| With the fix | 5 | 10.1 s |

## Cost

None was seen in the tests of nodes without UDP, or on thin paths, for which the return was made.
