# B760. Each change of parent brought copies of a backlog, which kept a full downlink full

## How it showed

Found by a trace of the random worlds (`d759740e:results/worlds.md`) 770067, 770071 and 770097, in simulation.

Nodes with 1.5 to 2 times the chain's rate were up to 68 s behind for a minute or more after a cold start. Their downlinks were full, their segments took 3 to 4 s, and a third of the chunks that came were surplus, where a tenth is planned.

## Cause

A new parent pushes its stripes from the oldest segment that lacks one. In a backlog the child has most of the later ones already, from the old parent or by rebuilding, and was sent them again.
Behind a full downlink every parent seems late, so the node moved 10 to 20 stripes a second. The copies kept the queue standing, and the queue kept the node moving. Answers got what was left: about a twentieth of the link.

## Fix

`Done` can name stripes. Before it subscribes, a node tells the new parent which chunks of the backlog it has no use for (`declineHeld` in `relay/mesh.go`). Holes are still filled.

Tried, and dropped, in simulated runs of `bursts`: making no moves while the downlink is full, which doubled the worst lag, since slow parents were kept;
and pulling the oldest segment on a full downlink, which took the mean lag from 1.9 s to 2.8, since the neighbours lacked the same chunks.

## Tests

`TestANewParentIsToldWhichChunksOfABacklogAreHere` and `TestADoneThatNamesStripesStopsOnlyThose` in `relay`. `cold-backlog` in `lab/steady` is world 770067 in small.
With [B761](B761-backlog-beside-the-stream.md), its worst lag in the last minute fell from 61 s to 0.5 (simulated, one run each).

## Cost

One optional field, and about 25 bytes for each segment of a backlog at each move. A peer can so stop only chunks that are meant for itself.

## Review

Someone who did not write the fix read it at `5635544c`, and saw both tests in `relay` fail when their rules are taken out. No older test was changed. A `Done` reaches only what is meant for its sender.
On real processes, 24 nodes on thin uplinks (`d759740e:results/promises.md`) reached the tip from a cold start, and stayed. No attack was run.
