# A trial of the judges' new excuses

The lapse of P25 now leaves out the node's own delays, and a proof now excuses a head's date (P27). Three judges had been relaxed to match, with no doctored records.
A tester (a model), who wrote none of that, narrowed each, and looked for false alarms. The machine's load was 230 to 350 on 32 cores.

## The excuses

| Judge | It excused | It now excuses | Cases |
|---|---|---|---|
| `lab/check` | all of a commit that took over 0.5 s | only what is beyond 0.5 s of waiting for the disk. A commit that directly follows another has waited since that began | 4 lawful, 3 caught |
| `timely.py` | pauses | pauses, and the time until the node last showed a new head or saved payload. That is wider: a slow commit after a cut would have been a false alarm. Saved headers excuse nothing | 5 lawful, 7 caught |
| `judge.py` | an old date, given a recent proof at or below the head | the same, and only if the finality that the proof names is applied | 3 lawful, 7 caught |

`lab/check` has a new rule: a refusal must not end amid a slow commit while the chain that caused it is as far ahead as before. One case is caught, and three lawful ones pass.
The outside judges cannot see commits, so they have no such rule. The cases are in `lab/check.TestStories` and `lab/outside/excuses.py`.

A record does not show whose nonces a block covers. So `judge.py` still takes any block that covers some nonce for a proof, as it does for P24.

## False alarms

`withheld` allows 12 s of refusals, and samples for about 30. Its chain goes on meanwhile. One run each, with strace delaying the node's fsyncs, or signals stopping it:

| The node | Refused for |
|---|---|
| as it is, or at the lowest priority | 10.0 s |
| stopped for 100 ms in every 150 | 12.7 s |
| stopped for 300 ms in every 350 | 13.7 s |
| fsyncs of 0.3 s | 22.3 s |
| fsyncs of 0.6 s | 16.2 s |
| fsyncs of 1.5 s or 3 s | 29 and 30 s, which is about as long as it was watched |

So a busy disk would have failed that job. Its node's folder is now in memory, and its limit is unchanged. A node that has only a third of the time would still fail it.

With fsyncs of 0.3 s, `lapsed` and `bad-signer` passed. With 1.5 s `lapsed` passed. `bad-signer` was ended after 220 s, and its record until then broke no rule.
It uses the 13 s only to wait before it demands a refusal, so a longer lapse cannot fail it.

## Runs

With the judges as they are now, on four shared cores: `withheld`, `lapsed`, `bad-signer` and `kept-records` each passed 30 runs of 30, with their usual seeds. `devnet-stream`, which uses `timely.py`, passed 9 of 9, all at once; there was no time for more. `selftest` passed once.
So did the swarm's 360 seeds, and the tests of `lab/check`, `lab/sim` and of slow disks in `lab/steady`.

## What is doubtful

While a chain runs, a node whose every commit takes seconds is always held up by its disk. By the table, one withheld header may then keep it refusing for as long as that lasts.
The contract allows this, since such a node asks its peers for nothing. Nobody has watched it for longer than 30 s.

`lab/check` excuses only commits, and the node also leaves out slow reads and jobs of the state. No run met that, but a new scenario with a slow state could.
