# Each entry takes one defence out of the node; see main.go.

# The relay.
- name: A node that wants no blocks stops offering them
  file: internal/relay/learn.go
  old: 'at := never'
  new: 'at := all'
  test: TestANodeThatWantsNoBlocksNeitherTakesNorOffersThem
- name: A stranger that delivers nothing loses its trial stripe
  file: internal/relay/trust.go
  never: 'p.proven == 0 && !p.stripes.Empty() && p.askedRound < r.timing.round'
  test: TestFalseOffersWinFewStripes
- name: The source's grants are capped
  file: internal/relay/grant.go
  old: 'n = min(n, r.source.boosted('
  new: 'n = max(n, r.source.boosted('
  test: TestGreedySubscribersGetOneShareEach
