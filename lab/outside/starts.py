"""Scenarios about where a node starts from: a skip, and a head that is dated ahead."""
import contextlib, itertools, os, time, urllib.error, urllib.request

import model
from liars import keep_only
from rig import RPC_PORT, Node, Refused, hexed, say
from scenarios import at, balance, expect, history, scenario


def is_ready(node):
    try:
        return urllib.request.urlopen(f"http://{node.ip}:{RPC_PORT}/readyz").status == 200
    except urllib.error.HTTPError:
        return False


@scenario
def dated_ahead(net, args):
    """A node stops at a block that is dated ahead of its clock. After a start it must not take that block, which it had before, for a new one (P24)."""
    for ahead in 0, 120:
        node = Node(net, f"n{ahead}").start()
        net.signer.clock = lambda: time.time() + ahead
        node.until(10, lambda s: s["peers"]["outbound"])
        old = net.add({b"balance": b"old"})
        net.signer.clock = time.time
        expect(at(node, old), "rig: not at the tip", node.brief())
        node.stop()
        for _ in range(100):
            net.add({b"balance": b"new"})
        net.finalize(net.tip.height)
        live = node.start(allow_net="127.255.0.0/16", listen=f"/ip4/{node.ip}/udp/7350/quic-v1").until(5, lambda s: s["state"] == "live")
        say(f"dated {ahead} s ahead:", node.brief(), "ready" * is_ready(node))
        expect(not live, "P24 live at the head that it had before its start", live and node.call("getState", keys=[hexed(b"balance")], maxAgeMs=1000))
        node.stop()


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
