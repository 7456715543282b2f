# Code that a newcomer can change

**The problem.** `Stages` was one type with 201 methods in 22 files, any of which could write any field. Its list of missing headers was a cache that a dozen places invalidated by hand,
and the tests passed without most of those. Nobody could change when a node goes live, or how a block is saved, without reading all of it.

## The stages

| Option | For | Against |
|---|---|---|
| Several types in one package | little wiring | nothing but care stops one type from writing another's fields |
| One interface for all stages, run in turn, as in reth and Erigon | one loop, and one suite of tests | our stages overlap: a block is applied while it is saved, and headers are linked from the top down. The interface would have described none of them |
| **A package for each piece of state, importing only earlier ones** | the compiler keeps fields private, and refuses cycles | long constructors, and 14 packages |

We took the last, and `Stages` has 34 methods left, most of one line. Four calls go against the order, and each is a function that `stages.New` passes in: three hooks of the loop, and the height of a snapshot, which the download window needs.
The saved progress used to be one shared record. Now finality, the history and the scrubber each own their fields, and the record is put together for each commit.

**The cache.** Finding the gaps can walk 65,536 heights, and the fetcher asks after every message, so we kept the result. It is now stored with its inputs, one of which is a version of the tree,
and the search can see nothing else. A model test fails if any change to the tree leaves its version alone.

**Tests.** At first only `internal/stages` had any, and those drive all the parts together. Each package now has a few that show its own rules, on one small fixture, `stagetest`.

**How we know that behaviour is the same** (fb2c16f against a6a1693):

- The simulator's reports are equal, byte for byte, for 100 swarm seeds, 20 streamed ones and nine scenarios, some scaled down.
- We logged every timer, job, status and list of gaps in the stages' own tests, with 64 fresh seeds: 1.4 million lines in 1,732 cases. 1,506 cases were equal.
  61 are power cuts, about as many of which differ between two runs of the old code. One test goes through a map. The other 164 are failed disks,
  and in the two that we read, the one difference is a message that we had reworded.

`BenchmarkCatchUp` takes 12.0 to 14.0 µs a block before and 12.8 to 13.6 after (three runs each of 200,000 blocks, on a busy machine).

## Token buckets

The transport, the peer set, the relay and the server each had one. They now share `tokenbucket`, with equal reports on 60 swarm seeds and eight scenarios.
`golang.org/x/time/rate` could not serve the policies well: its limit is a setting, where the transport's changes with every packet, and each holds a lock and takes four times the memory.
At first it stayed where goroutines block on it, beside two tables of debt by host. That left two vocabularies for one idea, so 50 lines of `Limiter` now wrap our bucket for goroutines, and both tables hold buckets.

## Scoring and the state store

A score was computed in `reputation`, but the peer set decided what it cost. The thresholds, the comparison between peers and the suspects are now beside the record, with every constant in one file.
The simulator's reports are equal before (3162d6a) and after for five scenarios with hostile peers, four of them scaled down.

`state.Store` had 79 methods and three locks. It now has 23, all but one public, and joins ten types that its package comment lists.
They stay in one package, since they share the unexported versions, pages and logs, and exporting those would have hidden less.

## Spare code

`deadcode -test` finds one unused function, which the `bench` module calls. We read about 150 pairs that a clone detector flagged: 129 are only declarations, imports or constants,
and the rest are the setup of tests and the handling of errors. None was worth merging.

## What it cost

CPU seconds, user and system, on real processes on a busy machine (load 50 to 80 on 32 cores). Wall times varied fourfold between runs, so we do not give them.

| Benchmark | Before | After |
|---|---|---|
| stages: `CatchUp`, 200,000 blocks | 2.8 to 3.0 | 2.7 to 3.0 |
| p2p: `Block/TCP`, 200 blocks | 1.6 to 1.9 | 1.6 to 2.0 |
| p2p: `Block/QUIC`, 100 blocks | 2.1 to 2.5 | 2.1 to 2.6 |
| p2p: `Datagrams/history`, 320 MiB | 1.8 to 2.0 | 1.8 to 1.9 |
| rpc: `Query`, 100,000 queries | 7.0 to 7.9 | 7.1 to 8.1 |
| `statebench replay`, 6,000 blocks | 6.9 to 7.3 | 6.9 to 7.3 |
| `statebench tip`, 140 full blocks, queries and an unwind | 10.5 | 10.5 to 11.2 |

The Go benchmarks are five alternating runs each of 3162d6a and 6d7cf6a, and `statebench` three of 0893356 and aa7d929. Other work landed between those commits.
A block on QUIC's streams now takes 15% more allocations, all of which came with the smaller packets of 852b4b6.

## Comments

The commonest fault was a field's comment that went on from its name, or from the line above: `leaveGate // nil unless it did`. The next was a package's own words, such as *run*,
used everywhere and defined nowhere. Those packages now define them in their package comments. Side effects in `if` headers, bare mixes of `&&` and `||`, and assignments of several unrelated things
were found by a throwaway program over the syntax tree. It is not a lint rule, because the few cases that remain read well.

## Folders and words

`internal/` had over 30 packages side by side. They are now in twelve folders, and a test reads the diagram on the architecture page and compares it with the imports. The move and the renames were one script,
which also took side effects out of `if` headers and put brackets where `&&` and `||` were mixed. The simulator's reports are equal before (87208ef) and after it, for 80 swarm seeds and eight scenarios.

Our few remaining words are in [the glossary](../docs/glossary.md). We kept *lane* at first, but the specification itself had to explain it as a stream, so it is now called one.
*Source* is still the address book's word, as it is Bitcoin's. Packages kept their names where the better one, such as `env` or `host`, would be hidden by a common variable.
A last pass replaced a dozen metaphors, such as *toll* and *letdown*. Reports are equal before (cc71a3f) and after it, for 8 swarm seeds and two small scenarios.
