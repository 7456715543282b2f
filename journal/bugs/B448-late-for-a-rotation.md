# B448. A node that was late for a key rotation was banned by its honest peers

## How it showed

Found by a tester of the operator's tools, on real processes.

Five honest nodes had followed three blocks that the retired key had signed. Four took the new genesis file, and the fifth was a minute late. By then all four had banned it for an hour,
and with the new file it was still without a peer 150 s later. If the retired key went on signing, the late node could also ban an honest peer. Promises 6 and 55 forbid both.

## Cause

A peer with other keys that sent a bad signature was banned once a block signed 15 s later had passed. That was meant to show that the judge's keys are in force.
But a late node honestly offers its head, and one that follows a stolen key sees its own chain go on too. The ban was of the identity, and so outlived the new file.

## Fix

A bad signature never bans a peer whose hello lists other keys (`badSignature` in `peerset/judge.go`). The peer is closed and refused for a minute, as before, but the refusal now waits for the hello:
with this node's keys it is admitted at once, and judged like any other. Every other lie is banned at once, whatever the keys, where it used to wait for the 15 s.
A peer that lists only the first of this node's keys is plainly the late one, and no longer makes this node report `old-genesis`.

What a retired key signs is still never relayed by a node with the new file, and the rules of B28 are untouched.

## Tests

`node.TestANodeThatHasFollowedARetiredKeyIsTakenBackWithTheNewGenesis` fails without the fix.
`peerset.TestALiarWithOtherKeysIsBannedOnlyOnceTheChainGoesOnUnderOurs` demanded the very ban that was the bug. Three tests replace it: `TestAPeerWithOtherKeysIsKeptAwayButNeverBannedForASignature`,
`TestAPeerThatHasTakenTheNewGenesisIsAdmittedAtOnceAndJudgedLikeAnyOther` and `TestOtherKeysExcuseNoOtherLie`.

The first case was run again, once with the retired key going on and once without. Nobody was banned, and the late node recovered in 1 s.

## Cost

A liar that claims other keys can have one bad signature checked for each identity and minute, with no strike against its host.
A refused peer now costs a hello as well as a handshake. [The specification](../../docs/protocol/peers.md) has the rule; no message has changed.

## Review

A tester who did not write the fix could not break it on real processes. The first case held with the retired key going on. In two more runs five nodes took the new file one by one, some with a second kill just after,
while both keys signed and 6 or 3,000 retired blocks were on their disks. Nobody was banned, each node recovered within 1.5 s, and none gave a caller a retired header just after its start.

The replaced test was wrong: its peer did only what an honest late node does. The new ones keep its other two checks, and both defences fail their tests when they are taken out.
By reading, "at once" holds only if the peer calls. The node that refused it does not dial it for the rest of the minute.
