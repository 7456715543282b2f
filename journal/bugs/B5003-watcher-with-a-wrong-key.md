# B5003. A watcher with the wrong key settled blocks that it could not certify

**Fixed.** It compares its key with its node's first. This is `again/05` and K9.

## How it showed

A model, as a tester, gave a watcher the signing key. It settled a block and certified none, and an `Unwind` past that block was then refused, in 3 runs of 3.

## Cause

`Certify` checked its key only against a rules record. A `Watcher` has no genesis, and without a record its node did not say which key counts.

## Fix

`tessel_status` has `finalityKey`, and `Certify` refuses another key before it settles.

## Test

`node.TestAWatcherWithTheWrongKeySettlesNothingAndIsNotBound`.

## Cost

One more call to the node for each certificate. A node of `695a081f` names no key, so the check begins once the watcher's node is upgraded.
