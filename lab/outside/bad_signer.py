#!/usr/bin/env python3
"""The signer signs what a sequencer never would, one step at a time. After each, every node must settle on what fork choice says. See README.md."""
import contextlib, json, random, sys, time

import clients, model, packages, storm
from liars import address
from model import best_of, fork_of
from peer import ANNOUNCE, CHUNK, Peer
from rig import NOT_LIVE, built, certificate_call, hexed, request
from timely import LAPSE

HIDDEN, CARRIER, BUSY = b"never", clients.HOT[0], clients.KEYS[:4000]  # only a lie writes the first, and lies are told in the value of the second
HIDDEN_WRITE, OTHER_WRITE = (model.encode_diff([(HIDDEN, value)]) for value in (b"x", b"y"))
FLAWS = ["root", "count", "twice", "weight", "key"]

# What a node that believed a lie of the segments would write besides. A superseded write is lawful; a root that counts it is not.
BELIEVED = {"hidden write": {HIDDEN: b"x"}, "extra write": {HIDDEN: b"x"}, "other diff": {CARRIER: OTHER_WRITE}, "superseded write": {CARRIER: OTHER_WRITE}}


class Accomplices:
    """A peer for each node, over QUIC or TCP. It sends the headers and chunks that it is told to, and answers no request."""

    def __init__(self, chain):
        self.chain, self.tcp, self.quic = chain, {}, packages.User(chain.storm, built(chain.storm.args, "user"), "accomplice")

    def __enter__(self):
        for node in self.chain.storm.nodes:
            own = address(random.randrange(20000))
            if self.chain.rand.random() < 0.25:
                self.tcp[node] = Peer(self.chain, node, own)
                node.expect(self.tcp[node].admitted(10), "P66 a peer was not admitted", "over TCP")
            else:
                reply = self.quic.ask("visit", nodes=[f"{node.ip}:{storm.PEER_PORT}"], listen=own + ":0")
                node.expect("error" not in reply, "P66 a peer was not admitted", reply)

    def __exit__(self, *_):
        self.quic.ask("leave")
        while self.tcp:
            self.tcp.popitem()[1].close()

    def send(self, nodes, kind, data):
        for peer in filter(None, map(self.tcp.get, nodes)):
            with contextlib.suppress(OSError):
                peer.send(kind, {1: data})
        self.quic.ask("chunk" if kind == CHUNK else "announce", nodes=[f"{n.ip}:{storm.PEER_PORT}" for n in nodes if n not in self.tcp], data=hexed(data))


class Chain(storm.Chain):
    """Its tip moves only when the nodes are made to settle. Its key rotates at block 6."""

    def __init__(self, story):
        super().__init__(story)
        self.nodes, self.signer.rotation = story.nodes, (6, model.Key(b"\3" * 32))
        self.signer.genesis_file["sequencers"].append({"fromHeight": 6, "publicKey": hexed(self.signer.rotation[1].public)})

    def writes(self, count=0, size=0):
        r = self.rand
        return {k: r.choice([None, r.randbytes(8) + b"v" * size]) for k in r.choices(BUSY, k=count) + r.sample(clients.HOT[1:], r.randint(1, 4))}

    def grow(self, b, weight, flaws=(None,), count=0, size=0):
        """Signs a block for each flaw. Only those with a size have segments, and the others may claim some."""
        r, branch = self.rand, []
        for flaw in flaws:
            delivery = r.choice([(0, 0), (r.getrandbits(64), r.getrandbits(16)), (r.getrandbits(64), r.randint(1, 4))])
            branch.append(b := self.seal(b, self.writes(count, size), weight * (flaw != "weight"), flaw=flaw, coded=bool(size), padding=8, delivery=delivery))
        return branch

    def lying_block(self, lie, flaw, count):
        """A large child of the tip, whose segments tell a lie. The flaw "believed" gives it the root of that lie. Also returns each segment's chunks."""
        r = self.rand
        writes = {CARRIER: HIDDEN_WRITE} | self.writes(count, r.choice([200, 400]))
        told = (writes | BELIEVED[lie] if lie == "other diff" else BELIEVED[lie] | writes if lie == "extra write" else writes).items()
        size = min(len(diff := model.encode_diff(told)) // r.randint(2, 9), 256 << 10)
        runs = [diff[i:i + size + 1] for i in range(0, len(diff), size + 1)] if lie == "wild cuts" else model.runs_of(told, size)
        if lie == "superseded write":
            runs.insert(0, model.encode_diff(BELIEVED[lie].items()))
        elif lie == "hidden write":  # a segment begins with what looks like a write, inside a value
            runs[:1] = runs[0][:6 + len(CARRIER)], runs[0][6 + len(CARRIER):]
        bad = r.randrange(len(runs)) if lie == "bad parity" else None
        root = flaw == "believed" and model.root_of(model.updated(self.tip.tree, writes | BELIEVED[lie]))
        b = self.seal(self.tip, writes, 2, flaw="root" if root else flaw, root=root, runs=runs, bad_parity=bad, padding=8)
        return b, (model.chunks_of(segment, i == bad) for i, segment in enumerate(b.segments))

    def hand(self, branch):
        for b in branch:
            began, reply = time.time(), self.hand_over("/", json.dumps(request("submitBlock", {"block": hexed(b.bytes)})))
            self.storm.record("submitted", reply=reply * ('"result"' not in reply), hash=hexed(b.hash), t0=began)
            self.storm.source.expect('"result"' in reply or "-32000" in reply, "P30 code of a refused block", reply)

    def make_final(self, b):
        """Hands over a certificate, after a forgery of it."""
        forged = self.signer.certificate(b)[:-32] + bytes(32)
        self.storm.source.expect("-32000" in (reply := self.hand_over("/", certificate_call(forged))), "P57 a forged certificate was accepted", reply)
        self.finalize(b)

    def some_fork(self):
        return self.below_tip(self.rand.randint(0, 8))

    def restart(self, node):
        node.power_cut() if node.image else node.stop("KILL")
        node.start()
        node.opened()

    def settle(self):
        self.tip = best_of([self.final, *filter(self.allowed, self.signed)])
        self.storm.all(lambda node: node.reach(still=True))

    def read(self, node, block):
        node.insist("getState", keys=[hexed(k) for k in [HIDDEN, CARRIER] + node.rand.sample(BUSY, 8 if block != "latest" else 16)], block=block, proof=True)

    def sweep(self):
        """Settles, and then reads each node at every height from the final block to the tip."""
        self.settle()
        self.storm.all(lambda node: [self.read(node, height) for height in range(self.final.height, self.tip.height + 1)])

    # Steps with whole blocks.

    def sound(self):
        return [None] * self.rand.randint(1, 6)

    def extend(self):
        self.hand(self.grow(self.tip, self.rand.randint(1, 3), self.sound()))

    def heavier(self):
        self.hand(self.grow(self.rand.choice([self.some_fork(), self.final]), self.tip.weight - self.final.weight + 1, self.sound()))

    def tie(self):
        self.hand(self.grow(fork := self.some_fork(), max(1, self.tip.weight - fork.weight)))

    def flip_back(self):
        """The whole branch is handed over, as a node need not keep one that never won."""
        old = self.rand.choice([self.final, *filter(self.allowed, self.signed)])
        self.hand([old.ancestor(h) for h in range(fork_of(old, self.tip).height + 1, old.height + 1)] + self.grow(old, self.tip.weight - old.weight + 1))

    def invalid(self):
        flaws = self.sound()
        flaws[self.rand.randrange(min(len(flaws), 2))] = self.rand.choice(FLAWS)
        self.hand(self.grow(fork := self.some_fork(), self.tip.weight - fork.weight + 1, flaws))

    def finality(self):
        self.make_final(self.some_fork())

    def below_finality(self):
        if self.final.parent:
            self.hand(self.grow(self.final.parent, self.tip.weight + 1, self.sound()))

    def lighter_but_final(self):
        self.make_final((branch := self.grow(self.some_fork(), 1))[0])
        self.hand(branch)

    def final_but_withheld(self):
        """The node that is told cannot know how deep the fork lies, and so must refuse until it has the branch."""
        if (fork := self.some_fork()).height <= self.tip.height - 2:
            self.make_final((branch := self.grow(fork, 1, [None, None]))[-1])
            time.sleep(LAPSE)
            self.storm.source.expect((s := self.storm.source.status())["state"] != "live", "P23 P37 live at a head that finality rules out", s)
            self.hand(branch)

    def crash(self):
        self.restart(self.rand.choice(self.nodes))

    def odd_clock(self):
        self.signer.clock = self.rand.choice([lambda: 0.001, lambda: time.time() + 1e6])
        odd = self.grow(self.tip, 1)
        self.signer.clock = time.time
        self.hand(odd + self.grow(odd[0], 1))

    def long_rival(self):
        """Large blocks, and then a longer branch a little at a time. It may turn invalid just before or after it wins, and a node may be killed meanwhile."""
        r, fork = self.rand, self.tip
        count, depth = r.choice([100, 1500]), r.randint(4, 27)
        self.hand(self.grow(fork, 1, [None] * depth, count))
        self.settle()
        flaws = [None] * (depth + r.randint(1, 6))
        flaws[-r.randint(1, min(len(flaws), 9))] = r.choice([None, None, "root", "root", "twice"])
        gap, kill_at = r.choice([0, 0.005, 0.06]), r.randrange(3 * len(flaws))
        for i, b in enumerate(self.grow(fork, 1, flaws, count)):
            self.hand([b])
            if i == kill_at:
                self.restart(r.choice(self.nodes[1:]))
            time.sleep(gap)

    def damage(self):
        (node := self.rand.choice(self.nodes[1:])).stop()
        if self.rand.random() < 0.25:
            node.copy()
        node.lose_folder() if self.rand.random() < 0.15 else node.damage()
        if node.image:
            storm.shell(f"sync -f {node.disk}")
        node.start()
        self.storm.rest()
        self.settle()
        self.storm.prove()

    def interrupt(self, how):
        """What happens while a child of the tip, heavier by 2, is incomplete."""
        r, fork = self.rand, self.some_fork()
        if how == "nothing":
            self.hand(self.grow(self.tip, 1, [None] * 3))
        elif how == "a sibling":
            self.hand(self.grow(self.tip, r.randint(1, 3)))
        elif how == "a reorg":
            self.hand(self.grow(fork, self.tip.weight - fork.weight + r.randint(1, 3)))
        elif how == "finality":
            self.make_final(r.choice([fork, self.tip]))
        elif how == "a crash":
            self.crash()

    # A node begins on a block before it is whole, and applies a backlog as one. These steps strike amid both.

    def in_parts(self):
        """Peers trickle most of a large block's chunks, and something else happens before the rest."""
        r = self.rand
        lie = r.choice([None, None, "wild cuts", "hidden write", "hidden write", "other diff", "extra write", "bad parity", "superseded write"])
        flaw = "believed" if lie in BELIEVED and r.random() < 0.5 else r.choice([None] * 4 + ["root", "twice", "count"])
        then = r.choice(["the rest"] * 3 + ["by hand", "nothing", "a sibling", "a reorg", "finality", "a crash"])
        self.storm.record("move", move=f"chunks with {lie}", flaw=flaw, then=then)
        b, segments = self.lying_block(lie, flaw or ("withheld" if then == "nothing" else None), r.choice([600, 3000]))
        stripes = r.choice([32, 64])  # only data, or parity too
        chunks = [chunk for segment in segments for chunk in r.sample(segment[:stripes], 32)]
        if r.random() < 0.25:
            r.shuffle(chunks)
        told, first, gap = self.nodes[r.randrange(len(self.nodes)):], len(chunks) - 1 - r.randint(0, len(chunks) // 3), r.choice([0, 0.001])

        def trickle(chunks):
            for chunk in chunks:
                self.peers.send(told, CHUNK, chunk)
                time.sleep(gap)
        with self.peers:
            time.sleep(0.3)  # a node does not begin early on a block that crowds the last
            if r.random() < 0.5:  # the header of a streamed block comes last
                self.peers.send(told, ANNOUNCE, b.bytes[:310])
            trickle(chunks[:first])
            time.sleep(r.choice([0, 0.03, 0.3]) * r.random())
            self.interrupt(then)
            if then not in ("nothing", "by hand"):
                trickle(chunks[first:])
                self.peers.send(told, ANNOUNCE, b.bytes[:310])
            enough = then == "the rest" and flaw not in ("twice", "count") and lie not in ("other diff", "extra write", "bad parity")  # the chunks alone must do
            if then != "nothing" and not enough:
                time.sleep(0.05 * r.random())
                self.hand([b])
            self.sweep()

    def backlog(self):
        """A run of blocks comes with its first one last, so that all can be applied at once. One may be invalid. A reorg or finality then lands inside the run."""
        r, fork = self.rand, self.tip
        flaws = [None] * r.randint(5, 64)
        flaws[r.randrange(len(flaws))] = r.choice([None] * 3 + ["root", "root", "twice"])
        branch = self.grow(fork, 1, flaws, r.choice([5, 300, 1500]), r.choice([0, 100]))
        with self.peers:
            self.peers.send(self.nodes, ANNOUNCE, branch[0].bytes[:310])
            time.sleep(0.05)
            self.hand(branch[1:])
            time.sleep(r.choice([0, 1]))  # for the other nodes to get them
            self.hand(branch[:1])
            if r.random() < 0.5:
                time.sleep(r.choice([0.03, 0.3]) * r.random())
                self.restart(r.choice(self.nodes[1:]))
            self.sweep()
            inside = self.tip.ancestor(r.randint(fork.height, self.tip.height))
            if r.random() < 0.5:
                self.make_final(inside.ancestor(r.randint(fork.height, inside.height)))
            self.hand(self.grow(inside, branch[-1].weight - inside.weight + 1, [None] * r.randint(1, 8)))
            self.sweep()

    def streamed(self):
        """Segments come before their header, and something happens while the block is open. Until the header, nodes must answer as if there were none."""
        r, source = self.rand, self.storm.source
        mishap = r.choice([None, None, "lost", "late", "replayed", "signed twice", "amid a rival's"])
        then = r.choice(["the header"] * 3 + ["nothing", "a sibling", "a reorg", "finality", "a crash"])
        lie, count = r.choice([None, "superseded write", "superseded write", "other diff", "extra write"]), r.choice([600, 2000])
        flaw = "believed" if lie and r.random() < 1 / 3 else r.choice([None] * 3 + ["root"])
        self.storm.record("move", move=f"a segment {mishap}", lie=lie, flaw=flaw, then=then)
        rival = self.signer.segments(self.tip, model.runs_of(self.writes(count, 200).items(), 30000)) if mishap == "amid a rival's" else []
        b, _ = self.lying_block(lie, flaw or ("withheld" if then == "nothing" else None), count)
        early, afterwards = [(source, segment) for segment in b.segments], []
        i = r.randrange(len(early))
        if mishap in ("lost", "late"):
            afterwards = [early.pop(i)] * (mishap == "late")
        elif mishap == "replayed":
            early, afterwards = early + [early[i]], early
        elif mishap == "signed twice":  # through another node, so that the nodes may disagree on which came first
            made = int.from_bytes(b.segments[i][50:58], "big")
            early.insert(i + r.randint(0, 1), (self.nodes[-1], self.signer.segment(self.tip, self.signer.attempts, i, made, HIDDEN_WRITE)))
        for k, segment in enumerate(rival):
            early.insert(2 * k + i % 2, (source, segment))

        def stream(segments):
            for node, segment in segments:
                reply = node.submit("/", json.dumps(request("submitSegment", {"segment": hexed(segment)})))
                node.expect('"result"' in reply, "P5 a signed segment was refused", reply)
                time.sleep(r.choice([0, 0.02]))
        stream(early[:(sent := r.randint(1, max(1, len(early))))])
        time.sleep(0.1)  # for them to be applied
        self.storm.all(lambda node: self.read(node, "latest"))
        self.interrupt(then)
        if then != "nothing":
            stream(early[sent:])
            self.hand([b])
        stream(afterwards)
        self.sweep()

    def step(self):
        r, args = self.rand, self.storm.args
        if args.damage and r.random() < 1 / 3:
            step = self.damage
        elif args.stream and r.random() < 0.75:
            step = self.streamed
        elif args.amid and r.random() < 0.75:
            step = r.choice([self.in_parts] * 3 + [self.backlog])
        else:
            step = r.choice([self.extend, self.invalid, self.long_rival] * 2 + [self.heavier, self.tie, self.flip_back, self.finality, self.below_finality,
                                                                                self.lighter_but_final, self.final_but_withheld, self.crash, self.odd_clock])
        self.storm.record("move", move=step.__name__)
        step()
        self.settle()

    def contradict(self):
        """Finality that cannot be obeyed. The node that is told must halt, refuse and say why, after a restart too."""
        node, (b,) = self.storm.source, self.grow(self.tip, 1, [self.rand.choice([None, "root"])])
        self.hand([b])
        for certified in [b] + (self.grow(self.tip, 1) if b.valid else []):
            node.submit("/", certificate_call(self.signer.certificate(certified)))  # it may say no, but must halt
        for _ in range(2):
            deadline = time.time() + self.storm.TIP_LIMIT
            while not (halted := is_halted(node)) and time.time() < deadline:
                time.sleep(0.02)
            node.expect(halted, "P38 not halted, or answers", "after a certificate for a", "rival" if b.valid else "wrong root")
            node.power_cut() if node.image else node.stop("KILL")
            node.start()


def is_halted(node):
    with contextlib.suppress(*storm.GONE):
        s, reply = node.caller.status(), json.loads(node.caller.send("POST", "/", request("getState", {"keys": ["0x01"]}))[1])
        return s.get("state") == "halted" and s["reason"] and reply.get("error", {}).get("code") == NOT_LIVE and node.caller.send("GET", "/readyz")[0] == 503


class Story(storm.Storm):
    TIP_LIMIT, FLAGS = 20, {"allow_stale_start": True, "memory": "256MiB", "no_udp": False}  # nothing is signed while the nodes settle
    ROLES = [(43200, False, False)] * 9

    def new_chain(self):
        return super().new_chain(Chain)

    def run(self):
        self.record("begin", seed=self.args.seed, extends_refused=True)
        storm.nft(storm.FIREWALL)
        self.start_clients()
        self.processes = []  # the accomplices' program ends with this one
        self.chain.peers = self.args.amid and Accomplices(self.chain)
        self.all(lambda node: (node.start(), node.opened()))
        for _ in range(self.args.steps):
            if not any(node.stuck for node in self.nodes):
                self.chain.step()
        self.finish()
        self.source.start()
        self.source.opened()
        self.chain.contradict()


if __name__ == "__main__":
    parser = storm.common_arguments(__doc__)
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--amid", action="store_true", help="also trickle and falsify chunks, and strike amid blocks and backlogs")
    parser.add_argument("--stream", action="store_true", help="also stream blocks, and misbehave in doing so")
    parser.add_argument("--damage", action="store_true", help="also damage the files of stopped nodes")
    parser.set_defaults(nodes=3)
    sys.exit(storm.run_and_judge(Story, parser.parse_args()))
