# B34. A compressed answer could cost 450 times a plain one

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A well-formed answer of a megabyte, made of Zstandard blocks of 19 bytes, took hundreds of times as long to decode as a plain one.

## Cause

Only the bytes that came out were bounded. Each block may bring three tables, which the decoder builds however little the block holds.

## Fix

Before anything is decoded, the frames and blocks are counted from their headers. There may be four, and one more for each 4 KiB. More is a malformed message.

## Tests

`wire.TestACompressedAnswerCostsEightTimesAPlainOneAtMost`, the first case, now passes. `wire/blocks_test.go` shows that frames count too, and that the node's own answers stay within the limit.

## Cost

The protocol has a new limit, which a compressor that splits its blocks finely must keep to. Eight times is a bound on the bytes to hash; decompressing them takes time on top, in proportion to them.

## Review

Someone who did not write the fix built frames of the shortest matches, which the new limit allows. The worst, of 132 KB, took 3.5 ms to decode, where a plain megabyte took 0.6 ms.
That is six times for an answer, and a peer may send one for each request. For each byte on the wire it is 45 times, which the threat model no longer rules out. No break was found.
