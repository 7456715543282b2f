# B5832. In an overload, a first copy that was lost or crawled stopped every node for up to 15 s

**Fixed.**

## How it showed

A model, as a developer, found it in the simulated `stalls/overloaded-publisher`, on other draws than its test's. All twelve nodes lacked the same four blocks for 16 s.

## Cause

The publisher holds a block back for 15 s after it has sent a copy. That copy was lost when its peer moved the connection from TCP to UDP. In another draw its flow was at the least rate, and took 5 s.

## Fix

A hold ends with its peer's connection. It also ends if the copy has not left a second after it was overdue, but only while first copies keep up with the chain.
Without that condition the repeats cost a publisher that is too thin for the chain 12 to 15% of what its link could carry.

## Tests

`serve.TestABlockIsNotHeldBackForAPeerThatHasLeft` and `serve.TestACopyThatCrawlsIsRepeatedOnlyIfFirstCopiesKeepUp` failed without the fix.

## Cost

A peer that keeps dialling again can have a block sent three times, ahead of later ones. Refused nodes rest before they ask again, so a stall of up to 8 s still showed in one draw of six.
