# B1920. A huge `--memory` crashed the node

## How it showed

A lead of `t-store`, a tester (a model) of storage and the operator's tools. With `--memory 9000000000GB` the node died with a stack trace and exit code 2. P49 asks for one line and 78.

## Cause

The budget had no upper limit, and the state reserves about a fiftieth of it when it opens.

## Fix

`Config.Check` refuses a budget of over 32 times the machine's memory, or over 32 TiB where that is unknown. A fixed limit would not do, since what a system lets a program reserve can depend on its size. The same command now exits with 78.

## Tests

`node.TestAMemoryBudgetFarBeyondTheMachineIsRefused`, which was seen to fail without the fix.

## Cost

Some such budgets used to start: 1,000,000 GB did, on a machine of 125 GiB.
