# B2041. The outside check of a group could wait for the wrong block, or miss its own doctored record

## How it showed

Found by a developer (a model) who read the rig for failures by chance. The first two were then seen on real processes.

## Cause

Before `release-empty`, `release-behind` and `restore`, the rig idles the group, and waits until the source's head is the last confirmed block. That never came if:

1. two blocks committed together, and the member reported the later one first. The rig took the last report for the last block.
2. the leader lost its lead with a block under way, and the next leader committed it. Its outcome is unknown, so the source was one block beyond the last confirmed one.

The idle order then ran out, and the judge reported a stop of 60 s.

The judge is tried on a record in which a node's first answer comes again at the end. If that node's machine had been replaced, and finality had since ruled out its last answer, going back was lawful. The job then failed with "the judge missed a doctored record".

A backup that is taken just after a new member's start may lack a part, and putting that back would have ended the rig. This was only read.

## Fix

Confirmed blocks are kept in the order in which they were begun. The rig waits until the last is on the chain of the source's head. The doctored answer is put in the mouth of the node that answered last. A part that a backup lacks is put back as empty. No rule of the judge has changed.

## Tests

The group's jobs. With the followers paused for 0.3 s just before the idle order, 2 of 12 halts hung, one for each cause. With the fix none of 30 did.
On one record of `replace` and `unwind`, cut so that the replaced machine's node answers first, the former judge missed its doctored record, and the present one does not.

## Cost

None.
