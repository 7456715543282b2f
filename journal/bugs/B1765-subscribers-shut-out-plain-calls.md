# B1765. When subscribers filled `--rpc`, 3 to 13% of plain calls got 503

## How it showed

Report `t-record/02` of the third search. Found by a tester (a model) of the core, with 2,400 subscribers on a real node. It broke N175.

## Cause

A plain call displaced a subscriber only if a sample of 33 connections had no plain one. Two in a hundred were enough to refuse half of those calls.

## Fix

Plain connections are counted. While they have under an eighth of the places, a new one displaces a subscriber or an idle connection, and never a call that is at work.

At first idle connections counted too, and a quiet subscriber was picked before them. A tester (a model) of the fix then had over half of its calls refused (`t-fixa/02`). Idle ones now count for nothing, and go first.

## Tests

`jsonrpc.TestPlainCallsGetTheirShareOfThePlacesFromSubscribers` and `TestIdleConnectionsDoNotUseUpThePlainCallsShare`. Each was seen to fail without its fix.

## Cost

On a full port, subscribers can lose an eighth of the places, and each new connection costs a pass over the table.
