# B4113. Unfinished requests to a signer's inbox took 2 MB of its memory each

**Fixed.** Headers have 32 KiB at most, and 16 requests of over 16 KiB are read at once.

## How it showed

A tester (a model) opened 1,500 connections to each of a leader's three ports, before any release. A third of the inbox's sent 900 kB of headers. The signer grew from 57 MB to 1,042 MB, and lost the lead once 300 callers sent it large transactions too.
With the fix, in one run of the same, it peaked at 147 MB and kept the lead.

## Cause

The server had Go's default of 1 MB for headers, and read any number of bodies at once.

## What is left

Sixteen slow callers could still hold up large transactions, until [B5109](B5109-slow-callers-held-the-inbox.md).

## Test

`TestOnlyAFewLargeRequestsAreServedAtOnceAndSmallOnesPassThem` in `cmd/tessel-signer`. No test holds the limit on headers.
