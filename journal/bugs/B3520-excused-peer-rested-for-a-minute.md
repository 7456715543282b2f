# B3520. A peer whose bad signature was excused was not asked for a minute

**Fixed.** The fetcher rests a peer only if it has been banned or muted.

## How it showed

The author's test of twelve changes of key found it before any release. A node that was catching up stood still beside its only supplier.

## Cause

The fetcher rested a peer after every bad signature, expecting the peer set to remove it. Around a change of keys that peer stays.

## Tests

`TestAnExcusedPeerIsStillAskedForBlocks` fails without the fix.
