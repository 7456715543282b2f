# What is still wrong or missing

## The block store and the stages

- A state does not record its own base. If the block store loses the record of a snapshot, the node takes the state's present height as its base; if it loses the record of a *skip*,
  it goes on reporting its earlier base.
- A file that is deleted while the node has it open is noticed only at the next start, and what was appended to it meanwhile is fetched again.
- A truncated newest log looks like a crash. It is reported only if the state turns out to be ahead of it.
- Two logs that have been swapped are treated as lost, though each could be renamed back.
- Any damage to the state still rebuilds all of it.
- `tessel db import` reads its file upwards and gaps are filled downwards, so one import repairs only the top 256 heights of a gap.
- A gap that nobody can fill keeps the node searching for holders for ever, at the search's slowest pace.
- A node without `--checkpoint` whose next block nobody has stays stuck, as the contract asks. One that restarts in mid-skip waits its 30 s again.
- `harm-files` works only in the simulator. The effect of the scrub on real tip lag has not been measured.
- The fall of `saved.headers` that was seen once in a thousand restarts was reproduced only with reorgs; see [returning-nodes.md](returning-nodes.md).
