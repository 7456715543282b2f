# The rules record

Keys should change with no restart. They do so by a numbered record, signed by cold keys, that nodes pass on. This page has its rules, the holes that were found in them before any code was written, and [how the node was built](#how-a-node-takes-one). [The runbook](../docs/keys.md) is for operators.

## The rules

1. The genesis file may list `rules: {keys, threshold}`, which are cold keys, and may hold a record. They are no part of the network's identity, and only a new file changes them.
2. A record is a domain, the network, a number, the whole `sequencers` list, `finalHeight` and the finality key, signed by the threshold. Each height has one key, and the first is the founder's.
3. The highest number wins, then the lower hash. A node saves that record in two copies and passes it on, even while halted. No record halts a node or makes a block final.
4. Taking one equals a start with such a genesis, in the same process. Unfinal blocks of a wrong key are void: they are dropped, and never marked invalid. A final block stays. If its signature is void, that header is not served, and is fetched again. A node that loses a block needs a new proof of freshness.
5. `Hello` names the record. A bad signature bans only if both hellos named the one that the node has now. A node dials again before it sends anything that its hello's record did not allow.
6. Signers commit a record before they publish it. They refuse one whose key the leader lacks, or that voids a confirmed block, unless `force` makes it an `Unwind`. They sign nothing while their node has a better record than their log.
7. Only the record's finality key counts. A change is submitted with a certificate of the new key, which without `force` is at or above the highest, on its chain. A node then forgets the old key's certificates, and the halts that they caused. It keeps its finalized block, and halts if a new certificate excludes that.
8. Proofs of freshness, and a verifier's reads other than by hash, take no key that a certificate or `finalHeight` has retired.

A first draft had a chain of records, each with an anchor block, several keys for a height, and a block limit for each key. A model of one node broke it in eleven ways. The worst: a hash does not cover its signature, so a thief can sign a true header again; the first record under a number could never be replaced; and an anchor was finality that the signers had not settled.

## The model

That model had no restarts, disks, bans or old nodes. [`lab/rulesmodel`](../lab/rulesmodel/world_test.go) has them. It searches every order of events in 14 histories, about 10,000 states in all, in a second. After each event it checks that:

- no honest peer is banned, and finality is not taken back;
- the node does not answer from a branch that it once knew to be ruled out, or from a key that it once knew to be revoked;
- one honest peer would still bring it to the tip, live, with every header fit to serve.

It leaves out payloads, timers, the relay, the verifiers and the signers' log. A record is saved in one step. An old disk needs no event of its own, since it is a state that was reached before.

## Five holes

Each is the shortest trace that the search found. With all five changes no history has a fault, and each change is needed.

| | Events | The smallest change |
|---|---|---|
| 1 | A chain adds rules keys. A peer with the new file takes a record, and passes it to a node with the old file. Both hellos named the founding keys, so the node bans it for the record's signature | **A record never bans.** One that does not verify is dropped, and charged to the peer's rate |
| 2 | A record changes only the finality key. A node of `28fb20fa` compares only the sequencers in a hello, so it bans whoever sends the new key's certificate | **`Hello.keys` covers the finality key** once that is not the founding one. Until then it is as today |
| 3 | A node has a certificate, but not yet its block. A liar passes on a true record that changes the finality key, and withholds the new certificate. The node forgets the old one, and answers from a branch that it had ruled out | **A record that changes a node's finality key counts only together with a certificate of the new key.** The two travel, and are saved, as one |
| 4 | After a revocation a node loses both copies of the record, or is started with the first genesis file. The stolen key is valid again, and the node answers from the thief's branch | **The head record names the number.** A node with a lower one drops no block and answers nothing until it has one as high, and says so. A file with other rules keys began the count again, until [that undid a revocation](bugs/B5302-an-older-file-undid-a-revocation.md) |
| 5 | A record is signed too late, the signers refuse it, and it is signed again under the same number. Anybody who has the first can publish it, and half the time it has the lower hash. It then voids the chain, with no better record to send | **A signed record is never given up, only outnumbered.** The signers remember the highest number that they were offered, and the refusal names the next |

My first cure for the old file in hole 4 was a rule of its own, which refused such a start. The search showed that the rule for a lost record already covers it.

## By reading, and not in the model

- **A record's hash must leave out the signatures.** Otherwise anybody can reorder them for a lower hash, and have the whole network take the "new" record. The threshold counts distinct keys.
- **Signers should refuse three mistakes that no node can see:** a finality key that was used before, whose wrong certificate would count again; a `finalHeight` that falls, or that is above what they have settled, which would retire the key in use; and a number far above the last.
- **Forgetting a certificate means forgetting what followed from it:** the final headers above the finalized block, and the blocks that it ruled out. The new certificate should be above the fork, or a branch that the signers gave up comes back.
- **A void final signature is kept until a good one comes,** since a later record may make it good again.
- **A file that was edited by hand has the number 0.** If it also gains rules keys, any old record replaces its newer list. So publish the file with the record in it.
- **The record goes first on a connection,** and a halted node goes on dialling. Otherwise a node that follows a thief scores its honest peers down before it has heard them.
- **Taking a record resets what a start would,** including the relay's highest attempt and the high-water mark. A thief can set either beyond reach.
- **Dialling again (rule 5) is dear.** At a revocation 4,000 nodes would lose their relay trees at once. Between upgraded nodes a second hello on the same connection is as safe, if the sender waits for its answer.
- **A member that lacks the next key must not lead,** or a failover stops the chain.

Two limits stay. A node whose only source is the thief cannot know of the record. And a retired finality key can make a node that lacks the record finalize an unwound block, after which it halts.

## How a node takes one

Rule 4 says that taking a record equals a start. Three ways were weighed, and only the last was built.

| | For | Against |
|---|---|---|
| Close and open the whole node | exactly a start | Every node loses its connections, relay trees and subscribers at the same moment, and reads its state cold |
| Void blocks inside the running stages | no pause | A second copy of all that a start does about keys, runs, marks and the state |
| **Stop only the stages, and make them again** on the open store, state and view | The start's code is the only code. Connections and subscribers stay | The relay and the fetcher must each forget what they knew of void headers. The state is not opened again, so what it remembers of its opening is old |

A record that voids nothing skips even that: the stages only change their keys. That is so if no header at or above the first changed height is saved, named by the high-water mark, or has been offered.
For a new finality key it is so if the node has applied every final block, or the new certificate vouches for it. My first rule asked that they be *finalized*, which lags by a commit. With a certificate for each block, nodes then started again and refused queries.

**Nobody dials again.** A node sends the record to every peer, and uses the new keys only once each has answered. A peer that is silent for 2 s, as every node of `28fb20fa` is, loses its connection.
The other way was to use the keys at once, and hold back messages for each peer. That needs a filter on every kind that carries a signature, on the relay's hot path. The price of waiting is that one silent peer delays a node's change by 2 s. It does not delay the record, which is passed on first.

For 10 s around a change a bad signature is ignored. Muting, which is what differing genesis files get, would have had honest peers silence each other while a thief's blocks were in flight.

**The certificate of a new finality key rides in the record,** outside its hash. So the cold keys can sign days ahead, and the certificate is attached at the last moment.

**Two departures from the rules.** Every record whose finality key is not the founding one carries a certificate, since any node may be the one for which it is a change. And a verifier takes the highest final block as `finalized` even if that certificate retires its key. Otherwise such reads would fail after each revocation until the next certificate.

## Measured

Real processes: three signers, four nodes and a watcher, all on two cores of a busy machine, by `TestKeysChangeByTheRunbookWhileEveryNodeRuns`. No node banned a peer or missed a block in a rotation.

| | 20 kB every 100 ms, worst of 5 runs | 500 kB every 400 ms, streamed, one run | Limit |
|---|---:|---:|---:|
| Longest wait for a block in a rotation, with a signer down | 158 ms | 502 ms | 1 s |
| The same in a change of the finality key | 144 ms | 516 ms | 1 s |
| From a revocation until every node answers on the true chain, with one killed meanwhile | 0.62 s | 1.2 s | 10 s |
| From the record until every node has left a wrong certificate, with the leader killed | 2.5 s | 3.5 s | |

Simulated, once: 401 nodes on modelled disks, 4 kB every 100 ms. A rotation left no node over one block behind, as before it. With a thief that went on signing, the last node had the revocation after 0.6 s, and answered on the true chain after 1.2 s (p50 0.6 s). None banned or muted a peer.

**Not measured: a large state.** A node that has applied void blocks saves its state before it deletes them, so the revocation takes as long as that does. These states had under 100 MB.

## What failed on the way

Five faults were found, most of them in what outlives the stages and a real start would have reset: [B3520](bugs/B3520-excused-peer-rested-for-a-minute.md), [B3521](bugs/B3521-lost-state-reported-after-a-record.md), [B3522](bugs/B3522-cached-void-signature.md), [B3523](bugs/B3523-new-keys-halt-forgotten.md) and [B3524](bugs/B3524-saved-heights-fell-after-a-record.md). Look there first for the next.

For the last, every node of 520 swarm runs made its stages again at random moments, most often while it had no state or a damaged one. The check against needless refusals was left out, since such a node needs a new proof. No run had a wrong answer or lost a block.
One small fault remains: an answer that arrives while the stages are stopped is dropped, and in 4 runs was asked for again over 3 s after it had come. In an earlier run a node with a damaged state and no finality at all was still waiting at the end; I did not show that it would have waited without the restarts.

With five joining nodes on one address, twelve changes of key in a few seconds, the race detector and a starved machine, two runs still took over 40 s after B3520 was fixed. Their supplier was not answering in time. [A trial](trial-of-the-rules-record.md) later saw its limit on what one host may cancel at work. The test that is kept has two nodes, on two addresses.

## Finality by m of n

A threshold Ed25519 signature is an ordinary one, so it would fit behind `crypto.Signer` with no change of format. It was not shown, since I found no well-kept Go library.
The Zcash Foundation's `frost-ed25519` follows RFC 9591 and is maintained, but is in Rust. `jeremyhahn/go-frost` is at an alpha version. `taurushq-io/frost-ed25519` follows a draft from before the RFC. `bytemare/frost` could not be fetched, so I have not judged it.
