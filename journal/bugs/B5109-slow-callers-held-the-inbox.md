# B5109. Sixteen slow callers held up all large transactions, and an inbox took any number of connections

**Fixed.** When no place is free, the one that has been held longest is given up.

## How it showed

It is K13, which [B4113](B4113-the-inbox-takes-a-signers-memory.md) had left. A model, as a reviewer, listed it.

## Cause

A large request took one of 16 turns before its body had come, and kept that for up to 30 s.

## Fix

A body is read before its request takes a turn. 256 are read at once, and there are 2,048 connections. A sound caller needs its place for milliseconds, so the oldest goes, and is told `-32001` if it can be. A share for each address would not do, since the guide puts a proxy in front.

## Test

`TestSlowCallersHoldUpNoOtherAndTheOldestLosesItsPlace` in `cmd/tessel-signer`.

## Cost

Bodies can take 64 MiB. A flood of new connections still pushes out sound ones, so the proxy is still needed.
