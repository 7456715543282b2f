# B2060. The storm's judge forbade a refusal to lapse on a partly held branch

## How it showed

CI's job `outside/storm-power-cuts` failed once with "P25 live while far behind". A node was live at block 410, with whole blocks saved up to 420 and headers up to 430. A developer (a model) traced it.

## Cause

The judge took saved blocks above the head for blocks that the node could apply. They may be the start of a branch that beats the head only by later blocks, which the node lacks. P25 has the node refuse for that branch for 10 s without block data, and then answer again.

That was inferred from the run's output, and a reviewer then found it in its record. The node could send nothing when the signer flipped back. It refused from 44.69 s to 54.69 s, with a head of weight 460 and saved blocks up to weight 450. The new judge passes that record. `lapsed.py` builds that case on real nodes, and the old judge gave the same alarm in 85 of 87 checks.

## Fix

The rule allows a live node only if the saved block does not beat the head, a block that is built on it does, and the node's statuses leave room for 9.5 s of refusal since its start. No workload, seed or limit has changed.

## Tests

`outside/lapsed` fails with the old judge. It also doctors its record twice, and the rule must catch both: a node that never refused, and saved blocks that beat the head.

## Cost

None.
