# B1802. CI accepted any amount of memory in the smallest node's siege

## How it showed

Found by a developer (a model) who reviewed the mark on [B1760](B1760-siege-passes-the-memory-bound.md)'s test. With the measured memory replaced by 999 MB, `.ci/run` passed that test, whose limit is 328 MiB.

## Cause

A test fails whenever a subtest does, and `go test -json` does not say whether it has also failed by itself. So CI judges only the subtests.
The check of 328 MiB was in the parent. Whatever broke it also broke the 288 MiB of the subtest that may fail.

## Fix

That check is a subtest too, as in every other test with a marked subtest. CI now refuses the run with 999 MB.

## Tests

`TestChecksBesideAMarkedSubtestAreSubtestsToo` reads the tests' source, and was seen to fail on the former siege. It does not see a check or a mark that another function makes for the test.

## Cost

None.
