# The keys in the signers' journal

A leader pinged a majority before every commit, to compare genesis files ([B1350](bugs/B1350-unheard-members-count-as-agreeing.md)). That round trip was all tip lag: 13 ms under a near leader, and 85 under a far one.

## What the roll call bought

Members save any block, so a leader with an old file could have a majority confirm blocks that it would later give up. Three rules now prevent that, and none is on a block's way.

1. **The journal records the keys.** They change when a majority runs with another file. A leader signs only what its own file and those keys agree on. This replaces the reasoning about which member's file finality had refuted, and who might stand in for whom.
2. **A member names its keys in every call,** and one that restarts must call before it takes part in Raft. So the leader knows of a new file before that member saves a block.
3. **Confirmed blocks are given up for their key only if no member with peers stands by them.** Before, a leader with the old file held on to the lead for that purpose, and a failover ended the protection. A member that has just restarted counts as having peers: a first version did not count it, and gave blocks up in one run of 25.

| Option | Result |
|---|---|
| Keep the roll call | A round trip in every commit |
| Members with different files refuse each other's messages | Raft itself would then follow the majority's file. But the chain would stop while the second of three restarts, in every rotation (reasoned) |
| The journal's keys alone | Five cases of the old tests confirmed blocks while the only members that were heard listed a rotation. So a leader still waits if it has heard no majority in its term, or if the others dispute the next key and it has no majority |
| **The three rules, and that wait** | Every test of the sequencer's rotations passes unchanged |

What is given up: a block that was signed just before a majority's last member restarted can still commit after that. Rule 3 then keeps it until the operator decides.
A ping is still answered with the digest of the keys, for a leader of `28fb20fa`. A group records no keys until that release is gone from it, and until then goes by the majority that it hears.

## The walk over unfinal blocks

For each block, every member followed parents from its tip down to finality, which was 81% of a leader's profile at 11,000 open blocks.
Remembering the last traced block would still cost a walk for each certificate. So each header now has a skip pointer, to the height without its lowest set bit, and any ancestor is at most about 150 steps away at 100,000 blocks.
