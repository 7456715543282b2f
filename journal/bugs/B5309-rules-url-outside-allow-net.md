# B5309. `--rules URL` connected outside `--allow-net`

**Fixed.** It also followed redirects there, every minute.

## How it showed

A model, as a tester, found it on real processes (`keys/06`).

## Cause

It used Go's default HTTP client.

## Fix

It uses the client of `--snapshot`, which checks each address that it dials.

## Tests

`TestANodeReadsItsRecordFromNoAddressOutsideAllowNet` in `cmd/tessel`, which failed before. The script passes.

## Cost

A node with `--allow-net` must list the address of that server.
