# B5413. `tessel db import` ignored `--memory` and a container's limit

**Fixed.** The `db` commands take the node's `memory` setting, and cut it to fit a container as the node does.

## How it showed

A model, as a tester, saw it once (a lead of `tools`). It repeated: an import of 5,013 devnet blocks was killed in a cgroup of 320 MiB.

## Cause

The tools ran the state and the stages with their fixed defaults, and set no limit on Go's heap.

## Fix

They share out one budget, which is 384 MiB unless the setting gives another, and hold the process to it with the node's own code.

## Test

`offline.TestAToolsStateKeepsToItsBudget` failed without it. These are single runs of that import.

| | No limit | In 320 MiB |
|---|---|---|
| Before | 355 MiB, 9 s | killed |
| After | 339 MiB, 9 s | 167 MiB, 15 s |

## Cost

A tool that is given a node's settings file now uses that node's `memory`, which may be more than before.
