# B4032. An upload limit starves the nodes that depend on it, and `doctor` finds nothing

**Fixed.** Only a publishing node warned of its limit, and only in its log.

## How it showed

Found by an independent tester, a model, who asked what the new cap does to a user of `28fb20fa`'s option. A limit below the chain's rate was harmless then.
Now a node behind such a one never catches up. On a hidden sequencer's pins that is every node, and the changelog named only the sequencer's own node.

## Fix

The finding `low-upload-limit` is raised when peers use up a limit that is below twice the chain's rate, for each peer that is far behind. The changelog and the manual name the pins.

## Tests

Four cases of the table in `internal/ops/monitor/diagnose_test.go`.
