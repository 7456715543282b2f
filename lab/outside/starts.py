"""Scenarios about where a node starts from: a skip, and a base whose payload is withheld."""
import contextlib, itertools, os, random, time

import model
from liars import Liar, keep_only
from peer import FINALITY, GET_PAYLOADS, SNAPSHOT
from rig import Node, Refused, counts, hexed, say
from scenarios import answer, at, balance, each_victim, expect, history, mixed, only, scenario


@scenario
def slice_after_skip(net, args):
    """A pruned node that skips ahead must go on serving the slice of history that it holds (P17, P43). --size 1 leaves it a peer with all headers."""
    history(net, balance, 200)
    node = Node(net, "n0", history=10, allow_stale_start=True)
    os.mkdir(node.dir)
    with open(node.dir + "/node.key", "w") as f:  # its slice begins with blocks 0 to 2047
        print(hexed(next(seed for i in itertools.count() if model.H(model.Key(seed := model.H(b"%d" % i)).public)[7] == 0)), file=f)
    node.start().expect_tip("first")
    node.judge_block(50)
    node.stop()
    history(net, balance, 300)
    checkpoint = net.final
    history(net, balance, 100)
    peer = Node(net, "peer", checkpoint=checkpoint.ancestor(1) if args.size else checkpoint, allow_stale_start=True).start()
    where = peer.expect_tip("peer")["addresses"][0]
    keep_only(net, node, peer)
    node.start(checkpoint=checkpoint, bootstrap=where).expect_tip("after the skip", 90)
    time.sleep(2)
    for method in "getBlock", "getHeader":
        try:
            node.call(method, block=50)
        except Refused as e:
            expect(False, "P17 P43 its slice is gone", method, e, node.brief())
    say(node.brief())


@scenario
def wrong_then_skip(net, args):
    """A node applies a losing branch under a wrong checkpoint, and skips from there to the final chain. It must not serve that branch by height. This was B960."""
    lag, net.lag = net.lag, 0
    history(net, balance, 50)
    node = Node(net, "n0", allow_stale_start=True)
    node.start().expect_tip("first")
    node.stop()
    expect(node.start(checkpoint=net.tip).until(10, lambda s: s["finalized"]["height"] == 50), "rig: the checkpoint is not final", node.brief())
    node.stop()
    net.reorg(40, balance)
    net.lag = lag
    history(net, balance, 300)
    checkpoint = net.final
    history(net, balance, 100)
    peer = Node(net, "peer", checkpoint=checkpoint, allow_stale_start=True).start()
    where = peer.expect_tip("peer")["addresses"][0]
    keep_only(net, node, peer)
    node.start(checkpoint=checkpoint, bootstrap=where).expect_tip("after the skip", 90)
    with contextlib.suppress(Refused):
        expect(net.block(node.call("getBlock", block=30)["header"]) is net.tip.ancestor(30), "P29 a block of another chain", node.brief())


class StateWithoutPayload(Liar):
    """Shows a final block, and the source's state as that block's. It supplies no payload while it withholds."""
    withholds = True

    def __init__(self, net, node, index, block):
        self.block = block
        super().__init__(net, node, index, "payloads withheld")

    def boast(self, peer):
        self.tip = self.block
        super().boast(peer)
        peer.send(FINALITY, {1: self.net.signer.certificate(self.block)})

    def truth(self, kind, fields):
        reply = not (kind == GET_PAYLOADS and self.withholds) and super().truth(kind, fields)
        return reply and (reply[0], reply[1] | ({2: {1: self.block.height, 2: self.block.hash}} if reply[0] == SNAPSHOT else {}))


@scenario
def withheld_base(net, args):
    """A peer supplies a final block's state, but not its payload, which may be invalid. That state is not the base until the payload has passed, or the checkpoint names it (P1, P7, P38)."""
    net.keep, net.lag = True, 0
    history(net, balance, 300)
    invalid = net.signer.seal(net.tip, writes := balance(), flaw="count")
    net.finalize((valid := net.add(writes, coded=False)).height)
    net.source.until(10, lambda s: s["finalized"]["height"] == valid.height)
    nodes = supplied, named, fooled = [Node(net, name, bootstrap=None, allow_stale_start=True, checkpoint=valid.ancestor(20)).start() for name in ("supplied", "named", "fooled")]
    peers = [StateWithoutPayload(net, node, i, invalid if node is fooled else valid) for i, node in enumerate(nodes)]
    for node, peer in zip(nodes, peers):
        s = node.until(40, lambda s: s["head"]["height"] or f"--checkpoint {peer.block}" in s.get("reason", ""))
        expect(s, "P7 a waiting node names no checkpoint", node.name, node.brief())
    fooled.until(35, lambda s: s["head"]["height"])  # longer than any wait for a next block
    for node in nodes:
        for _ in range(2):
            expect(not node.until(1, lambda s: s["head"]["height"] or s["base"]["height"] or s["state"] == "live"), "P1 P7 a base whose payload has not passed", node.name, node.brief())
            node.stop()
            node.start().until(20, bool)
    named.stop()
    named.start(checkpoint=valid)
    peers[0].withholds = peers[2].withholds = False
    for node in supplied, named:
        expect((s := at(node, valid, 60)) and s["base"]["height"] == valid.height and answer(node), "P7 P41 the wait for a base did not end", node.name, node.brief())
    s = fooled.until(60, lambda s: s["state"] == "halted" or s["head"]["height"])
    expect(s and not s["head"]["height"], "P1 P38 not halted by an invalid final block", fooled.brief())


@scenario
def pruned_starts(net, args):
    """Nodes start from a checkpoint, with kills, on a chain of 60 ms blocks whose finality is close behind. Their only peer keeps one block (P7, P41)."""
    make, net.lag = mixed(30, 40000, 0.003), 2
    history(net, make, 300)
    net.run(make, 0.06)
    peer = Node(net, "peer", history=1).start()
    peer.expect_tip("peer")

    def work(node):
        node.wipe()
        node.flags, node.may_skip, began = only(peer) | {"allow_net": peer.ip + "/32", "checkpoint": net.final_at[random.randint(1, net.final.height)], "history": 1}, True, time.time()
        for _ in range(random.randrange(3)):
            node.start()
            time.sleep(random.random())
            node.stop()
        node.start().expect_tip("from a checkpoint", 50)
        counts["recoveries"] += 1
        counts["longest, s"] = max(counts["longest, s"], int(time.time() - began))
    each_victim(net, args, 2, work)


class PassesOver(StateWithoutPayload):
    """Withholds only its block's payload. Its tip, which it shows to be final, may be a later block."""
    final = None

    def boast(self, peer):
        self.tip = self.final or self.block
        Liar.boast(self, peer)
        peer.send(FINALITY, {1: self.net.signer.certificate(self.tip)})

    def truth(self, kind, fields):
        if kind != GET_PAYLOADS:
            return super().truth(kind, fields)
        counts["asked for the withheld block by " + self.node.name] += any(self.block.hash in want for want in fields[2])
        wants = list(itertools.takewhile(lambda want: not (self.withholds and self.block.hash in want), fields[2]))
        return wants and Liar.truth(self, kind, fields | {2: wants})


@scenario
def passed_over(net, args):
    """A state's block is invalid and withheld, so the next becomes the base. Finality moves on, and nodes restart. The block must halt those whose history reaches it, when it comes (P7, P38)."""
    net.keep, net.lag = True, 0
    history(net, balance, 300)
    tip = invalid = net.signer.seal(net.tip, writes := balance(), flaw="count")
    net.finalize(net.add(writes, coded=False).height)
    net.source.until(10, lambda s: s["finalized"]["height"] == invalid.height)
    nodes = [Node(net, f"{kept}-{fate}", bootstrap=None, allow_stale_start=True, history=kept, checkpoint=invalid.ancestor(20)).start() for kept in (1000, "all") for fate in ("runs", "restarts")]
    peers = [PassesOver(net, node, i, invalid) for i, node in enumerate(nodes)]
    for node in nodes:
        expect(node.until(30, lambda s: f"--checkpoint {invalid}" in s.get("reason", "")), "P7 a waiting node names no checkpoint", node.name, node.brief())
    for blocks in 1, 20:
        for _ in range(blocks):
            tip = net.signer.seal(tip, balance(), coded=False)
        for peer in peers:
            peer.final = tip
        for node in nodes:
            expect((s := at(node, tip, 20)) and s["base"]["height"] == invalid.height + 1, "P7 P41 the next block did not become the base", node.name, node.brief())
        for node in nodes[1::2]:
            node.stop()
            node.start()
    for peer in peers:
        peer.withholds = False
    deadline = time.time() + 30
    for node in nodes:
        expect(node.until(max(1, deadline - time.time()), lambda s: s["state"] == "halted"), "P38 not halted by the block that it passed over", node.name, node.brief())
