#!/usr/bin/env python3
"""Shows how far the judges' excuses for P25 and P27 reach. Each made-up record lies just inside one, and must pass, or just outside, and must be caught."""
import sys

import model, timely
from rig import hexed

START, MAX_AGE = 1_800_000_000, 60
STALE, LAPSE = "P27 stale", "P25 a refusal did not lapse"


def ref(b):
    return {"height": b.height, "hash": hexed(b.hash)}


class Story:
    """One node, which starts at second 0."""

    def __init__(self):
        self.signer, self.events = model.Signer(), []
        self.tip = self.signer.genesis
        self.at(0, "begin").start(0)

    def at(self, second, kind, **fields):
        self.events.append({"e": kind, "t": START + second, "node": "n", **fields})
        return self

    def start(self, second):
        return self.at(second, "start", flags={"history": "all", "checkpoint": None, "allow_stale_start": False, "max_head_age": f"{MAX_AGE}s"})

    def sign(self, second, late=0, proof=False, names=0):
        """The signer's clock may be late, and its block may cover nonces."""
        self.signer.clock = lambda: START + second - late
        self.tip = b = self.signer.seal(self.tip, {}, coded=False, challenge=b"\1" * proof)
        return self.at(second, "block", header=b.bytes[:246].hex(), signature=b.bytes[246:310].hex(), diff="", flaw=None, names=names)

    def shows(self, second, state="live", head=None, final=0, **saved):
        """The head is the tip, unless its height is given."""
        head, first = self.tip.ancestor(head or self.tip.height), ref(self.signer.genesis)
        status = {"state": state, "reason": "", "stale": False, "head": ref(head), "finalized": ref(head.ancestor(final)), "certified": first, "base": first,
                  "saved": dict.fromkeys(("headers", "bodies", "diffs"), head.height) | saved}
        return self.at(second, "shown", t0=START + second, status=status)

    def pause(self, since, until):
        return self.at(since, "signal", signal="STOP").at(until, "signal", signal="CONT")

    def refuses(self, second, **how):
        return self.shows(second, "syncing", **{"head": 1} | how)


def misdated(second, **how):
    return Story().sign(second, late=3600, **how)


def far_behind():
    """The node has been live, and refuses at second 2 for a chain that is far ahead."""
    story = Story().sign(1, proof=True).shows(1)
    for _ in range(70):
        story.sign(1.5)
    return story.refuses(2)


def deaf(story=None):
    return (story or far_behind()).at(10, "cut", how="inbound")


LAWFUL = {
    "a misdated head that is a proof": (STALE, misdated(100, proof=True).shows(101)),
    "a misdated head above a recent proof": (STALE, misdated(100, proof=True).sign(158, late=3600).shows(159)),
    "a proof whose finality is applied": (STALE, misdated(99).sign(100, late=3600, proof=True, names=1).shows(101, final=1)),
    "a refusal of 12 s": (LAPSE, deaf().refuses(22)),
    "one of 12 s and a pause": (LAPSE, deaf().pause(11, 31).refuses(42)),
    "one of 12 s and two pauses": (LAPSE, deaf().pause(11, 21).pause(25, 35).refuses(42)),
    "one of 12 s after a pause that began before the cut": (LAPSE, deaf(far_behind().at(5, "signal", signal="STOP")).at(30, "signal", signal="CONT").refuses(42)),
    "one of 12 s after a slow commit": (LAPSE, deaf().refuses(13, bodies=2, diffs=2).refuses(25, bodies=2, diffs=2)),
}
BREACHES = {
    "a misdated head with no proof": (STALE, misdated(100).shows(101)),
    "a misdated head above an old proof": (STALE, misdated(100, proof=True).sign(160, late=3600).shows(161)),
    "a misdated head below the proof": (STALE, misdated(99).sign(100, late=3600, proof=True).shows(101, head=1)),
    "a proof from before the start": (STALE, misdated(100, proof=True).start(101).shows(102)),
    "a proof whose finality is not applied": (STALE, misdated(99).sign(100, late=3600, proof=True, names=1).shows(101)),
    "a head that has been held too long, whatever its date": (STALE, Story().sign(100, late=-3600, proof=True).shows(101).shows(162)),
    "a head that has grown old": (STALE, Story().sign(100, proof=True).shows(161)),
    "a refusal of 14 s": (LAPSE, deaf().refuses(24)),
    "one of 14 s and a pause": (LAPSE, deaf().pause(11, 31).refuses(44)),
    "one of 14 s after a pause that ended before the cut": (LAPSE, deaf(far_behind().pause(3, 9)).refuses(24)),
    "one of 14 s after a pause that began before the cut": (LAPSE, deaf(far_behind().at(5, "signal", signal="STOP")).at(30, "signal", signal="CONT").refuses(44)),
    "one of 14 s and a signal that ends no pause": (LAPSE, deaf().at(20, "signal", signal="CONT").refuses(24)),
    "one of 14 s after a slow commit": (LAPSE, deaf().refuses(13, bodies=2, diffs=2).refuses(27, bodies=2, diffs=2)),
    "one of 14 s in which headers are saved": (LAPSE, deaf().refuses(13, headers=71).refuses(24, headers=71)),
}


class Judge(timely.Judge):
    def on_shown(self, e):
        self.status(e, e["status"])


def breaks(rule, story):
    """Whether the story's last event breaks a rule, which none before it may."""
    (so_far := Judge(story.events)).hear(story.events[:-1])
    assert rule not in so_far.broken, so_far.broken[rule]
    so_far.hear(story.events[-1:])
    return rule in so_far.broken


def main():
    wrong = ["ACCUSED " + name for name, case in LAWFUL.items() if breaks(*case)] + ["MISSED " + name for name, case in BREACHES.items() if not breaks(*case)]
    print(f"{len(LAWFUL)} lawful records and {len(BREACHES)} breaches", *wrong, sep="\n")
    return bool(wrong)


if __name__ == "__main__":
    sys.exit(main())
