# B4140. A save after an early kill blamed the directory

**Fixed.** `tessel snapshot save` now says that the node has no final state yet, and how to get one.

Kind: lesser. Promise: none.

## How it showed

A tester (a model) killed a new node of a small chain before its first checkpoint, and saved its state. The command said that the directory "has no state that this version can read; check --datadir, or start the node once". The directory was right, and the node had reported 74 final blocks.

## Cause

A new state's manifest names no genesis until the first checkpoint, and that was taken for no manifest.

## Fix

The two are told apart. The error also says to save while the node runs, or after a clean stop.

## Test

`offline.TestASaveAfterAKillBeforeTheFirstCheckpointDoesNotBlameTheDirectory`.

`store_storm.py` used to report every refused save of a sound node, rightful or not. It now excuses one only if it leaves no file, gives this reason, and the node's state or finality was at height 0 just before, by its status or by `tessel db stats`.
`kept.py` judges two recorded refusals and five made-up ones. The former message is among those that must be caught.
