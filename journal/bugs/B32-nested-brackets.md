# B32. Nested brackets held megabytes of stack for each connection

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

2,000 connections that each sent 10 KB of `[` took 800 MB, and none of it was charged to a caller.

## Cause

The JSON decoder calls itself for each level, up to 10,000, and a goroutine's stack shrinks only slowly.

## Fix

A message that nests more than 16 levels deep is refused with `-32005` before it is decoded, on every port and both transports.

## Tests

`TestNestedBracketsLeaveAConnectionNoLargeStack`, which is the first case, passes. `TestBothTransportsAnswerAsTheStandardSays` has new cases for objects, escapes, and brackets within a string.

## Cost

Two more quick passes over each message, and a slower one if it has over 16 brackets. Not measured. No valid call nests more than 6 deep.

## Review

Someone who did not write the fix read the scan for a message that it passes and the decoder does not stop at: escapes, closing brackets first, and bytes after the value. None was found. The first case fails when the limit is raised.
