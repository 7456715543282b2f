# B296. Feeders that were seldom on time kept a node without UDP out of the relay for good

## How it showed

Found by a reviewer of the fixes for thin networks.

In a test, feeders kept such a node two blocks behind, and let it catch up once in five minutes. After 40 minutes it had not tried the relay.

## Cause

Under the fix for [B41](B41-no-udp.md), any moment at which the node was on time began its wait of 16 to 32 minutes anew, if its uplink was in doubt.

## Fix

Such a moment only pauses the wait.

## Tests

`fetch.TestBugFeedersThatAreSeldomOnTimeDoNotKeepANodeWithoutUDPFromTheRelay` is the first case. It fails without the fix, and passes with it.

## Cost

A node whose uplink really is thin tries the relay after each 16 to 32 minutes that it has spent over 1.5 s behind, and may then be half a minute behind once. Not measured.

## Review

Someone who did not write the fix tried to break it, by reading only, and found no way: nothing but a try of the relay or a change of leanness now begins the wait anew. The test fails without the fix.
