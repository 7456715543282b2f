# B4340. `go test ./...` failed on a machine that has only Go

**Fixed.** The two tests that need other programs skip without them.

## How it showed

Found before any release by a tester (a model), who ran the README's commands in a fresh clone with only Go on the `PATH`. Two tests of `lab/ci` failed, one of them after waiting for a minute.

## Cause

They test how CI's runner treats scripts and finds changed files, so they run `sh`, `sleep` and `git`.

## Fix

They look for those first, as the tests of the load balancers do. CI's runner cannot start without them, so CI still runs both.

## Test

`TestAScriptIsJudgedByItsExitCodeAndLeavesNoProcessBehind` and `TestTheChangesAreAllThatTheBaseLacks`, with `PATH=$(go env GOROOT)/bin go test ./lab/ci`.
