# A signer in a group, and what a lone one still promises

## The roll call

Before each block, a signer's node used to ask its pins for their tips. That cost a round trip in every block's lag and brought seven bugs (B867 to B869, B900, B902, B903, B975).
It could not close [B866](B866-signing-beyond-a-cut.md): an answer says what a pin knew, and not that it has the new block. So it is deleted.
A lone signer promises no rival only while no other has run and its journal is current. It now signs on for up to 10 s after a cut, until its node is `settling`.
