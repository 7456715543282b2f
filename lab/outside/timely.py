#!/usr/bin/env python3
"""Judges a record of devnet.py: python3 timely.py RECORD. Its signer is honest and never fails, so nodes are also held to the clock at every moment."""
import sys

import judge
from model import compatible, fork_of

# The promises name no times. These are many times what loopback needs, so that a busy machine passes and a stuck node does not.
CATCH_UP = 20  # seconds to be live at the tip after a fault
FOLLOW = 10  # to adopt a block, or to reply
LAPSE = 13  # for which a node that gets no data may refuse, with time to spare


class Life(judge.Life):
    def __init__(self, event, disk):
        super().__init__(event, disk)
        self.disturbed, self.cut, self.deaf_since = self.began, None, None  # the first is infinite during a pause or a cut
        self.pauses = []  # when each began and ended
        self.work, self.worked_until = None, 0  # its head and saved blocks, and when it first showed those: it was saving or applying until then
        self.last_live, self.heads_since, self.heard = None, [], None  # when it was last live, its heads from then on, and the last one that it announced
        self.last_refusal, self.subscribed, self.brought = self.began, float("inf"), []  # the last two are of a subscriber to changes: since when, and each (time, block)

    def brought_since(self, t):
        """Where the subscriber was at a time, and has been since. A reorg takes it back block by block, so it may be far below that for a moment."""
        return [judge.latest(self.brought, t), *(b for at, b in self.brought if at >= t)]

    def running_between(self, start, end):
        """The seconds between two times, less its pauses, which are not held against its peers (P25)."""
        return end - start - sum(max(min(end, until) - max(start, since), 0) for since, until in self.pauses)

    def ran_since(self, t):
        return not self.powerless and self.disturbed < t and not any(name in ("TERM", "KILL") for name, _ in self.signals)


class Judge(judge.Judge):
    Life = Life

    def __init__(self, events):
        super().__init__(events)
        self.tips, self.finals = [(0, self.genesis)], [(0, self.genesis)]

    def on_block(self, e):
        super().on_block(e)
        if (b := next(reversed(self.blocks.values()))).beats(self.tips[-1][1]):
            self.tips.append((e["t"], b))

    def on_certificate(self, e):
        super().on_certificate(e)
        self.finals.append((e["t"], self.final))

    def on_signal(self, e):
        super().on_signal(e)
        if e["signal"] in ("STOP", "CONT"):
            self.life(e).disturbed = e["t"] if e["signal"] == "CONT" else float("inf")
            pauses = self.life(e).pauses
            since = pauses.pop()[0] if pauses and pauses[-1][1] == float("inf") else e["t"]
            pauses.append((since, self.life(e).disturbed))

    def on_start(self, e):
        cut = self.life(e) and self.life(e).cut
        super().on_start(e)
        if cut:  # it outlasts a restart
            self.on_cut(e | {"how": cut})

    def on_cut(self, e):
        super().on_cut(e)
        if e["how"] != "power":
            life = self.life(e)
            life.cut, life.disturbed, life.deaf_since = e["how"], float("inf"), e["how"] in ("both ways", "inbound") and e["t"]

    def on_mending(self, e):
        self.life(e).deaf_since = None

    def on_mend(self, e):
        life = self.life(e)
        life.cut, life.disturbed, life.deaf_since = None, e["t"], None

    def on_hung_up(self, e):
        life = self.life(e)
        self.expect(not (life and life.ran_since(e["t"] - 1)), "P26 P31 a running node hung up", e["why"])

    def on_call(self, e):
        super().on_call(e)
        if (life := self.life(e)) and life.ran_since(e["t0"]):
            self.expect(e["t"] - e["t0"] < FOLLOW + e["params"].get("waitMs", 0) / 1000, "P48 P59 slow reply", e["method"], e["t"] - e["t0"])

    def on_heads(self, e):
        super().on_heads(e)
        if "result" in e and (life := self.life(e)):
            life.heard = self.block(e["result"])

    def on_brought(self, e):
        if life := self.life(e):
            if e["to"]:
                life.brought.append((e["t"], self.block(e["to"])))
            else:
                life.subscribed, life.brought = e["t"], []

    def far_behind(self, head):
        """A better chain needs over 64 blocks applied, or over 3 with a tip signed over 6 s after the fork, whose time stands in
        for that of a next header which the node may lack. Or finality is over 3 above the head, or rules it out."""
        forks = ((b, fork_of(b, head)) for b in self.blocks.values() if b.valid and b.beats(head))
        return (self.final.height > head.height + 3 or not compatible(head, self.final)
                or any(b.height - fork.height > (3 if b.time - fork.time > 6000 else 64) for b, fork in forks))

    def status(self, e, s):
        super().status(e, s)
        if not (life := self.life(e)) or life.powerless:
            return
        head, live = self.block(s["head"]), s["state"] == "live"
        rebuilding = life.disk.damage and s["state"] == "syncing"
        if (work := (head, s["saved"]["bodies"], s["saved"]["diffs"])) != life.work:
            life.work, life.worked_until = work, e["t"]
        life.last_refusal = life.last_refusal if live else e["t"]
        if live:
            life.last_live, life.heads_since = e["t"], [head]
        elif life.last_live and life.last_live < e["t0"] and not rebuilding:
            life.heads_since += [head] * (head not in life.heads_since)
            unwinds = s["state"] == "unwinding" and not compatible(life.heads_since[0], self.tips[-1][1])
            self.expect(unwinds or any(map(self.far_behind, life.heads_since)), "P26 refuses without need", "after being live at", life.heads_since[0], s)
            if life.deaf_since and life.running_between(max(life.deaf_since, life.worked_until), e["t0"]) > LAPSE:
                final = judge.latest(self.finals, life.deaf_since + 1)
                unlinked = not compatible(head, final) or final.height > head.height + 3 * (not s["reason"].startswith("linking the head"))
                self.expect(unlinked, "P25 a refusal did not lapse", s)
        if life.ran_since(e["t0"] - CATCH_UP):
            self.keeps_up(e, s, life, head, rebuilding)

    def keeps_up(self, e, s, life, head, rebuilding):
        due = e["t0"] - FOLLOW
        signed, tip = next(pair for pair in reversed(self.tips) if pair[0] < due)
        lately_live = life.last_live and life.last_live > due
        self.expect(lately_live or signed < life.disturbed + 1, "P41 not live long after its last fault", s)
        left = any(t > due and self.block(h).beats(head) for h, t in life.heads.items())  # finality has just taken a better head from it
        self.expect(not tip.beats(head) or rebuilding and lately_live or left, "P42 behind the tip", tip, s)
        if s["state"] == "live":
            self.expect(s["finalized"]["height"] + 1 >= judge.latest(self.finals, due).height, "P36 finality is stuck", s)
            self.expect(left or self.was_told(life, [life.heard], life.answered, due), "P31 a subscriber has not heard of a head", life.heard, s)
            self.expect(left or life.last_refusal > due or self.was_told(life, life.brought_since(due), life.subscribed, due),
                        "P32 a subscriber has not got a block", life.brought[-1:], s)

    def was_told(self, life, told, since, due):
        """Whether one of a subscriber's blocks is as far as the last head that the node showed between two times."""
        shown = [self.block(h) for h, t in life.heads.items() if since + 1 < t < due]
        return not shown or any(b and not (shown[-1].beats(b) and compatible(shown[-1], self.final)) for b in told)


if __name__ == "__main__":
    sys.exit(judge.main(sys.argv[1], Judge))
