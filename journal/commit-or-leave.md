# A leader commits or leaves

The design behind [B5500](bugs/B5500-leader-without-progress.md). Raft keeps any leader whose heartbeats arrive, and ours have a connection of their own. So a leader whose entries could not get through stopped the chain, with two sound members beside it.

## Options

| Option | Result |
|---|---|
| Hand over to the best member | A handover must first bring the heir the whole log, over the link that has failed. It timed out |
| Time each call of `Append`, resign at 3 s, and double that member's limit | A model's prototype. It cured both finds. With every link at 1 Mbit/s it made 1 block in 90 s, against 6 without it, since each member had to learn alone |
| **Time Raft's indexes, resign after 3 s without a commit, and share the doubling** | Chosen |

Three faults of the prototype came of reading it, and were not measured.

- A call ends after 10 s, so once the limit had doubled twice it was never reached, and a stuck leader stayed for good.
- A new leader's first entries pass through no `Append`.
- It timed an entry's age. A branch of full blocks, queued on a sound link of 100 Mbit/s, would have deposed its leader. The limit is now on the time without any commit. An entry's age has four times as long, for a thin leader that keeps committing a long queue.

## Sharing the limit

The first plan was to reset the doubling at any quick commit. But a new term's first entry and every `Settle` are small, and would have reset it on links where every block is slow.
So each member reports its own doublings for a minute, a leader goes by the most that it hears, and a commit of over 3 s renews its own. That needs no order among the reports.

## Below the limit

A leader whose commits take 1.2 to 3 s never resigns, and its handover used to fail too. Raft gives the heir one election timeout, so a handover now stretches that to twice a recent commit. The ranking then moves the lead as for any slow member.
