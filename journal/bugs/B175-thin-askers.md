# B175. Askers with thin downlinks made a wide server take its own uplink for thin

The fix of [B38](B38-thin-uplinks.md) brought this in.

## How it showed

Found by a reviewer of the fix of B38, and the outside check.

In the outside check's `herd` on 36 real nodes, an unshaped source sent at most 35 to 38 Mbit/s where it had sent 62, and the herd came back later ([B37](B37-herd.md)).
In a simulated transport, six askers on 0.5 to 1 Mbit/s left a node on 200 Mbit/s with an estimate of 4.3. That estimate also paces its chunks, and decides when it is "busy".

## Cause

`lowerToDrained` lowers the estimate to what is being delivered once three peers report a queue. A peer's own thin downlink makes such a queue too.

## Fix

An uplink is first in, first out. So when a run arrives well before one that was sent earlier to another peer, that one waited elsewhere. While that holds for half of the peers, and the link has carried twice the rate that it was first lowered to, the estimate is not lowered, and an earlier lowering is taken back.

Tried, and dropped: counting only runs that met no queue, since thin downlinks have few; and a share of all runs, which two liars in sixteen could reach.

## Tests

`datagram.TestAskersWithThinDownlinksDoNotPassForAThinUplink` failed before. `TestAFewLiarsDoNotHideAThinUplink` holds the other side.

The outside check's `herd` was run again, once, on four cores that it saturated. The source sent up to 61 Mbit/s in 5 s. Half of the nodes were at the tip by 92 s, and the last by 219 s.
That is near `f1f1ff0` (81 and 210 s), and like it **still fails the check**: five nodes were late after 200 s.
On 30 seeds of `uplinks-40`, simulated, three failed without this and the next two fixes, and one with them. The mean lag was 1.8 s in both.

The first form of the fix lacked the condition on what the link has carried, and made world 9171 worse: 218 to 261 of its 267 nodes failed in four simulated runs, against 89 to 147 in seven without the fix.
With the condition 128 to 169 fail, in three runs, so a small cost may remain. Only that world shows the need for it. The herd and the 30 seeds were run before it was added, and not again.

## Cost

Askers whose answers never overlap still pass for a thin uplink, until some do or chunks measure it. Liars that are half of those being sent to can hide a thin uplink, as could anybody before B38.

## Review

Someone who did not write the fix read it, and turned it off; its first test then failed. **It was broken:** votes never lapsed, so one liar that kept connecting was enough to hide a thin uplink. That is fixed as [B165](B165-stale-votes.md).
