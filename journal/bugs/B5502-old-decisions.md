# B5502. A backup that was copied over one member let an Unwind pass the settled block

**Fixed.** A member's log restores the `Decisions` that its journal has lost, before the member can lead.

## How it showed

A model, as a tester, found `again/08` on real processes. A backup was copied over a standby's directory. That member then led, and unwound a settled block. The loss of both files of `Decisions` did the same.

## Cause

The two files have fixed names, so old ones stood beside later blocks. The log brought the later entry again, but the journal's count had passed it, so it was dropped.

## Fix

`Decisions` are taken whenever they are later than the journal's, wherever the journal ends. Each way by which a member comes level brings them: a replayed entry, every export, and the snapshot in its own `log/state`.
A member leads only once it is level.

Refusing such a directory was the other option. But a journal's gaps are also those of an import, so it cannot always tell, and a repair needs no operator.

## Tests

`TestOneMembersDiskTakesNoSettledBlockBack` has three harms, each with the entry in the log and forgotten by it. It was seen to fail without the fix. The tester's script passes.

## Cost

`log/state` has two more fields, which `695a081f` ignores. A leader of that release does not send earlier `Decisions`, so the repair is sure only once the leader is upgraded.
A lone signer has no log. As before, its promises hold only while its journal is current.
