# B442. `tessel db export` erased the record of a loss

## How it showed

Found by a tester of the operator's tools, on real processes. A node had its blocks and tail put back from a copy, and its state damaged. After `db check --repair` and `db export` it answered below its former head at once.

## Cause

The tools run the node's stages with no peers to wait for, so those went live, and dropped the doubt.

## Fix

Since the stamps of [B08](B08-answers-from-the-past.md#the-stamps), such a node needs a new block, and by the tools' clock none is new.

## Tests

`TestAnExportKeepsTheRecordOfALoss`. In the real case the node now refuses, as no new block is signed.

## Cost

That of the stamps.

## Review

A tester who did not write the fix ran the case once on real processes. After the export the node gave no answer in a minute, on a stopped chain. `db import` was not tried.

A tester who did not write the fix tried eight kinds of loss on real processes, each followed by an export, an import, a repair or a start, in seven combinations. In none of the 56 did the node then answer below its former head.
