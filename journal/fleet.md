# Nodes behind a balancer

The figures are from real processes on loopback, with nginx 1.22 and HAProxy 2.6. The node shared two cores of a busy machine with the load, so only the ratios mean much.

## Restarts and replacements lost calls

A node that was not live said so with HTTP 200, and a balancer reads only the status.

| Option | |
|---|---|
| Always 503 | It breaks clients that read no body after an error status, as Python's `urllib` |
| **503 only to a balancer** | Known by `--trusted-proxy`, or by `X-Forwarded-For`. A client that claims to be one changes only its own status |
| 503 for a busy node too | Not built: one costly call would then be tried on every node, and have nginx set each aside |

A starting node also held calls for up to 10 s. It now refuses a balancer's at once.

`TestNoCallIsLostThroughABalancerWhileNodesAreRestartedAndReplaced` restarts three nodes in turn, replaces one with an empty one, and kills another. With today's proxy files:

| Failed calls | The node before | After |
|---|---|---|
| nginx | 349 of 3,357 | 0 of 9,540 |
| HAProxy | 399 of 3,210 | 0 of 9,499 |

The kill shows that retrying alone covers a stop. `--drain` is for balancers that do not retry, and for calls too large for HAProxy's buffer. Its gain alone was not measured.

## One client slowed all the others

A proxy sends many clients' requests down one connection. So the connection moves to the caller of each request, with its time, its memory and its place.
Only `X-Forwarded-For` is read: a proxy passes on the headers that it does not set, so a second one could be forged.

One connection read 500 proved keys a call through HAProxy, beside another address's 24. In two runs of 4 s it got 5 and 4 answers, with medians of 435 and 946 ms. With `--trusted-proxy` it got 77 and 85, in 58 and 49 ms.

## Too many connections

Each connection beyond 2,304 displaced one at work, whose client came back and displaced the next. Now an address's own excess is refused. One that has fewer still gets in, so no crowd can shut it out.

The load was 3,000 connections that ask without a pause, and come straight back when refused. The share is of the rate with 2,200 or 2,300, in runs of 8 s.

| | Share of the rate | Calls that ended with no HTTP answer |
|---|---|---|
| Displacing | 38%, 42%, 51% | 6,000 to 9,100 |
| Refusing at once | 56%, 59%, 81%, 112% | 118 to 321 |
| **Refusing a second late, beyond 100 a second** | 79%, 92%, 94% | 3 to 5 |

A late refusal holds a descriptor and a timer. To accept more slowly would have been simpler, but would delay every other address too.
The few that are left were refused before they had sent anything, which Go's client reports as a broken connection.

## What is left

- Behind a proxy that is not trusted, all clients are one address, and one of them can keep every connection busy. Before, it could close everyone else's.
- More addresses than places still displace each other. Each call that is cut is now told so, with 429.
- A call in flight on a WebSocket is lost with its node.
