# B2000. A port that was picked and let go was taken by another process

## How it showed

In a full run of CI, which the lead developer (a model) made, `TestGethDoesNotGoBackForAReorgThatTheNodeHasTakenBack` failed as it started: `listening for the group's other members: ... bind: address already in use`.
A user of the Ethereum example could have met the same. A developer (a model) then searched for its siblings.

## Cause

The example asked the kernel for three free ports, closed them, and then gave them to its members. In between, any process could get one, as a listener or as the source of a connection.
Tests of the node, the sequencer, the mirror and the whole program did the same, or restarted a server on such a port, or expected a closed one to refuse calls. Some drew an address at random instead, which only made a clash rarer.

## Fix

`testport` reserves ports below the range from which the kernel picks. A process owns one for as long as it listens on the next, so processes need no files and no root to agree, and one that dies lets go.
Those tests take their ports there, and so does the lab for a shipped program. The tests of geth point their proxies at port 0 before they stop what is behind them.
The example must stay fit to copy, so it uses no internal package: if a port has been taken, it closes its members and picks again.

Left as they were: the devnet, which settles its run of ports by binding the first; the lab's local runs, on fixed ports of a random address among millions or, in one test, 62,500; and the generator of the releases' fixtures, which CI does not run.
A machine whose range for picking was widened to include 30,000 to 32,767 gains little.

## Tests

`TestTheGroupOpensThoughAnotherProgramTakesAPortThatWasFree` fails with the same message if the example tries once. `testport` has tests of its own.

## Cost

At most 1,384 ports can be reserved on a machine at once.
