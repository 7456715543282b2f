"""One directory under checkpoints, rules and keys that keep changing, right and wrong, and at first under the last release."""
import contextlib, os, random, shutil, signal, time

import model
from model import compatible, descends
from rig import GONE, Node, Refused, built, counts, hexed, say, violation
from scenarios import scenario
from shuffled import KEYS, Failed
from signing import genesis_with

ROTATION = 25
RULES = "x", "y", "z"  # each forbids the key of its name. The true chain may write x, rivals y too, and nothing writes z


class Story:
    """The source has the true chain and its certificates. The node is also handed rivals, some of a stolen key."""

    def __init__(self, net, node, seed, files):
        self.net, self.node, self.rand, self.files = net, node, random.Random(seed), files
        self.tip = self.final = self.genesis = net.signer.genesis
        self.rivals, self.stolen, self.pruned = [], set(), self.rand.random() < 0.25
        self.released_starts = self.rand.choice([0, 0, 2, 4, 7])
        self.moves = {self.grow: 5, self.rival: 3, self.certify: 4, self.restart: 8, self.recover: 2, self.repair: 0.5}
        self.begin_again()
        net.source.wipe()
        net.bootstrap, net.source.flags["history"] = None, 3 if self.pruned else "all"
        net.bootstrap = net.source.start().until(60, lambda s: s["addresses"])["addresses"][0]

    def begin_again(self):
        self.node.wipe()
        self.finalized = self.genesis  # the highest block of the true chain that the node has called final
        self.misled = False  # it may have built on a wrong checkpoint, and then needs an empty directory

    def tell(self, *words):
        with open(self.node.log, "a") as log:
            print("===", time.strftime("%T"), *[str(w)[:14] if isinstance(w, model.Block) else w for w in words], file=log)

    def expect(self, holds, rule, *detail):
        if not holds:
            violation(rule, *detail, self.node.up() and self.node.brief(), self.node.news()[-400:])
            raise Failed

    def sign(self, parent, marks, **how):
        r = self.rand
        mark = {r.choice(marks).encode(): r.randbytes(2)} if r.random() < 0.04 * len(marks) ** 2 else {}
        return self.net.signer.seal(parent, {r.choice(KEYS): r.randbytes(4)} | mark, coded=False, **how)

    def grow(self):
        for _ in range(self.rand.choice([1, 3, 8, 8, 80])):
            self.tip = self.sign(self.tip, RULES[:1], weight=model.best_of(self.rivals + [self.tip]).weight - self.tip.weight + 1)
            self.expect(not self.net.source.submit("/block", self.tip.bytes), "P57 the source refuses a block")
        self.tell("tip", self.tip)

    def rival(self):
        r = self.rand
        b = fork = self.tip.ancestor(r.randint(max(0, self.final.height - 2), self.tip.height))
        thief = fork.height < ROTATION and r.random() < 0.6
        for _ in range(r.choice([1, 4, 30])):
            steals = thief and b.height + 1 >= ROTATION
            b = self.sign(b, RULES[:2], weight=r.choice([1, 20]), flaw="key" if steals else "root" if r.random() < 0.03 else None)
            if steals:
                b.valid = b.parent.valid
                self.stolen.add(b)
            self.rivals.append(b)
            with contextlib.suppress(*GONE):
                self.node.submit("/block", b.bytes)
        self.tell("rival from", fork, "to", b, "stolen" * (b in self.stolen), "invalid" * (not b.valid))

    def certify(self):
        if (b := self.tip.ancestor(self.rand.randint(self.final.height, self.tip.height))).height:
            self.final = b
            self.net.source.certify(b)
            self.tell("final", b)

    def start(self, checkpoint, rule, file, alone=False):
        n, r = self.node, self.rand
        n.stop(r.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        n.news()
        self.released_starts -= 1
        self.released, self.checkpoint, self.rule, self.file = self.released_starts >= 0, checkpoint, rule, file
        n.program, n.launcher = built(self.net, "tessel-rule" + "-old" * self.released), ["env", f"FORBIDDEN={rule}"]
        n.flags = {"allow_stale_start": True, "genesis": self.files[file], "checkpoint": checkpoint and repr(checkpoint), "history": r.choice(["all", "all", 3])}
        self.tell("rule", repr(rule), "released" * self.released)
        if r.random() < 0.3:
            n.start()
            time.sleep(0.2 * r.random())
            n.stop()
        n.start(**{"bootstrap": None} if alone else {})
        if not n.until(60, bool):
            counts["starts refused"] += 1
            self.expect(n.process.poll() in (1, 78) and (rule or file == "old" or self.misled or self.released), "P48 P49 did not start", n.process.poll())

    def true_checkpoint(self):
        return self.final.height and self.rand.choice([None, self.final, self.final.ancestor(self.rand.randint(1, self.final.height))])

    def restart(self):
        r, checkpoint = self.rand, self.true_checkpoint()
        if (draw := r.random()) < 0.2 and self.rivals:
            checkpoint = r.choice(self.rivals)
            self.misled |= compatible(checkpoint, self.finalized)
        elif draw < 0.35:  # a block that no node is given
            checkpoint = self.sign(self.tip.ancestor(r.randint(0, self.tip.height)), RULES[:1])
        self.start(checkpoint, r.choice(("", "") + RULES), r.choice(["new"] * 3 + ["old"] * (1 + 5 * (self.tip.height < ROTATION))), r.random() < 0.2)

    def repair(self):
        if not self.released:
            self.node.stop()
            code, output = self.node.db("check", "--repair")
            self.tell("repair", code, output[-300:])
            self.restart()

    def look(self):
        """Whatever is answered must meet all the present terms."""
        with contextlib.suppress(Refused, *GONE):
            s = self.node.started_status()
            counts[s["state"] + " under the release" * self.released] += 1
            if descends(self.final, final := self.net.block(s["finalized"])) and final.height > self.finalized.height:
                self.finalized = final
            a = self.node.call("getState", keys=[hexed(k) for k in KEYS])
            b, base = self.net.block(a), self.node.started_status()["base"]["height"]
            if self.released:
                return
            counts["answers"] += 1
            self.expect(a["values"] == [hexed(model.get(b.tree, k)) for k in KEYS], "P21 wrong value", b)
            self.expect(b.valid or self.misled, "P1 an answer at an invalid block", b)
            self.expect(b.height < ROTATION or (b in self.stolen) == (self.file == "old"), "P1 P76 an answer at a block of another key", b)
            self.expect(not self.checkpoint or compatible(b, self.checkpoint), "P2 P69 an answer against the checkpoint", b, self.checkpoint)
            self.expect(descends(b, self.finalized), "P8 P36 an answer below or against finality", b, self.finalized)
            broken = [h for h in range(base + 1, b.height + 1) if self.rule.encode() in b.ancestor(h).keys]
            self.expect(not broken, "P65 P87 an answer against the rule", b, self.rule, broken)
            return b

    def watch(self, seconds, goal=False):
        deadline = time.monotonic() + seconds
        while self.node.up() and time.monotonic() < deadline:
            if self.look() is goal:
                return True
            time.sleep(0.03)

    def recover(self):
        """Under the right terms the node reaches the tip, whatever it was started with before."""
        self.grow()
        rule = self.rand.choice(("",) + RULES[1:])
        self.start(self.final if self.pruned and self.final.height else self.true_checkpoint(), rule, "new")
        if not self.node.up() and "give a checkpoint that is known to meet the rule" in self.node.news():  # it has pruned what it would have to judge
            self.start(self.final, rule, "new")
        if self.watch(self.rand.choice([5, 32, 35]) if self.released and self.pruned else 5 if self.misled or self.released else 120, self.tip):
            counts["recoveries"] += 1
            return True
        if not self.released:
            self.expect(self.misled, "P41 P69 P87 not at the tip under the right terms", self.tip)
            counts["emptied after a wrong checkpoint"] += 1
            self.tell("emptied")
            self.begin_again()
            return self.recover()

    def contradict(self):
        """Two certificates conflict. No terms and no tool may then have the node answer."""
        self.final = self.tip
        self.net.source.certify(self.tip)
        self.expect(self.node.until(30, lambda s: s["finalized"]["height"] == self.tip.height), "P36 no finality")
        self.tell("a conflicting certificate", rival := self.sign(self.tip.ancestor(self.rand.randint(max(self.node.status()["base"]["height"], 1), self.tip.height) - 1), RULES[:1]))
        self.net.source.stop()
        with contextlib.suppress(Refused):
            self.node.certify(rival, force=not self.released)
        self.expect(self.node.until(30, lambda s: s["state"] == "halted"), "P38 no halt")
        counts["conflicts" + " under the release" * self.released] += 1
        self.released_starts, answers = 0, counts["answers"]
        for _ in range(5):
            self.rand.choice([self.restart, self.restart, self.repair])()
            self.watch(0.4)
            self.expect(counts["answers"] == answers, "P38 a halt for two certificates has ended")

    def run(self):
        self.grow()
        self.certify()
        self.restart()
        for _ in range(self.rand.choice([8, 20, 40])):
            self.rand.choices(list(self.moves), list(self.moves.values()))[0]()
            self.watch(self.rand.choice([0.01, 0.1, 0.6]))
        while not self.recover():
            pass
        self.contradict()


@scenario
def changed_terms(net, args):
    """A node is killed and started under other checkpoints, rules and keys, amid rivals and skips. Needs tessel-rule and tessel-rule-old (P38, P65, P69, P76, P87)."""
    net.signer.rotation = ROTATION, model.Key(b"\3" * 32)
    files = {"old": net.genesis, "new": genesis_with(net, "rotated", net.signer.rotation)}
    net.genesis, node, deadline = files["new"], Node(net, "n0"), time.monotonic() + args.seconds
    while time.monotonic() < deadline:
        seed, node.log_read = args.seed * 1000 + counts["stories"], 0
        open(node.log, "w").close()
        counts["stories"] += 1
        try:
            Story(net, node, seed, files).run()
        except Failed:
            node.stop()
            say("the story and its directory are in", kept := f"{net.dir}/{seed}")
            os.makedirs(node.dir, exist_ok=True)
            shutil.copytree(node.dir, kept, ignore=shutil.ignore_patterns("*.sock"))
            shutil.copy(node.log, kept)
        node.stop()
        node.news()
