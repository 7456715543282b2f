"""Scenarios about certificates that are signed by mistake, and servers that pass a block off as final."""
import json, random, subprocess, time

import model
from callers import serve_rpc, tessel_get
from rig import RPC_PORT, Node, Refused, background, hexed
from scenarios import answer, at, balance, expect, history, mixed, prove, scenario


def accepts(node, block):
    """Whether the node takes a certificate without force."""
    try:
        node.certify(block, force=False)
        return True
    except Refused as e:
        expect(e.code == -32000, "P30 code of a refused certificate", e)
        return False


@scenario
def mistaken_certificate(net, args):
    """Without force, a node takes a certificate only for a block on its head's chain, and waits for one that is on its way. A refusal saves and publishes nothing (P89)."""
    net.lag, source = 0, net.source
    history(net, balance, 30)
    source.caught_up()
    former = net.tip
    net.reorg(3, balance)
    invalid, other = net.add(balance(), flaw="root"), Node(net, "n0", allow_stale_start=True).start()
    expect(at(source, net.tip) and source.call("getCertificate") is None and accepts(source, final := net.tip.ancestor(10)), "P89 a right certificate was refused")
    unknown = lambda height: net.signer.seal(net.tip.ancestor(height - 1), balance())
    mistakes = {"a former head": former, "an invalid block": invalid, "no block, below finality": unknown(5), "no block, at finality": unknown(10),
                "no block, below the head": unknown(20), "no block, above the head": unknown(net.tip.height + 1)}
    for what, block in mistakes.items():
        began = time.time()
        expect(not accepts(source, block) and time.time() < began + 13, "P89 a mistaken certificate was not refused in time", what)
    for node in other, source:
        for _ in range(2):
            saved = {"height": 10, "hash": hexed(final.hash), "certificate": hexed(net.signer.certificate(final))}
            s = at(node, net.tip)
            expect(s and s["certified"]["height"] == 10 and node.call("getCertificate") == saved and answer(node), "P89 a refused certificate had an effect", node.name, node.brief())
            node.stop()
            node.start()
    at(source, net.tip)
    expect(accepts(source, final) and accepts(source, final.ancestor(5)), "P67 P89 a final block's certificate was refused")
    for _ in range(50):
        expect(accepts(source, net.add(balance() | {b"k%d" % i: b"%d" % net.tip.height for i in range(1000)}, coded=False)), "P89 did not wait for a saved block to be applied")
    lighter = net.add(balance(), net.add(balance(), weight=5).parent)
    expect(not accepts(source, lighter), "P89 a mistaken certificate was not refused in time", "a lighter branch")
    source.certify(lighter, force=True)
    expect(accepts(source, lighter) and at(other, lighter), "P37 P89 a forced certificate did not bind", other.brief())


@scenario
def lying_finality(net, args):
    """`tessel get --block finalized` asks a server that passes its latest block off as final, in one way at a time. It must print the final value, or fail (P62)."""
    net.lag = 0
    history(net, lambda: {b"balance": b"certain" if net.tip.height < 5 else b"unsettled"}, 10)
    net.finalize(5)
    net.source.until(10, lambda s: s["finalized"]["height"] == 5)
    tip, true = {"height": 10, "hash": hexed(net.tip.hash)}, net.signer.certificate(net.final)
    raw = net.signer.certificate(net.tip)[:96]
    foreign = raw[:24] + bytes(32) + raw[56:]
    certificates = {
        "a true certificate": net.source.call("getCertificate"), "no certificate": None, "another block's certificate": tip | {"certificate": hexed(true)},
        "another block's signature": tip | {"certificate": hexed(raw + true[96:])}, "the sequencer's signature": tip | {"certificate": hexed(raw + net.signer.sequencer.sign(model.H(raw)))},
        "another launch's certificate": tip | {"certificate": hexed(foreign + net.signer.finality.sign(model.H(foreign)))}, "no such method": None,
    }

    def reply_to(call):
        if call["method"] == "tessel_getCertificate":
            return {"jsonrpc": "2.0", "id": call["id"]} | ({"error": {"code": -32601, "message": lie}} if lie == "no such method" else {"result": certificates[lie]})
        if (call.get("params") or {}).get("block") in swapped:
            call["params"]["block"] = "latest"
        reply = json.loads(net.source.post("/", json.dumps(call)))
        if call["method"] == "tessel_status" and swapped:
            reply["result"] |= {"finalized": tip, "certified": tip}
        return reply
    serve_rpc(reply_to)
    for lie in certificates:
        for swapped in [], ["finalized"], ["finalized", 5, hexed(net.final.hash)]:
            done = tessel_get(net, hexed(b"balance"), "finalized")
            final, unsettled = (word in done.stdout or word.encode().hex() in done.stdout for word in ("certain", "unsettled"))
            honest = lie == "a true certificate" and not swapped
            expect(not unsettled and (done.returncode == 0 and final and lie == "a true certificate" or done.returncode == 1 and not honest or lie == "another block's certificate" and final),
                   "P62 tessel get --block finalized", lie, swapped, done.returncode, done.stdout, done.stderr)


@scenario
def fast_tip(net, args):
    """Blocks come every 60 ms, with shallow reorgs, invalid rivals and unforced certificates. No live node may refuse, and `tessel get --block finalized` must succeed (P26, P62, P89)."""
    net.lag, make, deadline = 0, mixed(10, 20000, 0.003), time.time() + args.seconds
    nodes = [Node(net, f"n{i}", history=[1, "all", 5][i], no_udp=i == 2).start().watch() for i in range(3)]
    prove(*nodes)
    net.finalize(1)

    def ask(node):
        while time.time() < deadline:
            try:
                expect(not node.call("getState", keys=["0x01"])["stale"], "P27 stale at the tip", node.name)
            except Refused as e:
                expect(False, "P26 a live node refused", node.name, e, net.tip.height, node.brief())
            time.sleep(0.002)

    def get():
        while time.time() < deadline:
            done = subprocess.run([net.program, "get", "--genesis", net.genesis, "--rpc", f"http://{random.choice(nodes).ip}:{RPC_PORT}", "--block", "finalized", "0x01"], capture_output=True, text=True)
            expect(done.returncode == 0, "P62 tessel get failed at an honest node", done.stderr)
    time.sleep(1)
    threads = [background(ask, node) for node in nodes] + [background(get)]
    net.source.certify = lambda block: Node.certify(net.source, block, force=False)
    while time.time() < deadline:
        if (draw := random.random()) < 0.15 and net.tip.height > net.final.height + 2:
            net.reorg(d := random.randint(1, 2), make, random.choice([1, d, d + 1]))
        elif draw < 0.25:
            net.add(make(), flaw="root", weight=random.choice([1, 3]))
        else:
            net.add(make())
        if random.random() < 0.3:
            net.finalize(max(0, net.tip.height - random.choice([3, 5, 8])))
        time.sleep(0.06)
    for thread in threads:
        thread.join()
