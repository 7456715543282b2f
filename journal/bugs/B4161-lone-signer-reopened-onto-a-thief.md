# B4161. A lone `tessel-signer` carried on from a thief's blocks by itself, and its watcher made them final

**Fixed.** It stays beside them until it is overruled, or the key is revoked.

## How it showed

A tester (a model) ran a second `tessel-signer` with the stolen key and a geth of its own. Within 20 s the first had built on its blocks, and the watcher had certified them. The record that revoked the key was refused.

## Cause

The program opens its sequencer again after any error, and `Open` took the journal for one that may be old. A start with `--overrule` also carried on from the very block that it named.

## Fix

Beside a `Conflict` it stays open. After other errors it sets `Config.Reopened`, with which `Open` yields to nothing. Nor does that yield to the block that `Overrule` names.
A new process still cannot tell a thief's blocks from lost ones.

## Tests

`TestALoneSignerThatIsOpenedAgainLeavesAThiefsBlockIfItIsToldTo`, and "a lone signer whose key is stolen" in `e2e/evm/signer.test.js`, were seen to fail without the fix.
