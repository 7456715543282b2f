# B4242. Two new rows in the specification failed the second client's test

**Fixed.** The test sends a lawful `NoncePath`. The node was right.

Kind: lesser. Promise: none.

## How it showed

A developer (a model) found it while checking the tests that read the manual. `script/second-client` failed in both runs, with "goodbye, for reason 3".

## Cause

The test sends every message in the table of greatest lengths, with no fields unless it lists some. `Nonces` and `NoncePath` had just been added to that table.
A path needs a header. And one for the digest that `Nonces` has just sent must lead to that header's challenge, or its sender is banned.

## Fix

The test gives the path a header and another digest. It asserts what it did before, and passed three runs of three.
