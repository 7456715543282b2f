# B315. A subscriber that made a small call could be closed as stalled

## How it showed

Found by a reviewer of the fix of B280.

In a test aimed at the fix of [B280](B280-closed-in-mid-undo.md). Four connections took turns for memory, read at once, and now and then subscribed or unsubscribed.
In five runs of five, some were closed with `-32005`, "others needed the memory that it held", within a third of a second.

## Cause

A connection counted as stalled from the moment that any message began to be read, even one of 70 bytes. Whoever wanted memory just then could have it closed, for all that its subscriptions held.

## Fix

A WebSocket call of under 2 KiB has a second to arrive, as a reply has to be read (`readMessage`).
A larger one counts as stalled at once, as before: uploads take no turns for memory, so with a grace they could keep all of it.

## Tests

`TestSubscriptionsThatComeAndGoNeitherKeepTheBatonNorTearAMessage` is the first case, and passes. `TestASmallCallOnAWebSocketIsNotStalledAsSoonAsItBegins` holds both halves of the rule. Both fail without the grace.

## Cost

Callers that fill every connection with small unfinished calls can keep 2 KiB each for a second at a time, which is at most a quarter of the budget. That was reckoned, not measured.

## Review

Someone who did not write the fix read it, and saw `TestASmallCallOnAWebSocketIsNotStalledAsSoonAsItBegins` fail without the grace. They found nothing, and aimed no new test at it.
