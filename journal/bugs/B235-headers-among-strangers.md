# B235. Strangers that withheld headers passed them among themselves while an honest peer was idle

## How it showed

Found by the author of the fix of B44.

In the first case of [B44](B44-besieged-friend.md). A victim had a seat at its honest peer, which had just answered it, and still waited 25 to 40 s for 67 headers (simulated).

## Cause

The download was late, so the rota gave each peer a turn, and each of some forty liars held the headers for 1.5 s. What is asked for in a turn is not asked of anyone else. Blocks have a second request for that case, but headers had none.

## Fix

Once strangers have failed, headers that only strangers have been asked for are also asked of an idle peer that has answered before, and has not failed since.

## Tests

`TestAPeerThatHasAnsweredIsAskedForHeadersThatStrangersWithhold`. In the first case the victims now begin to advance within a few seconds of their seat.

## Cost

Headers may come twice while strangers are failing. Not measured.

## Review

Someone who did not write the fix read it, and traced two victims of [B44](B44-besieged-friend.md#review). Both had their headers within seconds of their seat. No new attack on it was run.
