# B1005. A member that was cut off during a replacement made no majority with the new one

## How it showed

Report `members/05`. Found by a tester (a model), on real processes at `3a3940b7`. It was only a lead, which a Go test then showed. Two of three ran on sound disks, neither had restarted, and nothing was confirmed, against P91.

## Cause

A member accepts only the keys of the newest log that it has heard of. Everyone whom it knew was gone, so nobody could tell it of the new key.

## Fix

With each report a member gives the caller a signed introduction, which names it and a position in the log. Callers show theirs in the TLS handshake. A stranger is still refused.
But if a known member has introduced it by a later log, it is asked for its report, and that brings the new roster. A removed member's introductions are older than its removal.

## Tests

`TestAMemberThatWasCutOffDuringAReplacementMakesAMajorityWithTheNewOne` was seen to fail without the fix. `TestOnlyAMembersIntroductionByALaterLogIsFollowed` tries old, forged and stolen ones.

## Cost

One signature for each report, and a certificate for each other member in a handshake. `3a3940b7` ignores them.
