# A standby releases the block

*A standby now does so under any leader, and a leader sends an entry while it saves it: see [commit-in-one-round-trip.md](commit-in-one-round-trip.md).*

A far leader added 59 to 84 ms to tip lag's p99, against a target of 40. Its header left after the commit, and then had the whole flight to the nodes before it.

## The bound

No header may leave before a majority has saved the block. The leader learns that after the signing (4 ms), the copy (5 to 9), a round trip (90) and two saves (3): 104 ms, and 108 was measured.
The farthest node is 115 ms on, so the header reaches it at 219 ms, where the whole block took 177 with no group. So **while only the leader releases, over 40 ms is the bound**, before the node's work on the state.

But with three members the majority is complete when the first standby has saved, at 59 ms, since Raft sends only what the leader has saved. And a standby is mostly nearer to other nodes.

## The design

Under a far leader, a standby of three commits an entry of that leader's term as soon as it has saved it. Its publisher then hands the block to its node, as ever.

[The first look at this](nearest-leader.md#the-rule) left it out, since the leader may come back on an old disk while its message is on its way. It would hear nothing of the entry, and could elect the third member.
So each call now says whether the caller has learnt its bound. *After* the save, the standby commits only if a survey that began after the leader's last call without a bound found it leading that term.

| A restarted leader's call comes | Then |
|---|---|
| before that check | the check fails, since a new run never leads the old term |
| after it | the answer has the entry, so the leader votes for no log that lacks it |

While members change, under a leader of `28fb20fa`, and among five, a standby waits for the leader's word. Five would need the standbys to tell each other of their saves (not built).
`TestAStandbyDoesNotCommitWhatItsLeaderMayHaveForgotten` was seen to fail without the check.

## What it gains

Real processes on emulated links, with 1 MiB every 100 ms for 13 s and files in memory, on eight cores. Every run was short of CPU, and the members' work shares those cores, so these are trials.
Cells are tip lag's p99 in ms, with no group → with one, on one seed each. A block of the true peak has 4,000 writes, and the cores then hold only four nodes.

| | Near leader | Far leader |
|---|---|---|
| 400 writes, six nodes; only the leader releases | 187 → 200, 205 | 189 → 248 |
| The same, and a standby does | 187 → 214 | **189 → 190** |
| 400 writes, nine nodes; only the leader releases | 195 → 213; 191 → 190; 190 → 225; 182 → 223 | |
| The same, and a standby does | 195 → 242; 191 → 227 | **194 → 189; 166 → 214; 184 → 192** |
| 4,000 writes, four nodes; as shipped | 167 → 196; 155 → 187 | **196 → 228; 186 → 225** |

**A far leader now meets 40 ms in five runs of six. A near one misses 10 ms in seven of eight.** In so small a network the farthest node has its chunks straight from the publisher, 143 ms after the signing.
The header comes about as late, and only then can the node begin on the state, which takes 16 ms for 4,000 writes. With 400 writes the median block is no later, and the rest is the tail of a busy host, or was not told from that.

Under a near leader a standby's release gained nothing, and was worse in three pairs of three. Its node then has each block before the chunks, and stops asking for those that it lacks, though others take them from it (by reading).
So it releases only if its leader is 50 ms or more from a majority. Later runs without it were nearly as bad, so that cause is not certain.

With five members, two leaders lost power a second apart, and later two froze, 5 to 85 ms into a block of 400 writes. The worst pair was 634 ms with members 20 ms apart, and 941 with 90, against a limit of 2,500 (one run each).
