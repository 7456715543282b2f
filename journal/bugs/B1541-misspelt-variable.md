# B1541. A misspelt variable was only a warning, so `TESSEL_HISTROY=all` had an archive prune its blocks

## How it showed

`X53`. Found by a reader (a model) of the manual. P49 says that an unknown setting is an error.

## Cause

Kubernetes sets variables such as `TESSEL_PORT` for a service named `tessel`, so no unknown one was refused.

## Fix

One that is within a letter or two of a setting's, or has its letters in another order, is refused, and the message names both. The others stay warnings, as the manual promised.

## Tests

`TestAMisspeltVariableIsAnErrorAndAnotherProgramsIsNot`, and the job `operator`.

## Cost

One small dependency, for the edit distance.
