# Verifying reads in a browser

A wallet's author had to write the check of absence alone, because npm's ICS-23 library accepted none of our proofs. [`clients/verify`](../clients/verify) is the answer.

## Why that library fails

Our tree orders keys by their hashes. ICS-23 learnt to compare keys so in 0.10.0, and `@confio/ics23` is still at 0.6.8, whose `smtSpec` does not even hash the key in a leaf.
[The specification](../docs/protocol/state.md#proofs) lists what was tried, on 100 values and 100 absences from a devnet with 1,000 blocks.

## Choices

| Question | Chosen | Against |
|---|---|---|
| The check of a proof | Our own, which reads only keys, values and siblings | With its spec patched, the library passed presence but only 6 of 100 absences. A general checker also lets the proof say how it is hashed, and must then police that |
| Absence | One neighbour, whose branch shows where the key's path ends | ICS-23 checks both and that they are adjacent, which is twice the hashing |
| Cryptography | WebCrypto | A library would work on plain HTTP and in older browsers, but is a dependency for a wallet to audit |
| Types | A declaration file beside plain JavaScript | TypeScript source needs a build before the package can be packed. The test compiles and runs a typed program instead |
| Sharing code with `clients/js` | None | That uses Node's synchronous cryptography and `Buffer` |

## Costs

In Chromium, through the test's proxy, on two busy cores that the devnet shared, the medians were 27 ms for one value, 17 for an absence, 28 for a final value, and 500 for 1,000 keys.
