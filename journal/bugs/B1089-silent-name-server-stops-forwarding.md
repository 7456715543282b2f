# B1089. With one of two name servers silent, a node forwarded no transaction

## How it showed

Report `reports/04`. Found by a tester (a model). Every call got -32001, and `--snapshot` with a name failed too, though other programs resolved the name in 5 s.

## Cause

The 2 s of a dial included the lookup, and a resolver asks its second server only after 5 s.

## Fix

`internal/util/namedial` looks a name up in the background, and dials the last good addresses if that is slow or fails. Only a name's first lookup is waited for. `--snapshot` has 30 s to connect.

## Tests

`TestTransactionsAreForwardedThoughEachLookupTakesLongerThanACallMay` in `internal/ops/forward`, with a simulated resolver, and `TestANameThatHasResolvedIsDialledWhileLookupsFailOrHangAndFollowedWhenItMoves`.

## Cost

While DNS is slow, a new connection takes 250 ms longer, and the first transaction for a URL up to 15 s.
