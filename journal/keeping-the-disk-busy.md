# Keeping the disk busy with blocks, and upkeep out of their way

This is the fourth round of speed work on [the swept store](swept-state.md). It changes no format.

## The problem

A cold node lost the peak, a full block every 100 ms, while it used 2.3 of 8 cores. Of each 100 ms the lock on changes was held for 85: 60 for the block, and 22 for the sweep.
The disk needs about 40 for a block's 3,700 reads. A node that had been away applied 9 blocks a second on a slow disk, so it never returned.
