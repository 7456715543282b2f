# B1424. A repair of very many lost parts went through all of them for each chunk

## How it showed

It is a part of `K25`. A developer (a model) zeroed 19,080 sectors in a state of 600 MB, on real processes with one peer, and killed the node amid the repair.
The repair ended with every key right. But it began at 0.3 MB/s, and reached 2 MB/s only as its list of 20,000 parts grew short.

## Cause

Every event copied or added up the whole list several times, for the status and for the requests.

## Fix

Peers are asked for the first 1,024 parts at a time, and the share is added up once for each chunk. After the restart the repair took 28 s of the node's own CPU, where it had taken 58 (one run each, on busy cores).

The store still copies the list for each chunk, and saves it with each checkpoint. A million parts would take hours, and were not tried.

## Tests

`snapshot.TestOnlyTheFirstOfVeryManyLostPartsAreAskedForAtATime`.

## Cost

None known.
