# Joining and restarting at full size

A full-size state has 300 GB, and no disk that we have holds one. So `bench/scale` makes smaller ones that each have one thing at full size.

## A model of the tree

The memory, the checkpoints and the time to open follow the number of pages, and not the bytes of keys and values.
`statedb.modelScale`, which only the linker can set, divides the size of buckets and pages. With 32, some 36 million keys have the tree of 300 GB.
Such a state says nothing of disk traffic, or of the sweep.
