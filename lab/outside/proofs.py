"""Scenarios about proofs that peers tamper with, that a retired key signs, or that an old signer does not give."""
import contextlib, itertools, json, os, random, signal, time

import model
from liars import Liar, address, bans
from peer import *
from rig import Node, background, built, counts, hexed, say
from scenarios import answer, at, balance, expect, history, only, prove, scenario, tick
from signing import Tap


def challenge_of(root):
    """The challenge that covers a root, and names no final block."""
    return model.H(b"tessel/challenge\1" + root + bytes(40))[:22]


def pair(a, b):
    return model.H(b"tessel/nonces\1" + min(a, b) + max(a, b))


@scenario
def retired_proof(net, args):
    """A thief answers a new node's nonce with a retired key, before the node has seen the finality that retires it. The node then syncs to the tip of a stopped chain, and must not go live on that proof (P24)."""
    net.source.stop()
    net.signer.rotation = 20, (key := model.Key(b"\3" * 32))
    net.signer.genesis_file["sequencers"].append({"fromHeight": 20, "publicKey": hexed(key.public)})
    with open(net.genesis, "w") as f:
        json.dump(net.signer.genesis_file, f)
    net.source.start().until(20, bool)
    history(net, balance, 40)
    net.finalize(30)
    node = Node(net, "n0", bootstrap=None).start()
    node.until(20, bool)

    def forge(peer, kind, fields):
        if kind == NONCES:
            forged = net.signer.seal(net.signer.genesis, tick(), flaw="withheld", challenge=challenge_of(digest := first(fields, 1)))
            peer.send(NONCE_PATH, {1: digest, 2: forged.bytes[:310]})
            counts["forged paths"] += 1
    Peer(net, node, address(0), forge)
    expect(node.until(20, lambda s: "reaching block 1" in s["reason"]), "rig: the forged proof was not taken", node.brief())
    node.tool("peers", "add", net.bootstrap)
    expect(at(node, net.tip, live=False) and node.until(20, lambda s: s["finalized"]["height"] == 30), "P41 not at the tip", node.brief())
    expect(not node.until(2, lambda s: s["state"] == "live"), "P24 live on the proof of a retired key", node.brief(), answer(node))
    prove(node)


class Middleman:
    """Passes a node's digests to the source, and tampers with the paths that come back."""

    def __init__(self, net, node, index, way):
        self.net, self.node, self.index, self.way, self.asked, self.down = net, node, index, way, {}, None
        self.up = Peer(net, net.source, address(index), self.from_source)
        background(self.run)

    def run(self):
        while self.node in self.net.nodes:
            with contextlib.suppress(OSError):
                self.down = Peer(self.net, self.node, address(self.index), self.from_node)
                while self.way == "floods" and self.down.admitted() and not self.down.closed.wait(0.01):
                    self.down.stream(CONTROL, b"".join(framed(bytes([NONCES]) + encode({1: os.urandom(32), 2: random.choice([1, 17, 31])})) for _ in range(5)))
                    counts["digests"] += 5
                self.down.closed.wait()
                counts[f"goodbye {self.way} {self.down.goodbye}"] += 1
            time.sleep(0.05)

    def from_node(self, peer, kind, fields):
        if kind == NONCES and self.way == "echoes":
            peer.send(NONCES, {1: first(fields, 1), 2: 31})
        elif kind == NONCES and self.way != "floods":
            root = digest = first(fields, 1)
            for sibling in (padding := [os.urandom(32) for _ in range(random.choice([58, 60, 62, 250]) * (self.way == "lengthens"))]):
                root = pair(root, sibling)
            self.asked[root] = peer, digest, padding
            self.up.send(NONCES, {1: root, 2: 31})

    def from_source(self, _, kind, fields):
        if kind == NONCE_PATH and (asked := self.asked.get(first(fields, 1))):
            peer, digest, padding = asked
            time.sleep(4 * (self.way == "holds"))
            with contextlib.suppress(OSError):
                for _ in range(1 + 20 * (self.way == "replays")):
                    self.down.send(NONCE_PATH, fields | {1: digest, 4: (padding + fields.get(4, []))[:256]})
                counts["paths of one that " + self.way] += 1


@scenario
def tampered_paths(net, args):
    """Three nodes in a line, with 100 ms blocks and one link of TCP. Peers of the inner two hold, replay and lengthen true paths, and echo or flood digests. The last restarts, and must get its proof. No honest peer is banned (P55, P88). --size 0 has no liars."""
    net.run(balance, 0.1)
    nodes = [net.source]
    for i in range(3):
        nodes.append(Node(net, f"n{i}", bootstrap=(where := only(nodes[-1])["pin"]), pin=where, allow_net=nodes[-1].ip + "/32", no_udp=i == 1).start())
    (last := nodes[-1]).expect_tip("first")
    ways = ["holds", "replays", "lengthens", "echoes", "floods"] * (args.size != 0)
    for i, (node, way) in enumerate(itertools.product(nodes[1:3], ways)):
        Middleman(net, node, i, way)
    deadline, waits = time.time() + args.seconds, []
    while time.time() < deadline:
        last.stop()
        goal = net.tip
        last.start(max_head_age=random.choice([None, "1s"])).until(30, lambda s: s["head"]["height"] > goal.height)
        began = time.time()
        expect(last.until(30, lambda s: s["state"] == "live" and not s.get("unproved")), "P88 liars kept a node from its proof", last.brief())
        waits.append(round(time.time() - began, 2))
    say("seconds from the tip to a proof:", sorted(waits))
    honest = {n.status()["addresses"][0].split("/")[-1] for n in nodes}
    for node in nodes:
        expect(not honest & set(banned := bans(node)), "P55 an honest peer was banned", node.name, banned)


class OldChain(Liar):
    """Supplies the chain up to one block, and no later certificate. It has nonces covered at the source, and may alter the path, or send an earlier one."""
    UNSIGNED = ["drops the final block", "swaps the header", "replays"]

    def __init__(self, net, node, index, way, last):
        self.last, self.asked, self.earlier = last, {}, None
        self.up = Peer(net, net.source, address(index), self.from_source)
        super().__init__(net, node, index, way)

    def boast(self, peer):
        self.tip = self.last
        super().boast(peer)

    def truth(self, kind, fields):
        beyond = kind == GET_PAYLOADS and self.last and any(first(model.fields_of(want), 1) > self.last.height for want in fields[2])
        return not beyond and super().truth(kind, fields)

    def handle(self, peer, kind, fields):
        if kind == NONCES:
            digest = first(fields, 1)
            expect(self.asked.setdefault(digest, (peer, self.node.life))[1] == self.node.life, "P24 a nonce of an earlier run")
            self.up.send(NONCES, {1: digest, 2: 31})
        super().handle(peer, kind, fields)

    def from_source(self, _, kind, path):
        if kind == NONCE_PATH and (asked := self.asked.get(first(path, 1))):
            self.earlier, earlier = path, self.earlier
            change = {"drops the final block": {3: []}, "swaps the header": {2: self.net.final.parent.bytes[:310]}, "replays": (earlier or {4: [bytes(32)]}) | {1: path[1]}}.get(self.way, {})
            with contextlib.suppress(OSError):
                asked[0].send(NONCE_PATH, path | change)
                counts["paths of one that " + self.way] += 1


@scenario
def old_chain(net, args):
    """All peers of two nodes have their nonces covered, and some alter or replay the paths. One node is shown only an old chain, and the other every block
    but no certificate. Both must refuse for longer than any refusal lapses, also after a restart, until one honest peer comes (P24, P53, P88)."""
    net.keep, net.lag = True, 10
    history(net, balance, 100)
    old, ways = net.tip.ancestor(60), ["is truthful"] + OldChain.UNSIGNED
    net.run(balance, 0.3)
    nodes = [Node(net, name, bootstrap=None, allow_net="127.99.0.0/16") for name in ("behind", "uncertified")]
    for i, (node, way) in enumerate(itertools.product(nodes, ways)):
        OldChain(net, node, i, way, old if node.name == "behind" else None)
    for seconds in 12, 2:
        for node, reason in zip(nodes, ["or a better one, to prove", "to be final here"]):
            expect(node.start().until(40, lambda s: reason in s.get("reason", reason)), "P80 does not say what its proof lacks", node.name, node.brief())
        time.sleep(seconds)
        for node in nodes:
            expect(not answer(node), "P24 P53 answers below its proof", node.name, node.brief())
            node.stop()
    for node in nodes:
        expect(node.start(bootstrap=net.bootstrap, allow_net=net.source.ip + "/32").caught_up(30), "P88 liars kept a node from its proof", node.name, node.brief())


@scenario
def old_signer(net, args):
    """The last release's sequencer and node feed new nodes, which must follow, refuse, and say what is missing. They must go live by themselves once those two are upgraded. Needs sequencer-old and tessel-old (P24, P80)."""
    source = net.source
    source.wipe()
    source.program, source.flags["bootstrap"] = built(net, "tessel-old"), None
    net.bootstrap = source.start().until(30, lambda s: s["addresses"])["addresses"][0]
    strict, lenient = Node(net, "strict").start(), Node(net, "lenient", allow_stale_start=True).start()
    tap = Tap(net, source)
    new, tap.program = tap.program, built(net, "sequencer-old")
    for _ in range(2):
        signer, height = tap.sequencer(net.dir + "/journal"), len(tap.signed) + 3
        s = strict.until(60, lambda s: s["head"]["height"] >= height)
        expect(s and s["state"] == "syncing" and "must be upgraded" in s["reason"], "P24 P80 does not say that the signer is old", strict.brief())
        expect("upgraded" in (said := strict.tool("doctor").stdout), "P51 P80 the doctor does not say so", said)
        expect(lenient.call("getState", keys=["0x01"])["stale"] and lenient.get("/readyz") == 503, "P24 fresh without a proof", lenient.brief())
        if tap.program != new:
            signer.terminate()
            signer.wait()
            tap.program = new
    source.stop(signal.SIGTERM)
    source.program, began = net.program, time.time()
    source.start()
    for node in strict, lenient, source:
        expect(node.until(60, lambda s: s["state"] == "live" and not s["stale"]), "P88 not live after the upgrade", node.name, node.brief())
    counts["seconds until all are live"] = round(time.time() - began)
