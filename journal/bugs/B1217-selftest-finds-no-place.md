# B1217. The judge's self-test failed if no follower happened to resume at the source

## How it showed

Found by the lead engineer (a model), in a run of CI: "P33 resumption refused, for which the record has no place".

## Cause

Two doctorings needed a resumption at the signer's node in the storm's last 5 s. Followers choose their nodes at random.

## Fix

They make that resumption from a call to the node, of which there are always some. The judge must catch the same two refusals.

## Tests

The self-test passes on the record that failed.

## Cost

None.
