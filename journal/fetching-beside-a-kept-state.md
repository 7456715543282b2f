# Fetching beside a kept state

## The problem

A state that has lost its history is whole, but can be read only at its head. One certificate repairs it. Finality may stall, though, so the node must also be able to take a peer's state.
It used to empty its own to do that. Testers showed three ways in which the download then never ended: [B1420](bugs/B1420-any-peer-cost-the-only-state.md) and [B1430](bugs/B1430-state-given-up-for-a-useless-download.md).

## The options

| Option | Result |
|---|---|
| Empty the state once any peer is heard | A peer with no state cost the only one |
| Empty it once a peer has proved a chunk | The peer can leave, and finality can overtake a node without a checkpoint. No evidence shows that a download will end |
| Never fetch without a checkpoint | 5 more of 150 seeds of `TestHarmedStatesAreMended` never reached the tip |
| Fetch beside the old state, and take whichever is ready first | Chosen |

The last had been put off because it needs room for two states. That was the wrong weight: a lack of room costs only a wait, which the operator can end, and a state that is gone may be the only one.

## The design

The download goes into `incoming/`, as that of a skip does, so nothing new is on disk. Once saved finality reaches the old head's height, the node opens the old state again and searches it as a restart would.
If that head is final, the state is repaired and the download deleted. If it is ruled out, [its diffs may lead back to the fork](bugs/B1856-losing-branch-without-history.md). If not, the old state is emptied and the download goes on.

A state whose history is damaged only in part is treated alike. A salvage below its head would give up, with the first chunk, parts that are sound at the head. That costs a whole download where a part would have done, but only after finality has been awaited for as long as that takes.

## What it leaves out

A node without a checkpoint can use no peer's state unless its saved headers or its record show that it had checked the finalized block. If some are missing, [it waits](bugs/B1851-state-emptied-for-missing-headers.md). If they show that its head has lost, and the diffs do not lead back, it empties the state and replays.
