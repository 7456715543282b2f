# B5002. A lone signer took no command when it most needed one, or exited at a proxy's 503

**Fixed.** It takes commands from the start of `Open`, and with `StayOpen` through every error but its disk's. This is `keys/07`, `reports/06`, and the first lead of the check of the promises.

## How it showed

Models, as testers, saw these on real processes.

- `keys/07`: a lone `tessel-signer` restarted beside a thief's block, and `tessel rules submit --force` found no socket, in 6 runs of 7.
- `reports/06`: its node restarted behind an HTTP proxy, and it exited at the proxy's 503, in 2 runs of 2.
- A lone signer restarted under a certificate for a block that did not exist. `Open` failed, so the record that would free it could not be submitted. That was seen once.

## Cause

A lone signer served its socket only once it had taken over. `tessel-signer` closed it after any failed step, and ended at each error of `Open` that was not on a list of outages.

## Fix

The socket comes first. With `Config.StayOpen`, `Open` asks no node, and `Lead` takes over, as for a member. `tessel-signer` sets that, and its list of outages is gone.

`Open` could not stay open for every program. One that never calls `Lead` learns of the chain's blocks only within `Open`, and relies on its failing while the node is behind. Such a program takes commands while `Open` waits, and has `Config.Adopt` and `Config.Overrule`.

## Tests

`sequencer.TestALoneSignerThatStaysOpenTakesCommandsWhileItCannotTakeOver`, `TestALoneSignerTakesCommandsWhileItsOpenWaits` and `engineapi.TestALoneSignerOutlastsAProxysErrorsAndTakesCommandsMeanwhile`.

## Cost

A lone `tessel-signer` whose `--node` is wrong now warns and fails `/readyz`, as a member does. It used to exit.
