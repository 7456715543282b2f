#!/usr/bin/env python3
"""Judges the record of group.py against P88 to P91, and checks that each rule catches a record that is doctored for it."""
import collections, sys

import model, record
from rig import hexed, unhex

KEYS = ["count", "id"] + [f"k{i}" for i in range(8)]
FORBIDDEN = "forbidden"  # a key that nodes with a rule refuse
UNEXPLAINED = 3  # seconds for which the chain may stand still beyond what faults explain


def header_of(event):
    """The hash and the fields of the header in an event, if it has one."""
    if raw := (unhex(event.get("header")) or b"")[:model.HEADER.size]:
        return hexed(model.H(raw)), model.decode_header(raw)


def root_of(pairs):
    return model.root_of(model.updated(None, {k.encode(): v.encode() for k, v in pairs.items()}))


class Block(model.Block):
    """A released block: its header was confirmed, handed to a node, or given to an engine."""


class Judge:
    def __init__(self, events):
        self.broken, self.tried, self.of = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
        for e in events:
            self.of[e["e"]].append(e)
        self.outcomes = {e["id"]: e["outcome"] for e in self.of["outcome"]}
        self.genesis = g = Block()
        first = next(iter(self.of["moved"]), {"hash": hexed(model.Signer().genesis.hash), "height": 0, "pairs": {}})
        g.hash, g.height, g.weight, g.pairs, g.begun, g.released = unhex(first["hash"]), first["height"], first["height"], first["pairs"], 0, 0
        self.blocks, self.releases = {hexed(g.hash): g}, collections.defaultdict(dict)
        self.trace(events)
        self.order = sorted(self.blocks.values(), key=lambda b: b.begun)
        if self.of["behind"]:  # whose undecided block a release commits and then gives up, so that only engines may see it
            public = {header_of(e)[0] for e in self.of["out"] + self.of["outcome"] if header_of(e)}
            self.order = [b for b in self.order if b is g or hexed(b.hash) in public or not any(b.who == e["who"] and b.begun < e["t"] < b.released for e in self.of["behind"])]
        for judge in self.succession, self.settled, self.challenges, self.minorities, self.stops, self.engines, self.answers:
            judge()

    def rule(self, name, holds, *detail):
        self.tried[name] += 1
        if not holds:
            self.broken[name].append(detail)
        return holds

    def trace(self, events):
        """Finds the Begin of each released header, by its parent and its state root."""
        first, children = {}, collections.defaultdict(list)
        for e in self.of["begin"]:
            children[e["parent"]].append(e)
        for e in events:
            if (found := header_of(e)) and found[0] != hexed(self.genesis.hash):
                first.setdefault(found[0], (found[1], e["t"]))
                self.releases[found[0]].setdefault(e["who"], e["t"])
        for name, (h, t) in sorted(first.items(), key=lambda item: item[1][0].height):
            parent = self.blocks.get(hexed(h.parent))
            begin = parent and next((e for e in children[hexed(h.parent)] if root_of(parent.pairs | e["writes"]) == h.root), None)
            if self.rule("P90 a block is what was built, on a released parent", begin, h.height, name):
                b = self.blocks[name] = Block()
                b.hash, b.parent, b.height, b.weight, b.challenged = unhex(name), parent, h.height, h.weight, any(h.challenge)
                b.pairs, b.begun, b.released, b.who = parent.pairs | begin["writes"], begin["t"], t, begin["who"]
                self.rule("P91 a rejected block is never released", self.outcomes.get(begin["id"]) not in ("rejected", "abandoned"), b)
                self.rule("P91 the engine is in step when Lead returns", b.pairs["count"] == str(b.height), b, b.pairs)

    def final_at(self, t):
        return next((self.blocks[e["hash"]] for e in reversed(self.of["certify"]) if e["t"] < t and e["hash"] in self.blocks), self.genesis)

    def without_invalid(self, tip, t):
        """A tip, or the parent of its first block that nodes refuse, if an operator had overruled that by then."""
        overruled = (self.blocks.get(e["hash"]) for e in self.of["overrule"] if e["t"] < t)
        return next((b.parent for b in overruled if b and FORBIDDEN in b.pairs and FORBIDDEN not in b.parent.pairs and model.descends(tip, b)), tip)

    def without_void(self, tip: Block, t: float, kind: str = "voiding") -> Block:
        """A tip, or the parent of its first block that a forced rules record voids, if that was submitted ("voiding") or committed ("voided") by then."""
        for first in (self.blocks[e["hash"]] for e in self.of[kind] if e["t"] < t):
            tip = first.parent if model.descends(tip, first) else tip
        return tip

    def succession(self):
        """Each block follows the last, but for an Unwind that may have committed between them, an overruled invalid block, a forced record, or finality. So none is lost, and none has a rival."""
        for last, b in zip(self.order, self.order[1:]):
            tips = [last]
            for e in self.of["unwind"]:
                if last.begun < e["t"] < b.begun and (outcome := self.outcomes.get(e["id"])) != "rejected" and e["to"] in self.blocks:
                    tips = tips * (outcome != "confirmed") + [self.blocks[e["to"]]]
            tips = [self.without_invalid(tip, b.begun) for tip in tips]
            tips = [self.without_void(tip, b.begun, kind) for tip in tips for kind in ("voiding", "voided")]
            final = self.final_at(b.begun)
            forced = b.parent not in tips and model.descends(b.parent, final) and not all(model.descends(tip, final) for tip in tips)
            self.rule("P90 no lost block and no rival", b.parent in tips or forced, b, "by", b.who, "follows", b.parent, "and not", tips)

    def settled(self):
        """No step that runs a real watcher forces a certificate of another branch."""
        for e in self.of["settled"]:
            block = self.blocks.get(e["hash"])
            beside = [b for b in self.order[1:] if b.begun > e["t"] and not (block and model.descends(b, block))]
            self.rule("P89 every later block has the one that a watcher signs for", not beside, e, beside[:1])

    def challenges(self):
        tips = set()
        for b in self.order[1:]:
            if b.challenged:
                heavier = [t for t in tips if self.without_void(self.without_invalid(t, b.begun), b.begun).weight >= b.weight and model.descends(t, self.final_at(b.released))]
                self.rule("P88 a challenge is only in a block that beats all released ones", not heavier, b, heavier)
            tips = tips - {b.parent} | {b}

    def minorities(self):
        """If the rest still hear a minority, they may save and commit its blocks. It cannot learn that."""
        for e in self.of["minority"]:
            early = [(b, who) for b in self.order[1:] if b.who in e["members"] and e["since"] < b.begun
                     for who, t in self.releases[hexed(b.hash)].items() if t < e["t"] and (who in e["members"] or not e.get("heard"))]
            self.rule("P90 P91 nothing is confirmed or leaves without a majority", not early, e, early)

    def stops(self):
        times = sorted(e["t"] for e in self.of["outcome"] if e["outcome"] == "confirmed")
        faults = sorted((e["since"], e["t"] + e["seconds"], e["why"]) for e in self.of["fault"])
        for began, ended in zip(times, times[1:]):
            unexplained, reached, causes = 0, began, set()
            for since, until, why in faults if ended - began > UNEXPLAINED else []:
                if since < ended and until > reached:
                    unexplained, reached, causes = unexplained + max(0, since - reached), until, causes | {why}
            unexplained += max(0, ended - reached)
            self.rule("P91 the chain stops only as long as a fault explains", unexplained <= UNEXPLAINED, f"{ended - began:.1f} s from {began:.1f}, after", sorted(causes))

    def engines(self):
        heads = {}
        for e in self.of["engine"]:
            if b := self.blocks.get(found[0]) if (found := header_of(e)) else self.genesis:
                self.rule("P91 an engine has its block's state", (e["pairs"] or {}) == (b.pairs if found else {}), e)
                last, heads[e["who"]] = heads.get(e["who"]), b
                if last and e["call"] in ("apply", "rewind"):
                    self.rule("P91 an engine gets a child or an ancestor", b.parent is last if e["call"] == "apply" else model.descends(last, b), last, e)

    def answers(self):
        latest = {}
        for e in self.of["answer"]:
            b = self.blocks.get(e["hash"])
            if self.rule("P90 a node answers with a released block's state", b and b.released < e["t"] and e["values"] == [b.pairs.get(k) for k in KEYS], e):
                last, latest[e["who"]] = latest.get(e["who"], b), b
                self.rule("P88 a node's answers never go back", not self.without_void(last, e["t"]).beats(b) or not model.compatible(last, self.final_at(e["t"])), last, e)


def doctored(events, judge):
    """Yields words of a rule's name, and a record that breaks it."""
    tip, end = judge.order[-1], events[-1]["t"] + 1
    sample = next(header_of(e)[1] for e in judge.of["out"])

    def child(parent, challenge=b"", **writes):
        writes = {"count": str(parent.height + 1), "id": "planted"} | writes
        h = sample._replace(height=parent.height + 1, parent=parent.hash, weight=parent.weight + 1, root=root_of(parent.pairs | writes), challenge=challenge)
        return [{"e": "begin", "t": end + 1, "who": "m0", "id": "planted", "parent": hexed(parent.hash), "writes": writes}, {"e": "out", "t": end + 2, "who": "m0", "header": hexed(model.HEADER.pack(*h))}]

    unwind = [{"e": "unwind", "t": end, "id": "back", "to": hexed(tip.parent.hash)}, {"e": "outcome", "t": end, "id": "back", "outcome": "confirmed"}]
    applied, answer = next(e for e in judge.of["engine"] if e["call"] == "apply") | {"t": end}, judge.of["answer"][0] | {"t": end}
    answer["who"] = judge.of["answer"][-1]["who"]  # the first to answer may have been replaced, on a branch that finality has since ruled out
    for words, planted in [
        ("what was built", child(tip)[1:]),
        ("rejected block", child(tip) + [{"e": "outcome", "t": end + 3, "id": "planted", "outcome": "rejected"}]),
        ("in step", child(tip, count="0")),
        ("no rival", child(tip.parent)),
        ("no rival", unwind + child(tip)),
        ("no rival", [{"e": "overrule", "t": end, "hash": hexed(tip.hash)}] + child(tip.parent)),
        ("no rival", [{"e": "voiding", "t": end, "hash": hexed(tip.hash)}] + child(tip.parent.parent)),
        ("no rival", [{"e": kind, "t": end, "hash": hexed(tip.hash)} for kind in ("voiding", "voided")] + child(tip)),
        ("a watcher signs for", [{"e": "settled", "t": end - 0.5, "hash": hexed(tip.hash)}] + unwind + child(tip.parent)),
        ("a challenge", unwind + child(tip.parent, b"\1")),
        ("without a majority", child(tip) + [{"e": "minority", "t": end + 3, "since": end, "members": ["m0"]}]),
        ("without a majority", child(tip) + [{"e": "minority", "t": end + 3, "since": end, "members": ["m0"], "heard": True}]),
        ("a fault explains", [{"e": "fault", "t": end, "since": 0, "seconds": 60, "why": "planted"}, {"e": "outcome", "t": end + 61 + UNEXPLAINED, "id": "late", "outcome": "confirmed"}]),
        ("its block's state", [applied | {"pairs": {}}]),
        ("a child or an ancestor", [applied]),
        ("a node answers", [answer | {"values": []}]),
        ("never go back", [answer]),
    ]:
        yield words, events + planted


def missed(events, judge):
    """The doctored records that their rules let pass. The record itself must be sound."""
    return [words for words, false in doctored(events, judge) if not any(words in rule for rule in Judge(false).broken)]


if __name__ == "__main__":
    verdict = Judge(record.read(sys.argv[1]))
    for name, times in sorted(verdict.tried.items()):
        print(f"{times:7} tried {len(verdict.broken.get(name, [])):5} broken  {name}", *verdict.broken.get(name, [])[:1])
    sys.exit(bool(verdict.broken))
