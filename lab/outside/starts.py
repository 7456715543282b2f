"""Scenarios about where a node starts from: a skip, and a base whose payload is withheld."""
import contextlib, itertools, os, time

import model
from liars import Liar, keep_only
from peer import FINALITY, GET_PAYLOADS, SNAPSHOT
from rig import Node, Refused, hexed, say
from scenarios import answer, at, balance, expect, history, scenario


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
