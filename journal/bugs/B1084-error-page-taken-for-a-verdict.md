# B1084. Behind a sequencer's proxy, an accepted transaction was reported as rejected, or was delivered twice

## How it showed

Reports `spec/03` and `spec/08`. Found by a tester (a model) who checked the documents against the programs. A 504 page in JSON became -32000, and made its URL the preferred one. After a bare 503 the node tried the next URL, and then said that nobody had taken the bytes. That broke P92.

## Cause

Any JSON with an error code counted as the sequencer's verdict. And 503 was assumed to come only before a request is passed on, which HTTP does not promise.

## Fix

A status of 502 or above means unknown, except a 503 with -32001 or -32005. An error whose code is an HTTP status is never a verdict. The same mistake was in three other places:

- 302, 303 and 404 counted as turning a request away. A gateway error becomes one of those if the proxy's error page is elsewhere or is missing.
- `inbox.Handler` reported a broken connection to the pool as a rejection.
- `Client.SendTransaction` returned a proxy's JSON page as if it were the node's refusal.

With that alone, a dead signer behind its proxy would turn every transaction of an election into -32006. So after a gateway error its URL is probed first.

## Tests

`TestOnlyWhatWasCertainlyNotTakenGoesToTheNextURL`, `TestASignerThatIsDownBehindItsProxyCostsOneTransactionAndIsUsedAgainWhenItIsBack` and `TestAPoolThatDoesNotAnswerItsInboxHasNotRejected` in `internal/ops/forward`, and `TestAProxysErrorPageLeavesATransactionsFateUnknown` in `client`. All were seen to fail without the fix.

## Cost

While a signer is down behind a proxy that gives a bare 503, a transaction that is offered to it gets -32006, at most once in 30 s for each node and wave of calls. [The guide](../../docs/transactions.md#at-the-sequencer) shows how to avoid that.
