# Doubting a former finality key

A new finality key must end the trust in the old one, which may have certified a rival. But nearly every change is routine, and the old key's headers and the download that rests on them are true. Deleting them cost a joining node [all of its state](bugs/B5307-a-new-finality-key-threw-away-a-download.md).

## The rule

What the node has applied stays final, as before. Each other run of the old key is compared with the new key's highest certificate.

| The run | Then |
|---|---|
| has the certified block | It stands up to there. Anything above is forgotten |
| is wholly above that block, has a rival at its height, or has no header | It is forgotten at once |
| ends below it | It is *in doubt* until the headers from that certificate come down to it |

While any run is in doubt the node takes no payload, ends no snapshot, begins no skip and answers nothing. It goes on fetching headers and chunks. A download is deleted only if it has chunks of a run that is forgotten.

A contradiction in that time does not halt the node. The stages are made again without the runs in doubt, and a true contradiction is then found again.
`Progress.Doubted` is saved with the new key, and each run's `Certified` falls to what was applied. So a start finds the same runs in doubt, after a power cut at any point.

## Options that lost

These were weighed by reading. None was built.

- **Change `Progress.FinalityKey` last,** and save no flag. If a second record went back to the first key meanwhile, the keys would be equal again, and the runs of the key between would count.
- **Pause every stage, and make them again once the runs are confirmed.** That is simpler to state, but it stops the download and costs a second restart in the routine case.
- **Hold back only the heights in doubt.** The wait for the next block would then run out for blocks that nobody had asked for, and begin a skip.
- **Wait for the headers for ever.** A returning node may skip a gap whose headers no peer has. So one that has had a state and has a checkpoint gives up after 30 s without a header, while it hears peers. It forgets only the runs that are still in doubt, and keeps a download above the gap.

## Wrong guesses

The design expected the special path of `CanRekey` to go. It stays, since a live node would otherwise need a new proof, and refuse queries, at each change of the key.

## What it costs

One walk of the headers between the two certificates, which the node needed anyway, before it fetches blocks again. A tool leaves runs in doubt as they are, except that [an import may forget them](bugs/B5308-exports-of-a-former-finality-key.md).
