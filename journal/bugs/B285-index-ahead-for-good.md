# B285. A page of the index that was ahead of the log was a new loss at every start

## How it showed

Found by a reviewer of the fix of B08.

In the second review of [B08](B08-answers-from-the-past.md), by reading, and then in the stages' harness. All of `blocks/` was an older copy but for one later page. The node rightly waited for a new block, and answered.
At its next start it said again that it had lost its former head. On a stopped chain it then refused queries.

## Cause

B08's fix takes a page that lists a log beyond the last for a loss. New logs were numbered from the last that was there, so the page stayed ahead of them until the chain reached its heights.

## Fix

New logs are numbered above any that the page lists.

## Tests

`TestALossThatOnlyTheIndexShowsIsFoundOnce` fails without the fix. The first case, with 4,100 blocks, was run again and passed.

## Cost

None.

## Review

Someone who did not write the fix only read it, and found nothing.
