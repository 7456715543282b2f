# B521. Over TCP a slow peer was cut off in mid-answer, and never got a large block

## How it showed

Found by a tester of the fix of B461, on real processes.

A node with only TCP, behind `tc tbf` at 12 or 16 kbit/s, lost its connection every 18 to 37 s and did not have a block of 200 KB after four minutes.
Clients that read steadily at 1,300 to 3,000 bytes a second were cut off too. Promise 83 allows 64 KiB a minute, which is about 1,100.

## Cause

Three timers allowed nothing for the buffers between the node and the peer.

- yamux gave one write to the socket 8 to 16 s. The kernel wakes a writer only when much has drained.
- yamux gave the echo of its keepalive 16 s, though that waits behind the answer.
- Each 64 KiB of a stream had exactly a minute. Room comes in steps, so at a steady pace some pieces take longer than others.

## Fix

yamux's keepalive is off, and `endIfSilent` in `p2p/silence.go` takes its place. It probes after 14 s, and ends a connection once for 30 s no frame has come
and the kernel has received, or had acknowledged, less than 4 KiB. Probes alone never reach that, so a frozen program is found although its kernel answers.

One write to the socket has two minutes. Over TCP a piece has its minute and up to a minute that those before it left unused, so the least pace is the same.

## Tests

In `p2p/silence_test.go`, `TestATCPPeerThatTakesAnAnswerAtTheLeastPaceIsKept` fails without the fix: the peer is cut off after 16 s.
The others hold the bounds on silent peers and on those that never read, and the time of each piece. No test was changed.

The tester's cases, on real processes, once each:

| | Before | After |
|---|---|---|
| A node at 16 kbit/s, a block of 200 KB | not in 240 s, 7 connections | 135 s, one connection |
| The same at 12 kbit/s | not in 240 s, 11 connections | 181 s, one connection |
| 15 clients at 1,300 to 16,000 bytes a second, a block of 300 KB | the 6 slowest were cut off | all were served |

A client whose packets were dropped in mid-answer was ended after 30 s, and so was one that stopped reading and sending. `quiet-askers` and `slow-askers` pass.

## Cost

A peer that dies in mid-answer is kept for 30 s, where it could be 16 or less. One that goes on talking and takes nothing is kept for two minutes, where it was
16 s at the socket or a minute in a stream. It could already hold an answer for longer, by taking 64 KiB a minute. A frozen program counts as alive while its kernel's buffer fills.
Each TCP connection has one more goroutine, and makes a system call every second. No message has changed.

A program that reads slowly from a large buffer of its own kernel, and sends nothing for 30 s, cannot be told from a frozen one, and is still ended as silent.
Only Linux is asked what was acknowledged. Elsewhere the bytes that the kernel has taken stand for it, which was compiled and not run.

## Review

A tester who did not write the fix ran it on real processes, at `bfa79f24`.

- **Broken:** what arrives behind a lost segment is no sign of life, so with a long queue a slow node still drops its supplier ([B591](B591-silent-behind-a-lost-segment.md)). An older bug showed too: [B590](B590-own-firewall-forbids-udp.md).
- **A frozen peer is kept for longer than 30 s.** Real nodes that were stopped within 2 s of catching up were kept for 43 to 67 s in six tries, and for 30 s in four before the fix. The news that is sent to them counts as acknowledged.
  By reading, the bound is now the peer set's four minutes. Those that were stopped later went within 10 s, as before.
- **The least pace has no margin.** Of 12 clients that read 1,120 to 1,200 bytes a second, 7 were ended after about four minutes. Some 230 of those bytes were news of blocks, so their answers did get under 64 KiB a minute. All 8 at 1,300 or 1,500 were kept for 300 s.
  Two clients that took enough, but gave credit only for 192 or 256 KiB at a time, were ended after 120 s. Three that read from a large buffer and sent nothing for 30 s were ended, as Cost says.
- **Held:** nodes at 10 and 16 kbit/s got blocks of 200 and 300 KB over one connection. A client that stopped in mid-answer was ended after 30 s, or after 121 s if it went on sending. Four that took 300 or 700 bytes a second were ended within 181 s.
- **Not traced:** at 32 kbit/s, with both directions in one queue of 15 or 20 s, three runs of three lost connections; in the two that were looked at, nothing had come for 30 s.
  At 12 kbit/s, with such a queue of 5 s and UDP dropped beyond it, a node never connected in one run. Its dials seemed to fill the link, as in [B380](B380-upkeep-on-a-slow-downlink.md).
