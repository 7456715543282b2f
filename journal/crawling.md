# Crawling

A team could not see how many nodes it had, or whether they had upgraded or taken a rules record. `tessel crawl` tells it.

## Asking without joining

A node sends its status only to a peer that has joined, and a full node evicts somebody for a newcomer. So the crawler only visits: it says hello, asks for addresses, and leaves without the `Pong`.
The hello therefore carries the version, the height and the head's date. A hidden node answers no hello, and is in nobody's book.

`28fb20fa` sends none of the three. Its version comes from libp2p's identify. Its height is its head's weight, less the median by which weight exceeds height at newer nodes, or else at the first block.
That is exact unless some block has added more than 1 and no newer node answers, and it is marked as an estimate. Joining would give the true height, but the release has no way to join that is sure to displace nobody.

A crawl of 4,000 nodes takes 80 s, and the chain moves meanwhile. So `behind` compares a node with the upper quartile of the 65 that answered nearest in time. If nearly all are behind, only `headAgeMs` shows it.

## Liars

Hosts, and not keys, take turns to have their addresses dialled. Each may cause 128 dials that go unanswered, name two addresses for an id, and be the home of about 256 nodes.
A crawl begins 50 dials a second, and ends at `--timeout`. If any limit has left an address untried, it says so. A liar with many hosts can still add nodes, and use up the time.

## Measured

102 real processes on one busy machine: a third of `28fb20fa`, a quarter full at `--max-peers 8`, a tenth without UDP, and one more that was hidden.
Five crawls of five found all 102 and never the hidden one, in 3.9 to 4.8 s, and so did five more on a later network. Nobody was banned.
A visit cost a node 5.4 kB in and 6.6 kB out. At an idle node it took 2.5 to 3.4 ms of CPU, in three series of 25 on the same busy machine.
