# A watcher settles a block before it signs

A certificate cannot be taken back, so it must never name a block that the chain has left, or will leave. Until `28fb20fa` the watcher asked only its node. A node cannot know either thing.

## How we knew

- **It cannot know that the chain has left a block.** A node that is cut off receives what one on a quiet chain does. Five fixes made it count its peers and learn the signer's clock
  ([B1543](bugs/B1543-cut-off-pair-approves.md), [B1820](bugs/B1820-paused-node-hears-its-backlog.md), [B1823](bugs/B1823-peers-recounted-inside-a-cut.md), [B1961](bugs/B1961-restart-inside-a-cut.md), [B2140](bugs/B2140-first-old-blocks-pass-for-new.md)). A tester (a model) got past each.
- **It cannot know that the chain will leave one.** An `Unwind` could come between the check and the submission. Three fixes made the watcher destroy a certificate that had reached nobody
  ([B1210](bugs/B1210-reorg-during-certify.md), [B1824](bugs/B1824-refused-connection-binds-the-watcher.md), [B1962](bugs/B1962-published-certificate-is-destroyed.md)). An unanswered submission still stopped finality.

Only the signers remove blocks, and their journal orders all that they do.

## Options

| Option | Result |
|---|---|
| Count peers more strictly | It stops the finality of a quiet chain, and still passes a cut that lies beyond most of them |
| Settle in the journal, and drop the node's check | Certify a block, restore the signer from before its branch, and it settles a rival: every node halts. It could also settle a block that nodes find invalid (both reasoned) |
| Settle, and submit without `force` | The node may then refuse a certificate that is signed and saved, as after its restart. Nothing is left for it to judge |
| **Check at the node, settle, sign, save, force** | The signers rule out a reorg. The node rules out typos, invalid blocks and signers on old disks |

Every try takes every step, so there is no state between calls but the saved certificate. That also covers one which a watcher of `28fb20fa` saved and never submitted: it leaves only once its block is checked and settled.
If the chain has left that block already, no rule can say whether the certificate is public, so the error leaves the choice to the operator.

## Smaller decisions

- **`Settler` is a required field.** A method that is probed for would be lost in silence behind any wrapper. Without it `Certify` fails before it does anything.
- **A node approves nothing until it is live.** A signer's node used to be excused while it heard its pins, for signers that cover no nonces. No node of such a chain ever answers, so only tests used that.
- **Each error after the check is "unknown",** but for the signers' plain refusal. A settled block bars an `Unwind`, which is an effect, even if no certificate follows.
- **A saved certificate of another key** used to be destroyed when the node refused it. It now stays, and its block counts as the last one if the node has that on its chain. No damage turns one such hash into another.

## What it costs

A group without a majority gets no new finality, except by `Watcher.Finalize`. Each certificate takes one commit.
A certificate that is submitted by hand, without `force`, is checked less than before: a live node that has since been cut off takes it. Whoever signs by hand must settle first.
