# Limits that a few peers could use up for everyone

Every queue is bounded, and a bound that all share is a way to shut others out. [The review](attack-review.md) left two such. The figures are from the tests, or are arithmetic where they say so.

## Places for handshakes

A transport had 256, and once half were taken a source got one. So 132 addresses that stalled kept every new caller out. On real sockets 300 did, over QUIC and over TCP.
It was worse than we had written down: QUIC clients that have not proved their address could hold 160 of the places, from forged addresses.

| Option | Addresses that it takes, by arithmetic | |
|---|---:|---|
| The oldest handshake gives way | about 45 | An honest one needs 0.3 s, and a source may begin 20 a second. Nor does quic-go free a handshake before its timeout, so this is only more places |
| Sources that have failed a handshake may not use the second half | 128 | They finish just in time instead |
| **A source is charged for the time that it holds a place** | 46,000 | Chosen |

Of 512 places, 384 go only to proved addresses that have held one for under 1/120 of the time. An honest caller needs a third of a second now and then, and nothing that an
attacker can do within the rule looks different. The 1,024 hashed buckets had to go, since 1,200 attackers would have been in most of them; sources are now in a bounded map.
Those that call often share 200 handshakes a second, where 130 of them could take 2.6 cores.

A siege by 1,200 addresses that all spend their allowance at once still shuts the gate for about 15 s in ten minutes. A caller that is refused tries again.

## The detours' windows

Four peers could each move 30 MB, and then sit on their 20 MB of window. We had thought the cure was a window that narrows as it slides. It is not: a peer that sends nothing
slides nothing, and an honest one that has gone down to a trickle would look the same.

- **Equal shares** would give an honest peer 1/100 of the budget among a hundred idlers.
- **Chosen: recall.** When a window is refused growth, each is cut to what passed through it in the last second. A sender already obeyed a lower limit in a report, so the
  wire did not change. The memory returns 8 s later, and only a peer that still has more outstanding then is dropped. Keeping the budget takes half a gigabit of real traffic.

Four honest archives can also exhaust the budget, so a recall must not hurt a window that has only paused. The first version froze it at 1.3 MB for the 8 s. It now earns its
room back at the same price, averaged over all eight, since judging single seconds would let a hoarder pay in only one of them.

QUIC's own receive windows have a shared budget too, and cannot shrink. Using it up costs nothing, because a lane that is held up moves to a detour. TCP has no such way round.
