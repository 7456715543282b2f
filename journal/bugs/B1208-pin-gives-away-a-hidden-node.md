# B1208. A pin gave a hidden node's address to any stranger

## How it showed

Report `net/01`. Found by a tester (a model) of the network. It took only a second dial by the pin, as after a restart (P58).

## Cause

The address of any configured peer entered the book when that peer answered `GetAddresses`, though its hello had the port 0. The next dial made the entry one that is shared.

## Fix

Such a peer is not entered. A hello with the port 0, from a configured peer or one that dials as to a pin, also removes that node from the book. That cleans saved books, and those of a node's pins from before it was hidden. Other nodes with the port 0 stay in the book, since liars can make a node believe that it is unreachable.

## Tests

`TestAPinTellsNobodyOfAHiddenNode`.

## Cost

None. An address that has been given away already is known to others, and only a new one is secret again.
