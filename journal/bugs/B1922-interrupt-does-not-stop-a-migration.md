# B1922. Ctrl-C did not stop the migration in `db check --repair`

## How it showed

A lead of `t-store`, a tester (a model) of storage and the operator's tools, who found it by reading. On a directory of `d759740e`, an interrupted repair migrated the whole state before it stopped. Only a second signal ended it sooner.

## Cause

`offline.Open` gave the migration a context that never ends.

## Fix

The `db` commands open with `offline.OpenContext`. The next start carries on with the migration.

## Tests

`TestAnInterruptStopsARepairsMigration` in `cmd/tessel`, which was seen to fail without the fix. It cancels the context before the command begins, and sends no real signal.

## Cost

None.
