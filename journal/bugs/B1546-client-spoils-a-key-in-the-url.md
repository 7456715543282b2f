# B1546. The Go client spoiled a key in a URL's query

## How it showed

Report `t-clients/02`. Found by a tester (a model) of the clients and connectors. `tessel get --rpc 'http://HOST/?key=abc'` asked for `/?key=abc/`, and got 401.

## Cause

The path of a call was appended to the whole URL.

## Fix

It goes before the query. A path still ends in a slash, on which a proxy's location may depend.

## Tests

`TestAKeyInTheQueryOfAURLIsSentAsItWasGiven`, which was seen to fail without the fix.

## Cost

None.
