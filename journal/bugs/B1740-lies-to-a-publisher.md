# B1740. Liars could have a thin publisher drop an honest root, or clear their own record by reconnecting

## How it showed

These are two lies of `K42`, which a reviewer (a model) found by reading. A developer (a model) then showed both in the relay's unit tests. Forty peers that had dialled a publisher took all seven stripes from its only wide root, by saying that they lacked them.
A root that had lost its stripes for swallowing them had all seven again 4 s after it reconnected. Either might keep a thin network behind, as in [B996](B996-roots-that-pass-nothing-on.md), which would break promise 5. Neither was tried on a whole network.

## Cause

`audit` counted the word of every peer, and anyone can dial. The record of a root went with its connection.

## Fix

Over a quarter of the peers that the publisher dialled must lack a stripe too. The records of the last 1,024 suspects are kept by peer id, in memory (`relay/audit.go`).

With fewer than eight dialled peers that follow the relay, the publisher still takes the word of most of its peers. A liar with a new identity has a clean record.

The other lies of `K42`:

| Lie | Fate |
|---|---|
| A forged whole segment takes four times the work that the limits assume | Fixed as [B1730](B1730-cost-of-whole-segments.md) |
| A liar that reconnects may borrow again | Not tried, and not changed. By reading, it gains no more than a new identity would |
| Feigned delays keep a node out of the relay | Not tried beyond [B999](B999-feigned-choke.md), and not changed |
| Liars that deliver slow the feelers | Not tried beyond [B998](B998-feigned-crowding.md), and not changed |
| Children raise the uplink's estimate, and false timestamps hide a queue | Not tried beyond [the earlier trials](../lying-to-the-relay.md), and not changed |

## Tests

`relay.TestPeersThatDialAPublisherCannotHaveItDropAnHonestRoot` and `relay.TestARootThatSwallowedItsStripesDoesNotWinThemBackByReconnecting` were seen to fail without the fix.

## Cost

Liars that are three quarters of a publisher's dialled peers can now shield a root, as half of all its peers always could. An honest root that is wrongly convicted stays the last choice for the whole ten minutes, even if it restarts.
