# B311. Peers that kept old blocks being read kept recent ones from the others

## How it showed

Found by a reviewer of the fix of B278.

By reading the fix of [B278](B278-uplink-kept-full.md), and then among scripted peers. Ten peers kept asking a server with 20 Mbit/s for final blocks, whose answers left no backlog. Another peer's request for the newest block got no reply at all while they had 3,000 answers.

## Cause

Each read under way counted as a full block on the uplink, so one was enough to make a thin uplink look full. But a request is turned away only for a real backlog, and only then is its peer owed anything.

## Fix

Reads of old blocks do not count until they are sent. A shared link still counts them, since there they wait too.

## Tests

`TestPeersThatKeepOldBlocksBeingReadDoNotKeepARecentOneFromAnother` is the first case, and failed before. It was not tried on whole nodes.

## Cost

An answer with recent blocks may begin just before some old ones fill the uplink. Not measured.

## Review

Someone who did not write the fix read it, and saw its test fail without it. They found nothing, and aimed no new test at it. The tests' bench has only gained a rate for its uplink, whose default is as before.
