# B1230. A node never exited if it was stopped while it checked a certificate

## How it showed

Report `finality/01`. Found by a tester (a model). A call of `tessel_checkCertifiable` was in flight at the admin socket when SIGTERM came, and the node hung. That broke P48 and P65.

## Cause

`Close` takes the lock on reads and then waits for the servers' handlers. A handler that went on to read waited for that lock.

## Fix

No read waits for the lock. Only `Close` ever holds it against a reader, so a read that cannot have it fails with `ErrStopped`. That covers every method that reads.

## Tests

`TestCloseEndsThoughACallInFlightGoesOnToRead`. It was seen to fail without the fix.

## Cost

None.
