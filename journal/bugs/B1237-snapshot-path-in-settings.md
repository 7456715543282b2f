# B1237. `snapshot` in a settings file was not relative to the file, and went unchecked

## How it showed

Report `tools/04`. Found by a tester (a model). `tessel config` passed a file with which the node exited with 1, again and again under systemd. That broke N191, N192 and P49.

## Cause

The setting may be a URL, so it was not treated as a path, and nothing but the node opened it.

## Fix

It is a path unless it is a URL. A local file that cannot be opened gives 78. `tessel config` refuses it too, but only warns if the directory has a `state/`, since a node with a state ignores the file.

## Tests

`TestASnapshotInASettingsFileIsAPathLikeTheOthersUnlessItIsAURL`. It was seen to fail without the fix.

## Cost

A settings file that relied on the working directory must change its path.
