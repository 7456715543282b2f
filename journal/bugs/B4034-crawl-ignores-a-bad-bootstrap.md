# B4034. `tessel crawl` ignores a bootstrap without an id

**Fixed.** Found by an independent tester, a model. Beside a good bootstrap, a bad one was passed over in silence, though a node refuses it. It is now a bad setting.

## Tests

`TestACrawlShowsTheOpenNodesAndPeersShowsHowEachIsReached` in `cmd/tessel`.
