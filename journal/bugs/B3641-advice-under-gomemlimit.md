# B3641. A node that `GOMEMLIMIT` kept short asked for a larger machine

**Fixed.** The `low-memory` finding names `GOMEMLIMIT`, and a value that is enough.

## How it showed

A tester found it before any release, by reading the code. With that variable set, the budget cannot grow past it. The advice was then to use a machine of some size, which the node might already have.

## Cause

The finding knew only two reasons for a shortage: `--memory`, and the machine.

## Fix

It also compares the need with the bound that the variable sets.

## Tests

`TestANodeThatOnlyGOMEMLIMITKeepsShortNamesALimitThatIsEnough`.
