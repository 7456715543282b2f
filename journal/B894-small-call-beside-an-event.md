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
