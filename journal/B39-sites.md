# B39. Nodes that share one narrow link fell behind together, and stayed there

**Partly open.** A site can still stay a minute behind for good, refusing queries, if it has about a hundred nodes with many peers outside (world 20081).
With large blocks, a node of a small site is now and then over 6 s behind (world 20159). Fewer nodes behind the link, or a wider link, avoids both.

## How it showed

In `scenarios/thin/large-site.yaml` 50 nodes share a link with room for 5.9 copies of the chain, and all were up to 36 s behind. In `small-site.yaml` 6 of 7 were. With the sequencer inside a site, in world 610008, nearly the whole network was.

## Cause

Every node took a copy through the link. The older rule for sites (`fetch/site.go`) chose leaders only among a node's own peers, left the statuses and dials that filled the link, and sent its nodes back to the relay.

## Fix

The nodes of a site turn [lean](B38-thin-uplinks.md), and elect one leader by passing on the best `Lead` (`fetch/leader.go`). It alone has far feeders, and takes blocks by the relay if it can.
Where a block takes long at each hop it names a deputy, which does the same. A follower that is not supplied while its leader is on time fetches from outside as well.
The older rule still serves before a node turns lean, and in a long catch-up.

Tried, and dropped: letting followers import whenever they were short, which filled the link again; and a relay within the site, whose trees never became good.

## Tests

The first cases are in `TestBugNodesReachTheTipAndStayThere`. `lean_test.go` in `fetch` has false leaders. Simulated, with the worst lag in the last minute:

| Scenario | Before | Seed 1 | Seeds 201 and 202, not tuned on |
|---|---|---|---|
| `large-site` | 36 s | 2.1 | 2.2, 2.2 |
| `small-site` | 12.5 s | 5.6, and one node refused briefly | 5.4, 5.2 |

`small-site` is at its limit. It fails in about one run of four, by one node, and any change of policy or timing decides anew whether seed 1 is such a run. So it is marked as a test that may fail.

The outside check's `site` **still fails**, in one run of 24 real nodes at `f5456c1`. All were back 23 s after a cut-off, but the link filled again and again, and nodes were up to 8 s behind, where they had been 26.
By their logs the site's nodes stayed lean, but most stopped sharing and began again after two minutes. Why is not known. That rig adds no delay, so near and far peers differ little.

Still open: world 20159, which is expected to fail in `TestBugNodesOfRandomWorldsReachTheTipAndStayThere`. Six nodes fail, and are up to 15 s behind, where they were 50.
In world 20081 all 103 nodes of the site elect a leader, but it does not gain, and after a minute their probation ends and they fill the link again. Followers probably need to drop most of their far connections.
World 610008 on 180 nodes was run once, before the deputy: all nodes were at the tip after 75 s, but 22 were late within the judged minute. It takes six minutes, so no test has it.

## Cost

A follower is up to 5 s behind with blocks of 800 KB. One near liar can keep a real site from its leader ([the threat model](../docs/threat-model.md#what-is-not-defended)).

## Review

Someone who did not write the fix read it, and aimed tests at false leaders. One could keep the last blocks of a stopped chain from a node ([B177](B177-lean-and-held.md), fixed).
By reading, and not fixed: a near liar can name every node a deputy, or silence a leader for a while by a `Lead` with its number and a high serial. Like a false leader, both only fill the shared link again.

Simulated, `large-site` passed on 3 seeds and 6 takes of seed 1, at 1.8 to 3.1 s. `small-site` failed on seed 1, by one node at 6.1 s, and passed on seeds 2 to 5, at 4.7 to 5.1 s. Seed 1 has passed at other commits, so its mark is right.
