#!/usr/bin/env python3
"""Runs one scenario, which aims one kind of fault at real nodes. See README.md."""
import argparse, os, random

import callers, certificates, fleet, folded, freshness, liars, packages, pieces, proofs, recovery, shuffled, signing, starts, terms, upkeep, weather  # each adds its scenarios
from rig import Net, counts, isolate, run_and_exit, say, violations
from scenarios import SCENARIOS


def run(args):
    random.seed(args.seed)
    net = Net(os.path.abspath(args.program), os.path.abspath(args.dir))
    try:
        SCENARIOS[args.scenario](net, args)
    finally:
        net.close()
        say(f"ran {dict(sorted(counts.copy().items()))}\nviolations {dict(violations)}\n")
    return violations


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     epilog="\n".join(f"{name}: {f.__doc__}" for name, f in SCENARIOS.items()))
    parser.add_argument("program", help="the tessel binary")
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("dir", help="a new folder, where the logs stay")
    parser.add_argument("--seed", type=int, default=1, help="fixes the chain and the faults, as far as the order of threads does")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--history", type=int, default=3000, help="blocks to sign first")
    parser.add_argument("--size", type=int, help="what the scenario scales by")
    parser.add_argument("--spare", nargs="*", default=[], help="names of files not to damage")
    parser.add_argument("--faults", nargs="*", default=[], choices=["calls", "power", "reads", "opens", "strangers", "stall", "damage", "release"], help="for shuffled: system calls that fail or kill (needs strace), power cuts, damaged files, reads that meet EIO once, opens and the like that lack memory once, peers that supply only some of what they show, and a stall of finality that is longer than memory holds; for folded: a node that begins as the release")
    args = parser.parse_args()
    isolate()
    run_and_exit(lambda: run(args))
