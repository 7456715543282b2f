# B5607. A new node with a checkpoint, on a thin link, throws away whole chunks of state

**Open.** On a link of about 120 kbit/s, a new node with a checkpoint may not get even a small state in seven minutes. Without a checkpoint, or on twice the link, it arrives.

Kind: behind. Promise: 5: P41, P42.

## How it showed

It is `t-rec/06`, found by a model, as a tester, on real processes. The link had 4.5 times the chain's rate, and the state of 1.85 MB needed about 160 s of it.
None of four nodes had a state after 400 s. Two had each received three whole chunks of 933 KB, and dropped all. At 250 kbit/s all four arrived, after 160 to 320 s. Whether it lasts for good was not tried.

## Cause

By reading, and not traced. With no guess at the state's size, the first request is for up to 1 MiB. It is soon overdue and is asked of the next peer too, so the copies share the link.
When one is whole, over 64 blocks have become final, and `Syncer.wants` drops it as too old for a first chunk. [B1269](B1269-slow-disk-never-begins-a-snapshot.md)'s fix spares only the answers to later requests. A dropped chunk does not revise the guess, so the next is as large.

## Fix

None yet. Left to try: ask for a small prefix first, and send no copy of an answer that is flowing on a full link.

## Tests

`steady.TestANewNodeOnAThinLinkGetsTheState` simulates it. At 120 kbit/s it may fail, and did. At 1 Mbit/s the node must be live within two minutes, and takes 34 s.

## Cost

None.
