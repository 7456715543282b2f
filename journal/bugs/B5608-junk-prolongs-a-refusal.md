# B5608. A peer that sends junk for a withheld chain prolongs a refusal

**Partly open.** If nobody supplies a signed, heavier chain, slow junk for its blocks can make a node refuse queries for 190 s, not 10. That now takes a node that has no UDP, or gets no blocks of 32 KB or more at 4 Mbit/s meanwhile.

Kind: lesser. Promise: 3: P25.

## How it showed

It came with the first fix of [B5600](B5600-a-thin-link-passed-for-withholding.md), whose author, a model, showed it on a fake clock. It has not been tried on real processes.

## Cause

An answer cannot be checked until it is whole. The node gave back the time in which one came, and so could not tell junk from an honest peer on a thin link.

## Fix

No time is given back while the downlink shows that it has room; B5600 has the rule. In simulation, beside a chain of blocks of 100 KB, one peer or eight that drip then cost at most 11 s.

## What is left

A node whose link carries nothing fast sees the same as one behind a thin policer, and the two must act alike. It refuses, since the other error gives wrong answers.
Only pieces that can each be verified would end both bugs. SHA-256 allows that with no change of the header: a peer sends a block from its end, each piece with the hash's state before it. That takes a new kind of answer.

## Tests

`fetch.TestAnswersThatNeverEndDoNotProlongARefusalOnALinkThatShowsRoom` fails without the rule. `TestAnswersThatNeverEndDoNotProlongARefusalOnAWideLinkThatIsIdle` is expected to fail, and `liveness.TestAThinDownlinkProlongsARefusalOnlyWhileItIsFullAndForABoundedTime` holds the bound of 190 s.

## Cost

Two comparisons and a sum for each run of datagrams.
