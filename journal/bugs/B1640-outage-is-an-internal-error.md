# B1640. A call that met an outage of the disk got an internal error, with the paths of the node's files

## How it showed

One call in a run of `lab/outside/store_storm.py` got `-32603`. A developer (a model) traced it on real processes, with `--faults cut,cut,cut,full --seed 1640`. Each such error came as the rig took the disk away, before it killed the node.
P30 promises a documented code for each refusal. A balancer tries another node only for `-32001`.

## Cause

An outage is neither damage nor a missing record, so no reader had a code for it.

## Fix

`feed.Refusal`, through which the errors of all reads pass, makes it `-32001`, and leaves out the names of the files. The storm now counts `-32603` as a violation.

## Tests

`rpc.TestACallThatMeetsAnOutageOfTheDiskIsToldToAskAnotherNode` failed without the fix.

## Cost

None.
