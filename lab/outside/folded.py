"""Long rival branches above a stalled finality, in nodes so small that they must fold their trees of headers."""
import concurrent.futures, contextlib, random, shutil, signal, time

import model
from model import best_of, descends
from rig import GONE, Node, Refused, built, counts, say, violation, violations
from scenarios import expect, scenario
from shuffled import KEYS


class Forest:
    """The source is handed every block but the withheld ones, and is killed like the others, which follow it."""

    def __init__(self, net, args):
        self.net, self.length, self.withheld = net, args.size or 12000, []
        self.branches, self.final = [[net.signer.genesis]], net.signer.genesis
        self.nodes = [net.source, Node(net, "n0", allow_stale_start=True), Node(net, "n1", allow_stale_start=True)]
        self.moves = {self.branch: 8, self.extend: 4, self.fill: 2, self.certify: 3, self.restart: 5, self.leave: 1, self.begin_again: 1, self.check: 0.5, self.settle: 4}
        for n in self.nodes:
            n.flags["memory"] = "32MiB"
            n.stop()
            n.start().until(60, bool)
        self.upgrade_after = "release" in args.faults and random.randint(4, 10)
        if self.upgrade_after:
            self.nodes[2].wipe()
            self.nodes[2].program = built(net, "tessel-old")
            self.nodes[2].start(memory="64MiB")

    def hand(self, b):
        deadline = time.monotonic() + 90
        while (refusal := self.net.source.submit("/block", b.bytes)) and b.valid and descends(b, self.final):
            if b"no room" in refusal and self.whole_part(b) is not b:
                return self.withheld.append(b)
            if violations or time.monotonic() > deadline:
                return violation("P57 submission refused", b, refusal)
            time.sleep(0.1)

    def grow(self, parent, length, weight, flaw_at=None, hole_at=None):
        """The weight is added at one block, which is often the last."""
        blocks, heavy_at = [parent], random.choice([length - 1, random.randrange(length)])
        for i in range(length):
            writes = {random.choice(KEYS): random.choice([None, random.randbytes(4)])} if i % 7 == 0 else {}
            blocks.append(self.net.signer.seal(blocks[-1], writes, 1 + weight * (i == heavy_at), "root" if i == flaw_at else None, coded=False))
        self.branches.append(blocks)
        self.withheld += [blocks[1 + hole_at]] if hole_at is not None else []
        say("branch from", str(parent)[:16], "to", str(blocks[-1])[:16], "weight", blocks[-1].weight, "heavy", heavy_at, "flaw", flaw_at, "hole", hole_at)
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(self.hand, [b for b in blocks[1:] if b not in self.withheld]))
        counts["signed"] += length

    def whole_part(self, b):
        for hole in self.withheld:
            b = hole.parent if descends(b, hole) else b
        while not b.valid:
            b = b.parent
        return b

    def tips(self):
        return [b for blocks in self.branches if descends(b := self.whole_part(blocks[-1]), self.final)]

    def some_block(self):
        tip = random.choice(self.tips())
        height = random.randint(self.final.height, tip.height)
        return tip.ancestor(max(self.final.height, random.choice([height, height, height // 512 * 512 + random.randint(-1, 1), self.final.height])))

    def branch(self, parent=None):
        parent, length = parent or self.some_block(), random.choice([1, 2, 5, self.length // 100, self.length // 20, self.length // 8, self.length // 3]) or 1
        lead = best_of(self.tips()).weight - parent.weight - length
        odd = [random.randrange(length) if random.random() < 0.25 else None for _ in "ab"]
        self.grow(parent, length, max(0, random.choice([0, lead - 1, lead, lead + 1, lead + 1, lead + length])), *odd)

    def extend(self):
        self.branch(random.choice(self.tips()))

    def fill(self):
        if self.withheld:
            say("fill", str(b := self.withheld.pop(random.randrange(len(self.withheld))))[:16])
            self.hand(b)

    def certify(self):
        b = self.some_block()
        if (b := b.ancestor(self.final.height + random.choice([1, self.length // 20, self.length // 4, b.height]))).height > self.final.height:
            say("certify", str(b)[:16], "off the best chain" * (not descends(best_of(self.tips()), b)))
            self.final = b
            self.net.source.certify(b)
            counts["certificates"] += 1

    def leave(self):
        say((n := random.choice(self.nodes[1:])).name, "leaves")
        n.stop()

    def restart(self, n=None):
        say((n := n or random.choice(self.nodes)).name, "restarts")
        n.stop(random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        if random.random() < 0.3:
            n.start()
            time.sleep(random.random())
            n.stop()
        expect(n.start().until(120, bool), "P48 did not start", n.name, n.news()[-500:])

    def begin_again(self):
        (n := self.nodes[1]).wipe()
        n.flags["checkpoint"] = self.final.height and random.choice([None, repr(self.final.ancestor(random.randint(1, self.final.height)))])
        say(n.name, "is emptied, with the checkpoint", str(n.flags["checkpoint"])[:16])
        n.start().until(60, bool)

    def check(self):
        (n := random.choice(self.nodes[:2])).stop()
        expect(not (found := n.db("check"))[0], "P16 db check", n.name, found)
        self.restart(n)

    def settle(self):
        goal, began = best_of(self.tips()), time.monotonic()
        for n in self.nodes:
            n.up() or n.start()
        for n in self.nodes:
            released = n.program != self.net.program
            there = n.until(15 if released else 120, lambda s: s["state"] == "live" and (self.net.block(s["head"]), self.net.block(s["finalized"])) == (goal, self.final))
            if released or not expect(there, "P39 P41 P77 not at the best tip", n.name, goal, "final", self.final, n.brief(), n.news()[-500:]):
                continue
            expect(min(there["saved"].values()) >= goal.height, "P9 saved below head", n.name, there)
            for height in [self.final.height, goal.height] + [random.randint(self.final.height, goal.height) for _ in range(10)]:
                try:
                    expect(self.net.block(n.call("getHeader", block=height)) is goal.ancestor(height), "P29 a header of another branch", n.name, height)
                    n.judge_state(KEYS, height, random.random() < 0.3)
                except Refused as e:
                    counts[f"refused {e.code}"] += 1
                    expect(e.code in (-32001, -32005), "P26 P77 a live node refused", n.name, height, e)
            expect("damaged" not in (log := n.news()) and "banned" not in log, "P16 P55 damage or a ban", n.name, log[-600:])
        counts["standstills"] += 1
        say(f"settled at {str(goal)[:16]} in {time.monotonic() - began:.0f} s")

    def step(self):
        if (tip := best_of(self.tips())).height - self.final.height < self.length // 2:
            self.grow(tip, self.length, 0)
        random.choices(list(self.moves), list(self.moves.values()))[0]()
        counts["moves"] += 1
        if counts["moves"] == self.upgrade_after:
            self.settle()
            self.branch()
            self.nodes[2].program = self.net.program
            self.restart(self.nodes[2])
        for n in self.nodes:
            with contextlib.suppress(Refused, *GONE):
                n.judge_state(KEYS)


@scenario
def folded(net, args):
    """Branches of thousands of blocks, with holes and wrong roots, compete above a stall of --size blocks, amid deep certificates and kills (P8, P37, P39, P77)."""
    forest, deadline = Forest(net, args), time.monotonic() + args.seconds
    while time.monotonic() < deadline and not violations:
        forest.step()
    violations or forest.settle()
    for n in forest.nodes * bool(violations):
        n.stop(signal.SIGQUIT)
        shutil.copytree(n.dir, n.dir + ".kept", ignore=shutil.ignore_patterns("*.sock"))
