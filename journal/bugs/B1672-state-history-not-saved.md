# B1672. `tessel db import` kept no state history if the node had saved no block with that setting

## How it showed

Found by a tester (a model) of the operator's tools. A new node was started once with `--state-history 50` and no peer. After an import it had no state below finality, though the guide says that the tools go by the node's last setting.

## Cause

The setting is saved with the progress, and a start that saved nothing else did not write that.

## Fix

A node saves its progress after a start whose setting differs from the saved one.

## Tests

`TestAChangedStateHistoryIsSavedForTheToolsThoughNoBlockComes` failed without the fix.

## Cost

One commit at such a start.
