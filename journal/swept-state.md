# A state store whose writes wait for a sweep

**The node does not use this store yet.** `internal/storage/statedb` stands beside `internal/storage/state`, and gives the same roots, proofs and chunks.
Its package comment describes the design.
