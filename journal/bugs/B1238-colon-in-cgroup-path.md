# B1238. A container's memory limit was missed if its cgroup's path had a colon

## How it showed

Report `spec/05`. Found by a tester (a model). Under a limit of 200 MiB the node started, and allowed its heap 1,232 MiB. That broke the bound in `docs/operating.md`.

## Cause

automemlimit 0.7.5 split each line of `/proc/self/cgroup` at every colon, and its error was taken for no limit.

## Fix

Version 1.0.2 splits at the first two.

## Tests

`TestAContainersLimitIsFoundThoughItsPathHasColons`, which needs root. It was seen to fail without the fix.

## Cost

None.
