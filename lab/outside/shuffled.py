"""Small trees of blocks, handed over in any order amid restarts and tools. What was confirmed decides exactly where every node must end."""
import collections, concurrent.futures, contextlib, glob, json, os, random, re, shutil, signal, subprocess, time

import model
from callers import crowd_around
from liars import Liar, address
from model import best_of, compatible, descends, fork_of
from peer import ANNOUNCE, FINALITY, GET_HEADERS, GET_PAYLOADS, REFUSAL, STATUS, Peer, first
from rig import GONE, NOT_LIVE, PEER_PORT, Node, Refused, background, counts, hexed, say, spoil, subscription, unhex, violation
from scenarios import at, copy_of, expect, scenario, tick

KEYS = [b"k%d" % i for i in range(10)]


WRITES = ["fsync,fdatasync", "fsync,fdatasync", "pwrite64", "pwrite64", "renameat,renameat2", "unlinkat", "ftruncate,fallocate", "mkdirat,linkat"]


class Failed(Exception):
    pass


def long_chain(net):
    """Blocks without finality, more than a node keeps in memory. Leaves them in the source's directory."""
    blocks = [net.signer.genesis]
    for i in range(66200):
        blocks.append(net.signer.seal(blocks[-1], {KEYS[i // 50 % 10]: b"%d" % i} if i % 50 == 0 else {}, coded=False))
    with open(export := net.dir + "/export", "wb") as f:
        f.write(b"tessel/archive\0\3" + blocks[0].hash + (1).to_bytes(8, "big") + blocks[-1].height.to_bytes(8, "big") + bytes(160))
        f.writelines([b.bytes[:310] for b in blocks[1:]] + [b.bytes[310:] for b in blocks[1:]])
    assert not (result := net.source.db("import", export))[0], result
    return blocks


class Trial:
    """One tree, on empty directories. The first node is always an archive without a checkpoint."""

    def __init__(self, net, nodes, seed, faults, start):
        self.faults, self.way = faults, None  # strangers answer as a Liar with no way of lying would
        self.net, self.nodes, self.rand, self.story, self.over = net, nodes, random.Random(seed), [], False
        self.final = genesis = net.signer.genesis
        self.unsent, self.writes, self.file, self.common, self.stalled = [], collections.defaultdict(dict), None, set(start), len(start) > 1
        self.blocks = [start[h] for h in [0, 1, 300, 662, 663, 664, 665, 668, 1000, -3, -2, -1]] if self.stalled else [genesis]  # where branches may begin
        for n in nodes:
            n.wipe()
            if self.stalled:
                shutil.copytree(net.source.dir, n.dir, ignore=shutil.ignore_patterns("*.sock", "node.key", "peers"))
            n.trap, n.misread = None, False
            n.held, n.certified, n.head, n.final, n.checkpoint, n.mirror = set(start), genesis, start[-1], genesis, None, None
            n.mirror_at_unwind = None
        self.moves = {self.sign: 30, self.send: 36, self.run_of_blocks: 1.5, self.rivals: 0.7, self.certify: 6, self.old_certificate: 2, self.restart: 5, self.tool: 2, self.settle: 2, self.pause: 2, self.begin_again: 0.7}
        self.moves[self.stranger] = 6 * ("strangers" in faults)
        self.moves[self.harm] = 3 * ("damage" in faults)
        self.moves = {move: weight * self.rand.choice([0.3, 1, 1, 2]) for move, weight in self.moves.items()}
        self.order, self.flawed = self.rand.choice([0, 0.2, 1]), self.rand.choice([0, 0.05, 0.15])

    def lacking(self, n, b):
        """The blocks of a chain that a node has not confirmed, lowest first."""
        blocks = []
        while b not in self.common:
            blocks, b = blocks + [b] * (b not in n.held), b.parent
        return blocks[::-1]

    def tell(self, *words):
        self.story.append(f"{time.strftime('%T')} " + " ".join(str(w)[:16] if isinstance(w, model.Block) else str(w) for w in words))

    def expect(self, holds, rule, node, *detail):
        if not holds:
            violation(rule, node.name, *detail, node.brief())
            raise Failed

    def some_trap(self, n):
        """One call of some thread fails, or is the last thing that the process does."""
        r = self.rand
        if "reads" in self.faults and r.random() < 0.4:
            n.misread = True
            return f"pread64:error=EIO:when={r.randint(3, r.choice([10, 60]))}"
        if "opens" in self.faults and r.random() < 0.7:
            return f"{r.choice(['openat', 'openat', 'newfstatat,fstat', 'getdents64', 'pread64'])}:error=ENOMEM:when={r.randint(1, r.choice([5, 30]))}"
        if "calls" in self.faults and r.random() < 0.8:
            calls = r.choice(WRITES)
            return f"{calls}:{r.choice(['signal=KILL', 'signal=KILL', 'error=EIO', 'error=ENOSPC'])}:when={r.randint(1, r.choice([4, 12, 40]) if calls in WRITES[:4] else 3)}"

    def revive(self, n):
        """Starts a node again if its trap has ended it."""
        if n.trap:
            with contextlib.suppress(subprocess.TimeoutExpired):
                code = n.process.wait(20)
                self.ended(n, code, [])
                self.start(n)
                return True

    def ended(self, n, code, asked):
        self.tell("exit", n.name, code)
        sprung = [-9] if n.trap and "KILL" in n.trap else [1, 74, 75, 78, 127] if n.trap and "ENOMEM" in n.trap else [73, 74] if n.trap else []
        counts["ended by a trap"] += code in sprung and code not in asked
        self.expect(code in asked + sprung, "P11 P48 P49 exit code", n, code, n.trap, n.news()[-500:])
        if n.image and self.rand.random() < 0.5:
            self.tell("power cut", n.name)
            counts["power cuts"] += 1
            n.image.fail()
            n.image.mount_again()

    def start(self, n):
        if not os.path.exists(n.dir + "/node.key"):
            os.makedirs(n.dir, exist_ok=True)
            with open(n.dir + "/node.key", "w") as f:
                print(hexed(model.H(n.name.encode())), file=f, flush=True)
                os.fsync(f.fileno())
        archive = n is self.nodes[0]
        others = [f"/ip4/{o.ip}/udp/{PEER_PORT}/quic-v1/p2p/{model.peer_id(model.H(o.name.encode()))}" for o in self.nodes if o is not n]
        n.flags = {"allow_stale_start": True, "memory": self.rand.choice(["32MiB", "1GiB"]), "bootstrap": ",".join(others),
                   "history": "all" if archive and others else self.rand.choice(["all", 1, 5]), "checkpoint": n.checkpoint and repr(n.checkpoint)}
        n.trap = self.some_trap(n)
        n.launcher = ["strace", "-DfqqZ", "-o", "/dev/null", "-e", "trace=" + n.trap.split(":")[0], "-e", "inject=" + n.trap] if n.trap else []
        self.tell("start", n.name, n.flags["history"], n.flags["memory"], n.checkpoint, n.trap)
        n.start()
        if self.rand.random() < 0.2:
            time.sleep(0.1 * self.rand.random())
            n.stop()
            n.start()
        self.expect(n.until(30 + 60 * self.stalled, bool) or self.revive(n), "P48 did not start", n, n.news()[-500:])

    # The moves.

    def sign(self, parent=None):
        r = self.rand
        allowed = [b for b in self.blocks if b.valid and descends(b, self.final)]
        flaw = not parent and r.random() < self.flawed and r.choice(["root"] * 3 + ["count", "twice", "weight", "height"])
        parent = parent or r.choice([best_of(allowed)] * 3 + [self.blocks[-1]] * 3 + [r.choice(allowed), r.choice(self.blocks[-8:]), r.choice(self.blocks), self.final])
        writes = r.choice([{}, dict.fromkeys(KEYS), self.writes[r.choice(self.blocks[-4:])]] + [{k: r.choice([None, b"a", b"b", r.randbytes(r.choice([3, 65536]))]) for k in r.sample(KEYS, r.randint(1, 4))}] * 5)
        weight = 0 if flaw == "weight" else r.choice([1, 1, 1, 1, 2, 5, max(1, best_of(allowed).weight - parent.weight + r.choice([0, 1]))])
        time.sleep(0.001)  # so that twins differ in their times
        weight = weight and weight + (1 << 56) * (r.random() < 0.01)
        b = self.net.signer.seal(parent, writes, weight, flaw or None, coded=r.random() < 0.3)
        self.blocks.append(b), self.unsent.append(b)
        self.writes[b] = writes
        self.tell("sign", b, "on", parent, "weight", b.weight, flaw or "valid" * b.valid)
        return b

    def run_of_blocks(self):
        b = self.sign()
        for _ in range(self.rand.choice([3, 8, 70])):
            b = self.sign(b)

    def rivals(self):
        parent = self.sign().parent
        for _ in range(self.rand.choice([3, 10, 80])):
            self.sign(parent)

    def hand(self, n, b):
        try:
            for segment in b.segments:
                n.submit("/segment", segment)
            refusal = n.submit("/block", b.bytes)
        except GONE as e:
            refusal = b"stopped " + repr(e).encode()
        if re.search(b"stopp|input/output|no space|allocate memory|-32001", refusal) and self.revive(n):
            return self.hand(n, b)
        self.tell("submit", n.name, b, refusal)
        counts["refused" if refusal else "confirmed"] += 1
        too_early = b"its height is final" in refusal and b.height <= self.final.height and (n.checkpoint or n.misread or b.height > n.final.height)  # see B724
        too_early = (too_early or self.stalled and b"has no room" in refusal) and (b not in n.held or n.misread)  # what it has confirmed must succeed again (P67)
        self.expect(not refusal or not b.valid or not compatible(b, self.final) or too_early, "P57 submission refused", n, b, refusal)
        if not refusal:
            n.held.add(b)
        return refusal

    def send(self):
        for _ in range(1 + len(self.unsent) // 8 if self.unsent else 0):
            self.hand(self.rand.choice(self.nodes), self.unsent.pop(self.rand.randrange(len(self.unsent)) if self.rand.random() < self.order else 0))
        if self.rand.random() < 0.1 and len(self.blocks) > 1:
            self.hand(self.rand.choice(self.nodes), self.rand.choice(self.blocks[1:]))

    def give_certificate(self, n, b):
        self.tell("certify", n.name, b)
        try:
            n.certify(b)
            n.certified = max(n.certified, b, key=lambda b: b.height)
            counts["certificates"] += 1
        except (Refused, *GONE) as e:
            self.tell(e)
            if b is self.final and self.revive(n):
                return self.give_certificate(n, b)
            self.expect(b is not self.final, "P57 certificate refused", n, b, e)

    def certify(self):
        allowed = [b for b in self.blocks if b.valid and descends(b, self.final)]
        b = self.rand.choice([best_of(allowed), self.rand.choice(allowed)])
        heights = [b.height, self.rand.randint(self.final.height, b.height)] + [self.final.height + self.rand.choice([1, 3, 300])] * 10 * self.stalled
        if (b := b.ancestor(self.rand.choice(heights))).height:
            self.final = b
            self.give_certificate(self.rand.choice(self.nodes), b)

    def old_certificate(self):
        if self.final.height:
            self.give_certificate(self.rand.choice(self.nodes), self.final.ancestor(self.rand.randint(1, self.final.height)))

    def stranger(self):
        """A peer shows a block, often one that no node has, and may supply some of its chain. It stays for a moment, or to the end."""
        r, n = self.rand, self.rand.choice(self.nodes)
        self.tip, share, seconds = r.choice(self.unsent or self.blocks), r.choice([0, 0, 0.7, 1]), r.choice([0.1, 0.5, 60])
        tip, certificate, dice = self.tip, r.random() < 0.3 and self.final.height and self.net.signer.certificate(self.final), random.Random(r.random())

        def handle(peer, kind, fields):
            if kind in (GET_HEADERS, GET_PAYLOADS):
                truth = dice.random() < (share if kind == GET_PAYLOADS else 0.8) and Liar.truth(self, kind, fields)
                peer.send(*truth or (REFUSAL, {1: first(fields, 1)}))

        def visit():
            with contextlib.suppress(OSError), contextlib.closing(Peer(self.net, n, address(counts["strangers"]), handle, hello={8: 1 << 62})) as peer:
                if peer.admitted(3):
                    peer.send(STATUS, {1: tip.bytes[:310], 3: {1: 1, 2: 1 << 40}, 4: {1: 1, 2: 1 << 40}, 5: True, 6: True})
                    peer.send(ANNOUNCE, {1: tip.bytes[:310]})
                    if certificate:
                        peer.send(FINALITY, {1: certificate})
                    leave = time.monotonic() + seconds
                    while time.monotonic() < leave and not self.over and not peer.closed.wait(0.05):
                        pass
        if tip.height:
            counts["strangers"] += 1
            self.tell("stranger", n.name, tip, "supplies", share, "for", seconds, "s", "with a certificate" * bool(certificate))
            background(visit)
            time.sleep(0.05)

    def pause(self):
        time.sleep(self.rand.choice([0.02, 0.3]))

    def stop(self, n):
        how = self.rand.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
        code = n.stop(how)
        self.tell("stop", n.name, how.name)
        self.ended(n, code, [0 if how == signal.SIGTERM else -9])

    def restart(self):
        self.stop(n := self.rand.choice(self.nodes))
        if n.checkpoint and self.rand.random() < 0.3:
            n.checkpoint = self.final.ancestor(self.rand.randint(1, self.final.height))
        self.start(n)

    def harm(self):
        """Never the first node's files, so that one honest peer can hold everything."""
        n, stopped = self.rand.choice(self.nodes[1:]), self.rand.random() < 0.4
        stopped and self.stop(n)
        with contextlib.suppress(FileNotFoundError, IndexError):
            paths = [p for p in sorted(glob.glob(n.dir + "/*/*")) if re.search(r"\.(log|page|extents|values|history|pages|mirror)$", p) and os.path.getsize(p) > 1100]
            n.misread = True
            spoil(path := self.rand.choice(paths), how := self.rand.choice(["flip", "flips", "flips", "zero", "truncate"]), self.rand)
            self.tell("harm", n.name, how, path[len(n.dir):])
            counts["harms"] += 1
        stopped and self.start(n)
        for height in range(max(1, n.head.height - 10), n.head.height + 1):
            with contextlib.suppress(Refused, *GONE):
                n.judge_block(height)

    def begin_again(self):
        if len(self.nodes) > 1 and not self.stalled:
            n, genesis = self.rand.choice(self.nodes[1:]), self.blocks[0]
            n.wipe()
            self.tell("wipe", n.name)
            n.held, n.certified, n.head, n.final = {genesis}, genesis, genesis, genesis
            n.checkpoint = self.final.height and self.rand.choice([None, self.final, self.final.ancestor(self.rand.randint(1, self.final.height))])
            self.start(n)

    def tool(self):
        self.stop(n := self.rand.choice(self.nodes))
        what = self.rand.choice(["check", "repair", "export", "import", "unwind"])
        if what == "unwind" and not self.stalled and (low := max(n.certified.height, n.final.height)) <= n.head.height:
            code, output = n.db("unwind", "--to", to := self.rand.randint(low, n.head.height))
            if code == 0:
                n.held, n.head = {b for b in n.held if b.height <= to}, self.blocks[0]
                n.mirror_at_unwind = n.mirror if n.mirror and n.mirror.height > to else n.mirror_at_unwind
            what += f" to {to}"
        elif what == "export":
            code, output = n.db("export", file := f"{self.net.dir}/{counts['db export']}.blocks")
            self.file = file if code == 0 else self.file
        elif what == "import" and self.file:
            code, output = n.db("import", self.file)
        else:
            code, output = n.db("check", *["--repair"] * (what == "repair"))
            self.tell("db", n.name, what, code, output[-300:])
            self.expect(code == 0 or n.misread, "P16 db check", n, output)
        counts["db " + what.split()[0]] += 1
        self.tell("db", n.name, what, code, output[-300:].replace("\n", " | "))
        self.start(n)

    # What must hold.

    def may_fall(self, old, new):
        """Finality has ruled out the old head, or a better one to which the node may have moved unseen."""
        forks = (fork_of(b, old) for b in self.blocks if b.valid and b.beats(old) and not compatible(b, self.final))
        return not compatible(old, self.final) or any(f is not old and descends(new, f) for f in forks)

    def look(self, n):
        s = n.status()
        if (not s or s["state"] == "halted") and self.revive(n):
            return self.look(n)
        self.expect(s, "P48 stopped by itself", n, n.up() or n.news()[-500:])
        head, final = self.net.block(s["head"]), self.net.block(s["finalized"])
        counts["statuses"] += 1
        self.expect(head.valid, "P1 invalid head", n, s)
        self.expect(s["state"] != "halted", "P38 halted without cause", n, s)
        if n.misread and s["state"] != "live":  # it may be mending what it could not read
            return s
        self.expect(descends(self.final, final) and descends(head, final) and final.height >= n.final.height, "P8 P36 finalized", n, n.final, s)
        self.expect(s["certified"]["height"] >= n.certified.height, "P67 confirmed certificate lost", n, n.certified, s)
        self.expect(min(s["saved"].values()) >= head.height, "P9 saved below head", n, s)
        self.expect(not n.head.beats(head) or self.may_fall(n.head, head), "P8 P40 head fell", n, n.head, s)
        self.expect(n.checkpoint or not s["base"]["height"], "P7 base without a checkpoint", n, s)
        n.head, n.final = head, final
        with contextlib.suppress(Refused, *GONE):
            b = self.read(n, self.rand.choice(["latest", self.rand.randint(final.height, head.height)]))
            self.expect(compatible(b, n.certified), "P23 P37 answer from a branch that is ruled out", n, b, n.certified, s)
        return s

    def read(self, n, at):
        proof = self.rand.random() < 0.3
        a = n.call("getState", keys=[hexed(k) for k in KEYS], block=at, proof=proof)
        b = self.net.block(a)
        counts["answers"] += 1
        self.expect(b.valid and at in ("latest", b.height) and a["values"] == [hexed(model.get(b.tree, k)) for k in KEYS], "P21 P34 value", n, at, b)
        self.expect(not proof or all(model.proves(b.tree, k, unhex(p) or b"") for k, p in zip(KEYS, a["proofs"])), "P22 proof", n, b)
        return b

    def follow(self, n):
        """A subscriber's copy must be the signed state after every event, through all restarts of its node."""
        applied, final = [self.blocks[0]], self.blocks[0]
        while not self.over:
            with contextlib.suppress(OSError):
                params = {"topic": "changes", "after": [hexed(b.hash) for b in applied[::-1]], "finalized": {"height": final.height, "hash": hexed(final.hash)}}
                for i, e in enumerate(subscription(n.ip, params)):
                    if "error" in e or self.over:
                        break
                    if i:
                        b, undo = self.net.block(c := e["result"]), c["type"] == "undo"
                        was, now, named = b if undo else b.parent, b.parent if undo else b, self.net.block(c["finalized"])
                        right = {hexed(k): hexed(model.get(now.tree, k)) for k in self.writes[b]}
                        counts["changes: " + c["type"]] += 1
                        if not (b.valid and (was is applied[-1] or i == 1 and was in applied) and {w["key"]: w["value"] for w in c["changes"] or []} == right
                                and descends(now, named) and descends(self.final, named) and descends(named, final)):
                            return violation("P32 P73 event", n.name, "at", applied[-1], "final", final, "came", c["type"], b, "final", named)
                        applied, final = [now.ancestor(h) for h in range(named.height, now.height + 1)], named
                        n.mirror = now
            time.sleep(0.02)

    def insist(self, n, tip):
        """A node may put a block off until it has caught up to it, but no longer."""
        for b in self.lacking(n, tip):
            deadline = time.monotonic() + 30
            while self.hand(n, b):
                self.expect(time.monotonic() < deadline, "P39 P57 the next block of the best chain is refused", n, b)
                time.sleep(0.5)

    def settle(self, wholly=False):
        """The first node is handed what it lacks of the final chain. All must then reach the best chain that one node holds whole, with no more help unless one is damaged."""
        archive = self.nodes[0]
        if self.final.height and not any(n.certified is self.final and not n.misread for n in self.nodes):
            self.give_certificate(archive, self.final)
        self.insist(archive, self.final)
        if wholly and len(self.nodes) == 1:
            self.insist(archive, best_of(b for b in self.blocks if b.valid and descends(b, self.final)))
        whole = [self.final] + [b for b in self.blocks if b.valid and descends(b, self.final) and any(all(x.height <= self.final.height for x in self.lacking(n, b)) for n in self.nodes)]
        goal, final, began, again = best_of(whole), self.final, time.monotonic(), time.monotonic() + 5
        self.tell("settle at", goal)
        for n in self.nodes:
            while not ((s := self.look(n)) and not goal.beats(self.net.block(s["head"])) and descends(self.net.block(s["finalized"]), final) and (not wholly or s["state"] == "live")):
                self.expect(time.monotonic() < began + (20 if len(self.nodes) == 1 and not self.stalled else 90), "P39 P41 P67 not at the best tip", n, goal, "final", self.final)
                for other in self.nodes:  # the only holder of a block may have been ended by its trap since it was looked at
                    if other is not n and not other.up():
                        self.revive(other)
                if any(o.misread for o in self.nodes) and time.monotonic() > again:  # the only copy of a block may be lost
                    again = time.monotonic() + 10
                    for b in self.blocks[1:]:
                        if b not in self.unsent:
                            self.hand(archive, b)
                    if self.final.height:
                        self.give_certificate(archive, self.final)
                time.sleep(0.02)
            heights = range(n.final.height, n.head.height + 1)
            for height in () if s["state"] != "live" else [heights[0], *self.rand.sample(heights, 10), heights[-1]] if len(heights) > 300 else heights:
                try:
                    self.read(n, height)
                except GONE:
                    self.look(n)
                except Refused as e:
                    self.expect(e.code == NOT_LIVE or e.code == -32005 and self.stalled or "opens" in self.faults and "allocate memory" in str(e) or n.misread or self.look(n)["head"] != s["head"], "P26 live node refused", n, height, e)
            log = n.news()
            self.expect(not re.search(r"banned.*address=127\.1\d\d\.", log), "P55 honest ban", n, log[-600:])
            damage = [text for text in log.splitlines() if re.search("damaged|lost data", text) and "finding=history-gap" not in text]
            self.expect(n.misread or not damage, "P16 sound disk called damaged", n, damage)
        counts["standstills"] += 1
        if (took := time.monotonic() - began) > 15:
            say(f"a standstill took {took:.0f} s")

    def await_follower(self, n):
        """Only its first event tells a subscriber where it has resumed. So one that `db unwind` left ahead of the node needs another block."""
        if n.mirror and n.mirror is n.mirror_at_unwind and n.mirror is not n.head and descends(n.mirror, n.head):
            self.insist(n, self.sign(n.head))
        deadline = time.monotonic() + 20
        while (n.mirror or self.blocks[0]) is not (self.look(n) and n.head):
            self.expect(time.monotonic() < deadline, "P33 follower at the tip in the end", n, n.mirror)
            time.sleep(0.02)

    def run(self):
        for n in self.nodes:
            self.start(n)
            self.stalled or background(self.follow, n)
        for _ in range(self.rand.choice([40, 100, 200])):
            self.rand.choices(list(self.moves), list(self.moves.values()))[0]()
            if self.rand.random() < 0.5:
                self.look(self.rand.choice(self.nodes))
        while self.unsent:
            self.send()
        self.settle(wholly=True)
        if not self.stalled and len(self.nodes) > 1:
            self.await_follower(self.nodes[0])
        for n in self.nodes:
            self.stop(n)
            code, output = n.db("check")
            self.expect(code == 0 or n.misread, "P16 db check", n, output)


@scenario
def shuffled(net, args):
    """Blocks and certificates of small trees come in any order, to any of --size nodes, amid kills, other settings and `tessel db` (P8, P16, P34, P39, P41, P67)."""
    net.source.stop()
    start = long_chain(net) if "stall" in args.faults else [net.signer.genesis]
    nodes, deadline = [Node(net, f"n{i}") for i in range(args.size or 1)], time.monotonic() + args.seconds
    for n in nodes:
        n.image = "power" in args.faults and net.disk(n.dir)
        n.dir += "/data" * bool(n.image)
    while time.monotonic() < deadline:
        trial = Trial(net, nodes, seed := args.seed * 1000 + counts["trials"], args.faults, start)
        counts["trials"] += 1
        try:
            trial.run()
        except (Failed, *GONE) as e:
            if not isinstance(e, Failed):
                violation("P48 no reply", repr(e))
            print(*(line[:160] for line in trial.story[-40:]), sep="\n")
            say("the story of trial", seed, "is in", kept := f"{net.dir}/{seed}")
            os.mkdir(kept)
            with open(kept + "/story", "w") as f:
                print(*trial.story, sep="\n", file=f)
            for n in nodes:
                n.stop()
                shutil.copy(n.log, kept)
                os.makedirs(n.dir, exist_ok=True)
                shutil.copytree(n.dir, f"{kept}/{n.name}", ignore=shutil.ignore_patterns("*.sock"))
        trial.over = True
        for n in nodes:
            n.stop()
            n.news()
            open(n.log, "w").close()
            n.log_read = 0
        for file in glob.glob(net.dir + "/*.blocks"):
            os.remove(file)


@scenario
def trunk_rival(net, args):
    """In a very long stall of finality, a heavier branch far below the head comes last block first. A restart between its blocks must not matter (P39, P67, P77)."""
    net.source.stop()
    blocks = long_chain(net)
    for restart in (False, True):
        node = copy_of(net.source, f"n{len(net.nodes)}", bootstrap=None)
        expect(at(node.start(), blocks[-1], 90), "rig: not at the tip", node.brief())
        child = net.signer.seal(parent := net.signer.seal(blocks[300], tick(), coded=False), tick(), weight=100000, coded=False)
        expect(not node.submit("/block", child.bytes), "P57 submission refused")
        if restart:
            time.sleep(2)
            node.stop(signal.SIGTERM)
            at(node.start(), blocks[-1], 90)
        expect(not node.submit("/block", parent.bytes), "P57 submission refused")
        expect(at(node, child, 30), "P39 P77 not on the heaviest chain that it has confirmed", "after a restart" * restart, node.brief())
        node.wipe()


@scenario
def many_rivals(net, args):
    """In such a stall, a node with the least --memory is given 32 rival branches of --size blocks each, and then a crowd. It must stay within its bound. This is B931 (P50, P77)."""
    net.source.stop()
    blocks = long_chain(net)
    node = copy_of(net.source, "n0", bootstrap=None, memory="32MiB")
    expect(at(node.start(), blocks[-1], 90), "rig: not at the tip", node.brief())
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        for fork in range(32):
            branch = [blocks[1000 + fork]]
            for _ in range(args.size or 5120):
                branch.append(net.signer.seal(branch[-1], {} if branch[1:] else tick(), coded=False))
            expect(not any(pool.map(lambda b: node.submit("/block", b.bytes), branch[1:])), "P57 submission refused")
    say("peak", node.peak(), "MiB before the crowd")
    crowd_around(net, node)


@scenario
def trunk_hole(net, args):
    """In such a stall, a heavier branch is whole up to block 3. Blocks of it above a missing block 4 must not keep the node from that (P39, P77)."""
    net.source.stop()
    blocks, rival = long_chain(net), [net.signer.genesis]
    for height in range(1, 71):
        rival.append(net.signer.seal(rival[-1], tick(), weight=1 << 30 if height == 3 else 1, coded=False))
    for heights in [1, 2, 3], [70, 1, 2, 3, *range(5, 25)]:
        node = copy_of(net.source, f"n{len(net.nodes)}", bootstrap=None)
        expect(at(node.start(), blocks[-1], 90), "rig: not at the tip", node.brief())
        for height in heights:
            expect(not (reply := node.submit("/block", rival[height].bytes)), "P57 submission refused", height, reply)
            time.sleep(height == 70)
        expect(at(node, rival[3], 60, live=False), "P39 P77 not on the heaviest chain that it has whole", heights, node.brief())
        node.wipe()
