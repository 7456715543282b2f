# B2040. Two scenarios of the outside check died if a node was slow to make its directory

## How it showed

CI refused a commit because `outside/restore` ended with `FileNotFoundError`, as it renamed `n0.old/blocks` to `n0/blocks`. A developer (a model) who read the other scenarios for that mistake found it in `damage`.

## Cause

`restore` may empty a node, start it, and stop it 0.1 s later. On a busy machine the node has by then no directory to put the copy into.

`damage` may pick a file to spoil 0.5 s after a first start, and died with `IndexError` if there was none yet. The node was at fault in neither.

## Fix

`restore` makes the directory after both of its stops, and no longer only after the first. `damage` sleeps as before, and then waits for the node's first file. If that takes 30 s, it is a violation.

## Tests

The two jobs. With a script in the node's place that delayed half of its starts by 5 s, each died as above in its one run. With the fix each passed that.

## Cost

None.
