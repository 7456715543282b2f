# B1540. By default, `client.Verifier` took a block of any age as the latest

## How it showed

`X48`. Found by a reader (a model) of the manual. A server could pass off a signed block of last year, and its values. `tessel get` and the browser's verifier refused that by default.

## Cause

The default limits were in the command, and not in the package.

## Fix

A zero `MaxAge` now means those limits, and the command uses them from there. `client.AnyAge` gives the old behaviour.

## Tests

`TestAVerifierTakesNoOldBlockAsTheLatestUnlessItIsToldTo`.

## Cost

A program that reads a stopped chain, or one whose finality trails by over a day, must set `MaxAge`.
