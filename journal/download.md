# Downloading from peers that may be slow, silent or lying

`internal/sync/fetch` decides whom to ask for what. Everything it fetches is checked against a signature, so the only thing at stake is time.
Figures are simulated unless they say otherwise; runs are in `d759740e:results/sync.md`.

## What it does

One pass, at most every 20 ms, walks what is missing in order of urgency and gives each run of blocks to the peer that should finish it first,
by its measured rate and what it already owes. A request is a quarter of a second of that peer's work. All open requests together stay within two seconds of the
node's own intake. Peers that have delivered never wait for budget that strangers hold, and when the budget is spent one more request goes to a peer drawn at random.

**A request is never given up**, but for a copy in an [audition](congestion-collapse.md). A timeout only opens its work to others and keeps further work from that peer until it replies.
So there is no "late answer" to punish or to drop, and no timeout that a slow honest path can fail to meet. The price is one rule in the protocol:
every request gets exactly one reply, and a cancel gets its own.

## What went wrong, in order

**Withholding in turns.** Twenty peers that ignored header requests cost twenty timeouts in a row, since a short gap is one request: a 13 s download was not done in 30.
Now each timeout since the last answer adds one more peer that is asked at once, up to 16, so rounds double.

**Timeouts by the clock caused a duplicate storm.** We had assumed that a deadline from measured rate and size would be enough. On a full downlink a dozen
1 MB answers all finish late and together, and until then the node sees nothing. It asked again, which made the link fuller. In `herd-outage` (seed 1, `7be945c`)
bystanders received 16.3 GB to keep 7.6 GB of a reorg, and the last was on the new chain after 25 s.
Cutting answers into pieces would have shown progress, but a piece cannot be checked and the simulator shares whole payloads by pointer. Instead the transport says how
many bytes of a lane have arrived (`Env.Arrived`). A peer that sends nothing for 1.2 s is late at once, which is three times sooner than before, and one that is
sending is excused for as long as the node's own link explains the delay.

**Fetch raced the relay.** The relay sends a new branch in order, at a pace that links can follow. But a status names the branch's end, and every node then
fetched the same twenty blocks from peers that did not have them yet: 35,000 refusals in two seconds. Fetch now leaves alone whatever is above the newest block that the relay
is working on. With this and the last change together (`95c8e99`): reorg recovery 25.5 → 7.2 s, bystanders' p99 4,199 → 375 ms, copies 1.56 → 1.22. We did not measure them apart.

**Hedging.** First rule: ask an idle peer once it could have sent the block twice over. That wasted 5% on a plain catch-up, because an idle peer's rate was measured when the link
was emptier. Second: hedge only when the link has room. Then a distant gigabit node had 90% of its blocks and could apply none, for want of the second; it missed the reorg by a second and
`herd-outage`'s limit with it (17.7 s against 16.9). Kept: hedge when the first peer's *present* pace will leave the block outstanding long after all the others, and do so before
giving out new work. That node's time fell under 10 s. It costs 3.5% duplicates in that scenario and 0.3% in `herd-history`.

That limit has a cliff in it. The reorg lands about 10 s after the herd starts and takes 6 to 7 s, so a gigabit node that is not at the tip by then has about a second to spare.

**Found by the swarm, not by us:** a signed header whose parent nobody has took every rested peer's turn for ever (`orphan_test.go`).

**Found by the audit** (`703807f`, `--seed 3 --bad-signer --amid`): a node stayed a block behind for 20 s, because two heavier rivals of that block existed as headers only.
A peer that ended its rest was spared only the block that it had last refused, so each 8 s ended in a toss between the other rival and the real block. We first modelled one rival,
which never took over 11 s in 3,000 trials; the node's own block log then showed the second. A peer's last eight refusals are now remembered. With four rivals the block comes within 8.1 s (simulated, 12 rounds).

## Options not taken

- *A locator to find the common ancestor.* It was in the protocol for ten minutes. A locator describes one chain, so a node that holds a third branch would ask again for saved headers.
  Walking down in doubling steps is exact for any tree, takes one round trip for the usual fork, and needs no message of its own.
- *Announcing holdings for each block.* 55 peers times a lone packet is most of the budget for control traffic. A node at the tip says "following" once, and peers infer the rest.
  When the inference is wrong it costs one refusal.
- *Flooding certificates*, for the same reason. Each makes the last moot, so they go to three peers and then one every half second.

## Known limits

- Thin and shared links, and peers that pass for one, are in [congestion-collapse.md](congestion-collapse.md).
- A lone block at the tip comes whole from one peer, and a second is asked only [after a second](reorg.md#three-small-delays), so over cold lossy connections it takes a second or two. That is the relay's fallback, not its rival.
