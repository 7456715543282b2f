# B1577. Over a thousand addresses left others no share of the rate for transactions

## How it showed

It is the last case of `K40` of [the known ways to fail](../fates.md). A developer (a model) wrote the test, on a false clock.
Beside 1,100 addresses that kept trying, callers that sent once in 10 s got 5 transactions of 300 through, and beside 5,000 none. P92 gives each caller its share.

## Cause

A share was never less than a thousandth of the node's rate. More addresses than that emptied the node's bucket, and whoever tried most often got what came back.

## Fix

Amid a crowd, the last 120 units of the node's burst open to an address bit by bit, over the minute since its last turn. So one that has waited longer than the crowd's members gets in. The times are kept in a hashed table of fixed size.

Smaller shares were tried first, and worked. But each address must then be remembered for longer: 8,707 after 10 s of callers that never return, where the bound is 4,000.

## Tests

`forward.TestThousandsOfAddressesLeaveLightCallersTheirShares`, which was seen to fail without the fix. Now 300 and 294 of the 300 get through.

## Cost

256 KiB. An address that shares both its slots with the crowd is treated as one of it: about one in fifty beside 5,000 addresses, and most beside 60,000. Its refusal says that nothing was forwarded.
