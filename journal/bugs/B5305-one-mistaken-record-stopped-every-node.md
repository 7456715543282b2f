# B5305. One mistaken record, without force, halted or silenced every node

**Fixed.** The signers and a node each let through what the other refused.

## How it showed

Models, as testers, found three ways on real processes.

- `keys/08`: the signers passed a wrong certificate in a record that kept the finality key. The next new node took it, and halted the network.
- `keys/11`: a node that was catching up passed a rotation at a height that was final.
- `promises/03`: a node passed a `finalHeight` an hour ahead, and every node then dropped its proofs. `tessel rules new` refused the repair.

A model, as a reviewer, predicted that a node would also take a huge number, a lower `finalHeight` and a finality key that had been used.

## Cause

`node/rules.go` and the signers' `checkMistakes` were two lists.

## Fix

Both now tell `vet.Record` what they know, and it judges. Every certificate that the record in force lacks is checked. A node approves nothing unless it is ready, or stale only for the age of finality, and it counts its best header and its certificate as confirmed. It remembers the last 16 finality keys that it has seen replaced, in a new field of its progress that earlier releases ignore.

`tessel rules new` takes a lower `--final-height`, which needs `--force` when it is submitted. A node whose head has a retired key says so.

Two things a node cannot know: whether the signers have the new key, and a finality key that was replaced before it joined. The runbook therefore prefers `--dir`.

## Tests

`node.TestANodeRefusesTheMistakesThatTheSignersDo`, `node.TestANodeThatMayBeBehindApprovesNoRecord` and `sequencer.TestAWrongCertificateIsRefusedThoughTheFinalityKeyStays`. All failed before, and the three scripts pass.

## Cost

A node that is stale, as on a chain that has stopped, takes a record only with `--force`. So do signers that have restarted and have yet to build, even if it changes no sequencer key.
