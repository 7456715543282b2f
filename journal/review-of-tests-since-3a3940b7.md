# Review of the tests changed since 3a3940b7

A model that wrote none of these changes reviewed them from the diff, up to `0d8cb2b2`.

| Test | Change | Verdict |
|---|---|---|
| `judge.py`, `clients.py`: P74, P30 | A batch's closing status may get -32005 after 16 MiB or 2 s, and a wrong call of a known method after 2 s | Was wrong; as strict. A first version also excused submissions and single calls, and was narrowed |
| `timely.py`: P32 | A subscriber must have had the due block at some moment of the last 10 s | Was wrong amid undos; as strict |
| `selftest.py` | More breaches, and lawful cases | Stricter |
| `lab/report/stalls.go` | Allows the refusal that P25 requires in a reorg | Was wrong; as strict. A first version allowed more, and was narrowed |
| `group_judge.py` | Limits stops; knows moved chains; in one new step excuses a block that only engines saw | Stricter. The limit is on the real clock |
| `group.py`: `deep-unwind` | Restarts a node that knows only one peer | Was wrong; as strict, now that the node's proof is checked first |
| `group-storm` | Drew four more steps | Put back |
| `group_rig.py`: `release` | "No member is waiting" counts as done | **Slightly weaker:** a release that works but reports failure passes. Blocks must still follow |
| `packages.py`, `fleet.py`, `e2e/fleet_test.go` | No excuse for block 0; more faults and reads | Stricter |
| P30, P74 | Name codes, and a balancer's refusal, that `docs/rpc.md` already had | Were wrong; as strict |
| P89 | The node must have caught up | Stricter |
| Block 0, in both verifiers | Refused as unknown, and not as a lie; more cases | As strict |
| `forward`: a bare 503 | Must not go to the next URL | Was wrong; stricter |
| An import of old blocks; `Close` after a failed sync | Must report the failure | Were wrong; stricter |
| Lost blocks under a newer checkpoint | Demands and reads exactly the blocks above the base | Was wrong; stricter |
| Tests of pruning | Nodes keep no slice of history; one skip is now a failure | Were wrong in one run of 256; as strict |
| `e2e/releases`, the mirror's start, `bugs_test.go` | More releases and cases; the README must name every open bug | Stricter |
| `engineapi` proxy, geth's follower | Readiness is a stub, and is tested with a real geth; a wait counts 10 calls, not 6 | As strict |
| `ExampleControl_Init` | Waits until all lead or follow, since members without a sequencer now report a problem | As strict |
| A file that a start cannot open | Simulated clock | As strict |
| Other rigs, fakes and helpers | Moved, renamed, or given new methods | As strict |
| Three simulated fault tests | Unchanged. They failed with two more bytes in each offer, and the bytes were taken out | As strict, but they pass by their seed; see [B1207](bugs/B1207-old-nodes-ban-the-publisher.md) |
