# B4380. On links shaped from outside, the lab counted its own polling as a node's lag

**Fixed.** Hosts follow the signers' lists of headers as a stream.

Kind: lesser. Promise: docs/lab.md.

## How it showed

In a run of `hosts-peak-shaped`, the slowest 1% of the pairs "waited for the query" for about 200 ms, on machines that had little to do. The lead developer saw it in the report's steps.

## Cause

A probe waits until its host has the header of the block that it saw, so that the checker can judge it. Hosts asked the signers' hosts again after each answer, which took up to one and a half round trips.
With a block every 100 ms, a far node's probe was still waiting for one block when the next was ready. Runs on emulated links were spared, since their hosts are close.

## Fix

One request stays open, and each header arrives one flight after it is listed. A lost packet of that connection can still hold a probe back.

## Test

`local.TestAFollowerOfABulletinGetsEachItemWithoutAskingAgain`.
