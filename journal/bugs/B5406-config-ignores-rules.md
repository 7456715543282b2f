# B5406. `tessel config` did not read `--rules`

**Fixed.** It shares the reading of a record's file with the node.

## How it showed

A model, as a tester, found it on real processes (`tools/05`). `tessel config` passed a missing or badly signed record, at which the node exits with 78. It refused a `--snapshot` that was signed under the record.
It also passed a `--datadir` that is a file, an `--admin-socket` on a file, and `--metrics` on the peers' port.

## Cause

Only the node's own command read the record, and only its start met the others.

## Fix

The record's file is read where both commands make their configuration. The other three are checked too.
A URL is not fetched. An admin socket in a missing directory is not refused, since a supervisor may make that directory at each start.

## Tests

`TestARecordIsMadeAndSignedWithNoNode` and `TestASettingIsRefusedWithItsLineByTheNodeAndByConfigAlike`, in `cmd/tessel`. The first was seen to fail without the reading. The tester's script passes.

## Cost

A port that clashes with the node's own `--listen` is now a bad setting, with exit code 78, and no longer a port in use.
