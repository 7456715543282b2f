# B1921. The tools did not explain three mistakes

## How it showed

A lead of `t-store`, a tester (a model) of storage and the operator's tools.

- `db export -` made a file named `-`, though `db import -` reads a pipe. So did `snapshot build --out -`.
- `db export` of a read-only backup only said to check the disk.
- `snapshot save` on a running node of `d759740e` said only "HTTP 404".

## Cause

None of these cases had a message of its own.

## Fix

Both of those commands, and `snapshot save`, refuse `-` with 78. A tool that cannot open a read-only directory says that it needs a writable copy. It still exits with 74, since a failing disk is often remounted read-only. A bare 404 for a chunk of state says to upgrade the node.

## Tests

The three in `cmd/tessel/mistakes_test.go`, each seen to fail without its fix. The export was also run on a real read-only mount. The old node is a server that answers 404, and a real one was not run again.

## Cost

A file named `-` must be given as `./-`.
