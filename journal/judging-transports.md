# Judging transports again

A connection's transport was chosen at the dial. So a node whose provider polices UDP fell behind for good ([B3952](bugs/B3952-policed-udp.md)), and a peer that had once been reached over TCP stayed there.

## The rule

It is a policy, in `peerset/transports.go` and `moves.go`, so the simulator runs it too.

1. A node is *behind* while it lacks data and its best header is dated 3 s after its head. A silent sequencer makes no such header, and a node that its own disk holds back lacks nothing.
2. After 8 s of that, it looks at its suppliers' datagrams. If a third of the samples show loss without a queue, or a tunnel, or the mean queue is 20 ms, it moves up to three peers to TCP.
3. The trial is won if the node then takes in 1.5 times as much, and verified bytes over TCP account for the gain. A lost trial is repeated after 2, 8, 32 and then 120 minutes.
4. After a win, each peer whose own datagrams are lost is moved too.
5. Every dialled peer on TCP, for whatever reason, is tried over QUIC again, one at a time. One that has to go back doubles the wait of all, up to ten minutes.
   A node that is behind tries sooner. One at the tip waits while most of its other suppliers lose heavily: a policed node with four TCP peers by chance had otherwise given them up, and fallen behind.

A move probes first: a TCP connect, or a QUIC handshake for a protocol that nobody speaks. Only then does it close and dial again, and if that is refused it dials the former way.
The peer keeps its slot, age and score. A listener cannot dial a hidden pin or a node behind NAT, so it sends `TryTCP`, which `28fb20fa` skips.

## Options

| | Why not |
|---|---|
| New TCP connections to new nodes, beside the old | A pinned pair and a small network have no new node, so moving would be needed as well |
| Opening the second connection before closing the first | libp2p and both ends' tables hold one connection for an id. The listener would judge the newcomer all the same |
| After a win, all new dials over TCP | A liar that wins a trial would change connections that are not its own |
| Trials whenever blocks are late | Every thin link is late at a peak. So a policer that is a little above the chain's rate is never left |

None of these was built.

## Telling a thin link from a shaper of UDP

Both show a queue. My first test compared the probe's time with the connection's round trip, and then with its least. Both moved a simulated node on 1 Mbit/s: its very handshake had measured 56 ms on a path of 30.
Now the probe races a ping on the old connection. In a shared queue they come together, and the node stays as it is. A shaper's queue is empty at times, and jitter wins some races, so the probe must win two before it loses four.
A policer of every protocol, or a queue that is fair between flows, still costs a trial.

The rule that first landed went by glances: a queue of 10 ms, or one stall. In `lab/steady` that made five seeds of eight late on narrow paths, against one without it, and broke the catch-up with jitter.
A move is not free: what was on its way is lost, and TCP is slower for the next 30 s. So the evidence is now the whole window's. In the first of those the seeds are as before, and in the second one run of six still makes a trial.
A try of QUIC at a node with one peer also left a block half delivered, and the relay took over 5 s to repair it. A node that loses its last peer now fetches such a block.

## What it gains

Real processes in namespaces, with four peers and a block of 1 MiB every 2 s, on a machine with a load of about 40. There is one run of each, of 60 to 90 s, with no added latency. They are of the first rule; with the last, the first, third and fourth rows were 10.4, 11.6 and 8.5 s.

| At the node | Worst lag, s | Median lag in the second half, s | |
|---|---|---|---|
| UDP policed to 3 Mbit/s | 11.3 | 0.01 | `28fb20fa` was 50 s behind after 120 s |
| The same, for a hidden node with one pin | 8.9 | 0.05 | its try of QUIC after 30 s made one block 0.4 s late |
| UDP policed to 250 packets a second | 18.6 | 0.01 | |
| UDP shaped to 3 Mbit/s by `htb` | 11.5 | 0.00 | |
| Half of UDP lost | 8.7 | 0.05 | 32.5 s at worst before a tunnel counted as strain, and before a second at the tip was overlooked |
| UDP over 600 bytes dropped | 10.5 | 0.00 | |
| All traffic shaped to 3 Mbit/s by `tbf` | behind | | no move |
| All traffic policed to 3 Mbit/s | behind | | one peer moved, and came back |

With 26 peers, half of them of `28fb20fa`, the worst lag under the policer was 26.6 and 13.0 s in two runs. The fetcher prefers peers that it knows, and the first trial was won with 2 s to spare.
So a peer on trial is now given work whenever it has none, and the worst was 12.3 s in one run. When the policer was lifted, one peer went back every 5 s or so.
A listener whose only source had dialled it recovered in the same way (8.6 s), and so did a pair whose sender's firewall policed its UDP (9.7 s). There a try of QUIC made one block 4.4 to 4.6 s late, in both runs.

In a small network the listener dialled the mover in the gap, and that connection sometimes won. So the goodbye says that the peer is coming back, and the listener waits 3 s.

Of 11 fresh random worlds, ten gave the same figures with the first rule as without it, and one had a p99 of 1,553 ms for 1,563.

## What a liar gains

It can begin a trial only at a node that its other peers leave behind. That moves three peers, which stay peers. If it then wins the trial, only peers whose own datagrams fare badly follow.
Where listeners have lately been full, the best suppliers and those with a reservation are never moved, since their slots might not be won again. Such a node tries TCP with its other peers.

## What is left

A node that hovers 2 to 3 s behind is not helped until it stays beyond that: with half of UDP lost, that took 40 s in one run.
A listener does not carry over the age and score of a peer that moves, and cannot move one of `28fb20fa` that has dialled it. [A trial](trial-of-operators-networks.md) added latency.
