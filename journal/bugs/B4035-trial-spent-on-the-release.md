# B4035. A trial of TCP is spent on peers that cannot move

**Fixed.** Suppliers came first for a trial, even those of `28fb20fa` that had dialled in, which skip the request to move.

## How it showed

Found by an independent tester, a model, in reading the code, and then in a test. A policed node with three such suppliers never tried the peers that it had dialled, so it lost every trial.

## Fix

An inbound peer that names no version comes last.

## Tests

`TestATrialIsNotSpentOnInboundPeersOfTheReleaseThatCannotMove` in `internal/peers/peerset`.
