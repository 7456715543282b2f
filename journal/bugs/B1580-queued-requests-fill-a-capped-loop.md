# B1580. Queued requests took a whole core of a node with `--upload-limit`

## How it showed

Report `t-net/02`. Found by a tester (a model) of the fix for B1570.

Forty peers each kept 60 requests waiting at a capped publisher. It used 1.13 cores, against 0.15 before B1570's fix, and a block took up to 2.4 s to reach an honest peer. The threat model names that flag as the guard against a crowd.

## Cause

To find the requests that are exempt from the cap, the server judged every part of every waiting request at every turn, and each new request causes a turn.

## Fix

A request keeps its verdict for half a second. The one that is about to pass the cap is judged again, so that an old verdict lets nothing through.

## Tests

`serve.TestRequestsThatWaitForTheCapAreNotJudgedAgainAtEveryTurn`, which was seen to fail without the fix, and `TestRequestsThatWaitTogetherShareOneExemption`.

## Cost

A request that becomes exempt only while it waits is noticed up to half a second later.

## Since then

The limit now [caps all upload](../upload-cap.md), so the exemptions and their tests are gone.
