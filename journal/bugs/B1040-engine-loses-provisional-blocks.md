# B1040. A group confirmed a block that its engine had executed on the wrong state

## How it showed

Report `signers/15`. Found by a tester (a model) on real processes. A leader's engine lost its provisional blocks and kept its head. The next block undid a confirmed write (P91).

## Cause

The sequencer kept its own list of what the engine had executed, and inferred a loss only from a lower `Head`.

## Fix

The sequencer asks. A `ProvisionalEngine` gives its head and the number of its provisional blocks in every `Lead`, and again before anything is signed. Any other engine is rewound after each block.

A new result of `Head` would have broken every released engine. Asking a restarted engine to fail one `Head` would have left the default unsafe.
An engine without `Provisional` is not asked between `Lead` and `Seal`, since the released docs promise no call there. If it restarts on an old disk just then, only its own execution can notice.

## Tests

`TestNoBlockIsBuiltOnProvisionalBlocksThatTheEngineHasLost`, `TestABlockIsNotSignedIfTheEngineLostDataAfterLead` were seen to fail without the fix.

## Cost

An engine without `Provisional` executes its own blocks twice, and gains nothing from `Propose`. One with it gets two more calls for each block.
