# B894. A subscriber that kept up was cut off for making a small call on its WebSocket

## How it showed

Found by a tester of the clients, on real processes. Forty-five to sixty subscribers read blocks of 1 MB, and each made ten small queries a second on the same connection. In 40 s, 4 to 21 of them were closed with `-32005` and no id.

## Cause

The event that was being sent had used up the connection's free 16 KiB. The first 2 KiB of the call were then refused if the address was at its share, which is normal while events take turns, and a WebSocket cannot go on after half a message.

## Fix

A call that holds no more than 16 KiB may go beyond its address's share, for its message and its reply. It is still counted, and still refused if the memory of all callers is used up.

## Tests

`TestASubscriberThatIsBeingSentAnEventCanStillMakeASmallCall` fails without the fix. In one run of each of the tester's two cases, none of 38,000 calls failed and no connection was closed.

## Cost

An address can hold 16 KiB more than its share for each of its connections. The bound for all callers is the same.

## Review

A tester who did not write the fix reran the case of 60 subscribers on real processes, once. None of 21,969 calls failed, and no connection was closed. The test fails without the fix.

The tester then tried to abuse the exception, at `--memory 256MiB`, where callers have 24 MiB. One address held 2,600 to 3,000 WebSockets, each with two subscriptions and a call that was half sent, waited, or was costly. There were seven runs of 25 s, in two of which the calls all came at once.
Callers held at most 22.7 MiB, against 16.7 before the fix, so one address can briefly have nearly all of the memory. The process stayed under 410 MiB.
A subscriber at another address had every 1 MB block within 0.4 s, its `getBlock` took at most 0.2 s, and neither was refused or closed. Several hostile addresses, and the default memory, were not tried.
