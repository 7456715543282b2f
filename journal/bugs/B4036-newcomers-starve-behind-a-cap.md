# B4036. Newcomers behind one capped supplier hardly advanced

**Fixed.**

## How it showed

An independent tester, a model, gave six real newcomers one peer, capped at 100 kB/s, on a chain of 20 kB/s. After a minute they had one block between them. The two that were looked at had each taken about 700 kB of chunks.
Simulated, they get 34 blocks in two minutes, where the cap would carry 150. Behind an uplink that thin they get 101.

## Cause

A node whose backlog comes slowly over an idle downlink follows the relay, so that a withholder cannot keep it from the tip. At the supplier, chunks go before answers, which then time out.
Why the cap does worse than the thin uplink was not traced.

## Fix

That of [B5210](B5210-only-peer-is-the-publisher.md): a node whose few peers offer too few stripes for a block takes none.

## Tests

`TestNewcomersBehindOneCappedSupplierSpendItsUploadOnBlocksThatTheyCanUse` in `internal/core` failed without it. The real newcomers were not run again.
