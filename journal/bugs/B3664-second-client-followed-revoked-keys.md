# B3664. The JavaScript peer went on believing revoked keys

**Fixed.** It follows rules records, from a peer or in the genesis file.

## How it showed

Its README said that it follows none. It would have taken a thief's blocks after a revocation, and dropped every honest peer after a rotation. It also ignored the finality key of a record in a published genesis file.

## Cause

It was written before the record was. An independent tester, a model, added that from the specification, but had read the node's source.

## Tests

`clients/js/test/rules.test.js`.
