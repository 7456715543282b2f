# A smaller manual

**The problem.** Each fix had added a clause to the manual, and several pages narrated what a package's comment already said. The aim was a manual that is no larger than that of `28fb20fa`, with the new features in it, and that a stranger can follow.

## Sizes

Two measures were in use, and had been compared with each other by mistake: the release's 269 KB with the later 338. Both are in bytes of Markdown, by `git ls-tree -r -l COMMIT docs README.md CHANGELOG.md`.

| | `28fb20fa` | `519090a1` | `3924cdce` |
|---|--:|--:|--:|
| All of `docs/` | 299,113 | 337,827 | 255,128 |
| `docs/` without `protocol/`, with the README and the changelog | 269,335 | 305,073 | 226,179 |

## What was cut, and where it is

| Pages | Before, KB | After | Cut | Where it is now |
|---|--:|--:|---|---|
| The lab, the simulator and real processes, now one | 39.6 | 20 | The lists of flags, how worlds are drawn, the checker's rules, and the details of the simulator's models | `--help`, and the comments of `lab/worlds`, `lab/check` and `lab/simnet` |
| | | | Where each simulated cost came from, and what each adversary does | Moved beside their constants |
| Blocks and the state, now one | 35.2 | 15 | The layout of records, the timers of a skip, folded headers, and the steps of rare repairs | The comments of `blockstore`, `statedb`, `recovery` and `forkchoice` |
| | | | The store's measured costs | Moved to [the results](../results/one-node.md#the-store-alone) |
| Operating | 31.8 | 23 | What `--help` or a finding's own advice says, and a recipe for five broken nodes | The program. The recipe is gone |
| The relay, and its protocol | 25.7 | 18 | The design, which stood three times, and this node's smaller rules | The package's comment, `limits.go`, and [the list of rules](relay-rules.md) |
| The rest of the protocol | 56.8 | 53 | Advice on timers that binds no peer | The packages' `limits.go` |
| Architecture | 17.5 | 11 | The tables of calls between policies, of seams and of the lab's packages | `core.New`, `seams.go`, and each package's comment. The data directory is on the page on storage |
| Threat model | 16.8 | 14 | The sum of the memory budgets, and a second table of the RPC's limits | The first moved to [the page on memory](default-memory.md#the-sum-of-the-budgets) |
| Launching, the RPC, and the other guides | 62.8 | 55 | Repeats of the signers' runbook, and rare exceptions | That runbook, and the Go docs. The follower's costs moved to the results |
| Signers | 14.3 | 14 | Its measured costs. It has since gained a section on adopting blocks | Moved to [the results](../results/signers.md) |
| Glossary | 6.7 | 4 | Words that one package uses, and those that only the journal uses | The latter moved to [the journal's index](README.md#older-words) |

About 8 KB was moved to places that are not counted: 3 to comments, 2 to the journal, and 3 to the results. The rest was deleted.

The relay's design and its protocol stay two pages. One page would have put the design in front of an implementer who needs only `Announce`.

## What was false

- The lab's page gave `state_write` as 7 µs and `base_fsync` as 2 ms. They are 6 and 1.
- The protocol said that a block is fetched after 8 s of repair. The rule is 4 s after its header.
- The architecture's table of "all the calls between policies" lacked some, and the page lacked `sequencer/journal`. Its diagram of imports was right, since a test holds it.
- `SECURITY.md` named `d759740e` as the one release.

**Not every statement was checked against the code.** Every flag, finding, metric and Go name was searched for, and the main limits were compared with their constants. The commands of the guides to operating, launching, moving and the RPC were run, but for those that install, and so were the first four of the lab.
The threat model's measured gains of attackers, and the finer timers of the datagram transport, were kept as they stood.

**A wrong first try.** The first draft put unrelated keys of a scenario in one row, and gave the state's bounds without their numbers. Both were shorter and worse, and were undone.
