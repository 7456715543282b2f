# B1006. A removed member was still sent each large block before it committed

## How it showed

Bug 4 of the design review at `3a3940b7`, by a model that read the code. A signed header left the group before a majority had saved it, against P90.

## Cause

The receivers of datagrams were a copy of the roster, and only a failed survey removed one. A removed member is not surveyed.

## Fix

Each proposal is sent by the leader's present roster, by key and address.

## Tests

`TestARemovedMemberIsSentNoBlock` was seen to fail without the fix.

## Cost

None that matters: the roster is read once for each block.
