"""Scenarios about proofs of freshness, and the record of a node's head, certificate and halt."""
import contextlib, glob, itertools, os, random, shutil, signal, time

import model
from judge import awaits_proof
from liars import Liar
from peer import ANNOUNCE, NONCE_PATH, NONCES, first
from rig import RECORDS, Node, Refused, background, built, counts, shell, spoil, unhex
from scenarios import ALONE, answer, at, balance, copy_of, expect, history, only, prove, scenario, tick


def stopped_at_100(net, node):
    """Leaves a node that has answered at block 100, and in DIR.old its directory at block 60. Returns the lengths that its logs had then."""
    history(net, balance, 60)
    net.finalize(50)
    at(node.start(), net.tip)
    node.stop(signal.SIGTERM)
    shutil.copytree(node.dir, node.dir + ".old", ignore=shutil.ignore_patterns("*.sock"))
    logs = {os.path.basename(p): os.path.getsize(p) for p in glob.glob(node.dir + "/blocks/*.log")}
    node.start()
    history(net, balance, 40)
    expect(at(node, net.tip) and answer(node), "rig: not at block 100")
    node.stop(signal.SIGTERM)
    return logs


def lose_the_last_blocks(node, logs):
    for path in glob.glob(node.dir + "/blocks/*.log"):
        os.truncate(path, logs[name]) if (name := os.path.basename(path)) in logs else os.remove(path)


def lose_index(node):
    shell(f"cd {node.dir} && rm -f state/manifest* state/*.pages state/*.mirror blocks/MANIFEST blocks/*.page")


def lose_records(node, files, older=None):
    """Deletes those copies of the record, or puts back those of an older directory."""
    for file in files:
        shutil.copy(f"{older}/{file}", node.dir) if older else os.remove(f"{node.dir}/{file}")


def peer_at_60(net):
    peer = Node(net, "peer", bootstrap=None, allow_stale_start=True).start()
    peer.until(20, bool)
    for height in range(1, 61):
        peer.submit("/block", net.tip.ancestor(height).bytes)
    return peer


@scenario
def older_record(net, args):
    """A node loses its last 40 blocks, and perhaps its state and one copy of its record, or both. It must refuse and say why, until it has its head again.
    With no record it must wait even then, for a proof or for db unwind (P72, P80)."""
    node = Node(net, "n0", allow_stale_start=True)
    logs, twins = stopped_at_100(net, node), []
    losses = [((), None), (RECORDS[:1], None), (RECORDS[:1], node.dir + ".old"), (RECORDS[1:], node.dir + ".old"), (RECORDS, None)]
    for (lost, older), state, way_out in itertools.product(losses, ["kept", "lost"], ["peer", "unwind"]):
        twins.append((twin := copy_of(node, f"twin{len(twins)}"), f"{lost} {'older' if older else 'lost'}, state {state}", way_out))
        lose_the_last_blocks(twin, logs)
        lose_records(twin, lost, older)
        twin.has_record = lost != RECORDS
        if state == "lost":
            shutil.rmtree(twin.dir + "/state")
        twin.start(**ALONE)
    time.sleep(20)
    for twin, what, way_out in twins:
        expect(not (a := answer(twin)), "P72 answered below its former head", what, a)
        expect(any(word in twin.brief().get("reason", "") + open(twin.log).read() for word in ("lost", "damage")), "P13 P80 does not say what is wrong", what, twin.brief())
        twin.stop()
        if way_out == "unwind":
            result = twin.db("unwind", "--to", 55)
            expect(twin.start(**ALONE).until(20, lambda s: s["state"] == "live") and answer(twin)["stale"], "P80 db unwind did not end the wait", what, result, twin.brief())
            twin.stop()
        else:
            twin.start()
    waiting = [twin for twin, _, way_out in twins if way_out == "peer" and not twin.has_record]
    for twin, what, way_out in twins:
        expect(way_out == "unwind" or at(twin, net.tip, 40, live=twin.has_record), "P80 its former head did not end the wait", what, twin.brief())
    net.finalize(net.tip.height)
    time.sleep(3)
    for twin in waiting:
        expect(awaits_proof(s := twin.status()) and "db unwind" in s["reason"], "P72 P80 with no record and no proof it does not wait for its operator", twin.name, s)
    prove(*waiting)


@scenario
def late_block(net, args):
    """Two nodes with no record wait for a proof. One gets it at once, and the other after --max-head-age. It must end both waits, and the late one answers only as stale (P27, P80)."""
    node = Node(net, "n0", allow_stale_start=True, max_head_age="3s")
    stopped_at_100(net, node)
    prompt, late = twins = [copy_of(node, name) for name in ("prompt", "late")]
    for twin in twins:
        lose_records(twin, [*RECORDS, "state/manifest"])
        expect(twin.start(**only(net.source)).until(30, lambda s: awaits_proof(s) and s["peers"]["outbound"]), "rig: not waiting", twin.brief())
    time.sleep(2)  # for the nonces to reach the signer's node
    late.process.send_signal(signal.SIGSTOP)
    net.signer.clock = lambda: time.time() + 3600  # so that its date does not give its age away
    prompt.submit("/block", net.add(balance(), keep=True).bytes)
    time.sleep(4)
    late.process.send_signal(signal.SIGCONT)
    for twin in twins:
        expect(at(twin, net.tip, 30), "P80 a block signed since the start did not end the wait", twin.name, twin.brief())
    expect(not (a := answer(late)) or a["stale"], "P27 a late proof made an answer fresh", a)


@scenario
def older_directory(net, args):
    """An older directory is put back, whole or damaged too, and the only peer stands at its head. With --allow-stale-start it answers, but only as stale; without, not at all (P15, P24, P72)."""
    node, net.keep = Node(net, "n0", allow_stale_start=True), True
    logs, peer = stopped_at_100(net, node), peer_at_60(net)
    lose_the_last_blocks(damaged := copy_of(node, "damaged"), logs)
    lose_records(damaged, RECORDS, node.dir + ".old")
    lose_index(damaged)
    shutil.rmtree(node.dir)
    os.rename(node.dir + ".old", node.dir)
    strict = copy_of(node, "strict", allow_stale_start=False)
    for n in node, damaged, strict:
        expect(at(n.start(**only(peer)), net.tip.ancestor(60), 25, live=n is not strict), "P15 P26 an old disk does not start", n.name, n.brief())
    for _ in range(250):
        for n in node, damaged, strict:
            a = answer(n)
            expect(n.get("/readyz") == 503 and (not a if n is strict else a and a["stale"]), "P24 P72 an old disk passed for current", n.name, a)
        time.sleep(0.1)
    for n in node, damaged, strict:
        n.stop()
        n.start()
    prove(node, damaged, strict)


@scenario
def lighter_branch(net, args):
    """A node loses its last 40 blocks and every record of them, and its only peer has a new branch that is lighter. It must wait until the signer may vouch for that (P24, P72, P80)."""
    node, net.keep = Node(net, "n0", allow_stale_start=True), True
    lose_the_last_blocks(node, stopped_at_100(net, node))
    lose_records(node, RECORDS)
    lose_index(node)
    net.source.stop()  # or it would supply them
    net.source, light = peer_at_60(net), net.tip.ancestor(60)
    node.start(**only(net.source)).until(20, bool)
    time.sleep(1)
    for _ in range(2):
        light = net.add(balance(), light)
    net.finalize(60)  # which leaves both branches open
    expect(at(node, light, live=False), "rig: not on the lighter branch", node.brief())
    node.until(20, lambda s: s["state"] == "live")
    expect(not (a := answer(node)), "P72 answered below its former head", a)
    net.tip = light
    net.finalize(61)
    prove(node)


@scenario
def record_binds(net, args):
    """A node loses blocks/, state/ and one copy of its record. Its certificate or halt must still bind, although the signer has heard of neither and proves a rival fresh (P38, P72)."""
    net.lag = 0
    history(net, balance, 30)
    net.finalize(10)
    twins = []
    for name, fork in ("certified", 20), ("halted", 9):
        node = Node(net, name, allow_stale_start=True).start()
        node.until(20, lambda s: s["head"]["height"] == 30 and s["finalized"]["height"] == 10)
        node.stop()
        node.start(**ALONE).until(20, bool)
        with contextlib.suppress(Refused):
            node.certify(net.signer.seal(net.tip.ancestor(fork), tick()))
        expect(node.until(10, lambda s: s["state"] == "halted" if name == "halted" else s["certified"]["height"] == 21), "rig: not " + name, node.brief())
        node.stop()
        for file in RECORDS:
            twins.append((twin := copy_of(node, name + file[-1]), name))
            shell(f"cd {twin.dir} && rm -r blocks state {file}")
    net.source.stop(signal.SIGTERM)
    stopped = net.source
    for twin, name in twins:  # each has a signer's node of its own, as it may pass the certificate on
        net.source = copy_of(stopped, "source-" + twin.name, bootstrap=None).start()
        s = twin.start(**ALONE).until(20, bool)
        expect(s["state"] == "halted" if name == "halted" else s["certified"]["height"] == 21, "P72 a certificate or halt was taken back", twin.name, s)
        twin.stop()
        twin.start(**only(net.source)).until(20, bool)
        time.sleep(1)
        challenge = net.source.until(3, lambda s: "challenge" in s) or {}
        twin.submit("/block", (b := net.signer.seal(net.tip, balance(), challenge=unhex(challenge.get("challenge", "0x")))).bytes)
        net.source.submit("/block", b.bytes)
        expect(not twin.until(3, lambda s: s["state"] == "live"), "P38 P72 live on a branch that its record rules out", twin.name, twin.brief())
        twin.stop()
        net.source.stop()


@scenario
def prompt_proof(net, args):
    """Three nodes in a line restart, alone or together. Each must be live within 1 s and two blocks of reaching the tip (P88)."""
    net.run(balance, interval := 0.5)
    nodes = [net.source]
    for i in range(3):
        nodes.append(Node(net, f"n{i}", bootstrap=(where := only(nodes[-1])["pin"]), pin=where, allow_net=nodes[-1].ip + "/32").start())
    nodes[-1].expect_tip("first")
    for nearest in [3, 2, 1] * 3:
        for node in nodes[nearest:]:
            node.stop()
        time.sleep(2 * interval)
        goal = net.tip
        for node in nodes[nearest:]:
            node.start().until(20, bool)
        expect(node.until(30, lambda s: not goal.beats(net.block(s["head"]))), "P41 not at the tip", node.brief())
        began = time.time()
        node.until(1, lambda s: s["state"] == "live")
        last = net.tip.height + 2
        node.until(30, lambda s: s["state"] == "live" or s["head"]["height"] > last)
        counts["longest wait, ms"] = max(counts["longest wait, ms"], int(1000 * (time.time() - began)))
        for node in nodes[nearest:]:
            expect(node.get("/readyz") == 200 or node.until(30, lambda s: s["state"] == "live" or s["head"]["height"] > last)["state"] == "live", "P88 a proof came late", node.name, node.brief())


@scenario
def unanswered(net, args):
    """The signer leaves the challenge out, then repeats one from before the node's start, and then makes one up. The node must follow the blocks, refuse, and say what is missing (P5, P24, P80)."""
    node, net.keep = Node(net, "n0").start(), True
    prove(node)
    old = [net.tip.ancestor(height).bytes[224:246] for height in range(1, net.tip.height + 1)]
    node.stop()
    node.start()
    for challenge in [b""] * 10 + old * 2 + [os.urandom(22) for _ in range(10)]:
        net.tip = net.signer.seal(net.tip, balance(), challenge=challenge)
        net.source.submit("/block", net.tip.bytes)
        expect(at(node, net.tip, live=False), "P5 a challenge kept a block from the head", node.brief())
        expect(not node.until(0.3, lambda s: s["state"] == "live"), "P24 live without a proof", challenge.hex())
    expect(awaits_proof(s := node.status()), "P80 does not say what it waits for", s)
    prove(node)


class ProofSpoiler(Liar):
    """Announces and supplies each block at once, and passes no nonce on. It may also answer with a false path, or send a new digest every 25 ms."""
    WAYS = ["drops nonces", "false paths", "many digests"]
    UNSIGNED = ["false paths"]

    def boast(self, peer):
        super().boast(peer)
        tip = self.net.tip
        while not peer.closed.wait(0.025) and self.node in self.net.nodes:
            if tip is not (tip := self.net.tip):
                peer.send(ANNOUNCE, {1: tip.bytes[:310]})
            if self.way == "many digests":
                peer.send(NONCES, {1: os.urandom(32), 2: 31})

    def handle(self, peer, kind, fields):
        if kind == NONCES and self.way == "false paths":
            counts["false paths"] += 1
            peer.send(NONCE_PATH, {1: first(fields, 1), 2: self.net.tip.bytes[:310], 4: [os.urandom(32)] * (counts["false paths"] % 2)})
        super().handle(peer, kind, fields)


@scenario
def spoilt_proofs(net, args):
    """Twelve peers deliver every block and spoil proofs. A node that has only them must refuse. With one honest peer too, it must be live within 30 s (P24, P53, P88)."""
    net.keep = True
    history(net, balance, 20)
    net.run(balance, 0.5)
    honest, node = Node(net, "honest").start(), Node(net, "n0", bootstrap=None)
    where = honest.expect_tip("honest")["addresses"][0]
    for i, way in enumerate(ProofSpoiler.WAYS * 5):
        ProofSpoiler(net, node if i >= 3 else honest, i, way)
    expect(node.start(allow_net="127.99.0.0/16").caught_up(30, live=False), "P41 not at the tip", node.brief())
    expect(not node.until(10, lambda s: s["state"] == "live") and counts["false paths"], "P24 P53 live without a proof", node.brief())
    for _ in range(8):
        node.stop()
        expect(node.start(bootstrap=where, allow_net=honest.ip + "/32").caught_up(30), "P88 liars kept a node from its proof", node.brief())


@scenario
def dated_ahead(net, args):
    """A node stops at a block that is dated ahead of its clock. After a start it must not take that block, which it had before, for a new one (P24)."""
    for ahead in 0, 120:
        node = Node(net, f"n{ahead}").start()
        net.signer.clock = lambda: time.time() + ahead
        prove(node, make=lambda: {b"balance": b"old"})
        net.signer.clock = time.time
        node.stop()
        for _ in range(100):
            net.add({b"balance": b"new"})
        net.finalize(net.tip.height)
        live = node.start(allow_net="127.255.0.0/16", listen=f"/ip4/{node.ip}/udp/7350/quic-v1").until(5, lambda s: s["state"] == "live")
        expect(not live and node.get("/readyz") == 503, "P24 live at the head that it had before its start", ahead, node.brief())
        node.stop()


@scenario
def aged_ahead(net, args):
    """The chain stops at a block that is dated two hours ahead. That must age all the same, from when the node first saw it (P27)."""
    node, net.signer.clock = Node(net, "n0", max_head_age="3s").start(), lambda: time.time() + 7200
    prove(node, make=balance)
    time.sleep(3.1)
    expect((a := answer(node)) and a["stale"] and node.get("/readyz") == 503 and not answer(node, maxAgeMs=3000), "P27 a block that is dated ahead does not age", a)
    prove(node)


def harm(node, name, how):
    """Loses a file or folder, puts back that of DIR.old, or spoils each file in it."""
    path = f"{node.dir}/{name}"
    if how in ("lost", "old"):
        shell(f"rm -rf {path}" + f"; cp -r {node.old}/{name} {path}" * (how == "old"))
    elif how != "kept":
        for file in [path] if os.path.isfile(path) else [f"{folder}/{f}" for folder, _, names in os.walk(path) for f in names if random.random() < 0.6]:
            spoil(file, how)


def ended_as(net, kind, program):
    """A killed node that has answered at the tip, and then was told alone of a certificate for a rival, or of one that halts it. DIR.old is from before."""
    node = Node(net, kind, allow_stale_start=True)
    node.program, node.old = program, node.dir + ".old"
    at(node.start(), net.tip)
    node.stop(signal.SIGTERM)
    shutil.copytree(node.dir, node.old, ignore=shutil.ignore_patterns("*.sock"))
    node.start()
    history(net, balance, 20)
    net.finalize(net.tip.height - 10)
    expect(at(node, net.tip) and node.until(20, lambda s: s["finalized"]["height"] == net.final.height) and answer(node), "rig: not at the tip", node.brief())
    node.stop()
    node.tip, node.certified = net.tip, net.final
    if kind != "plain":
        node.start(**ALONE).until(20, bool)
        block = net.signer.seal({"certified": net.final, "conflict": net.final.parent, "invalid": net.tip}[kind], tick(), flaw="root" * (kind == "invalid"))
        if kind == "invalid":
            node.submit("/block", block.bytes)
        with contextlib.suppress(Refused):
            node.certify(block, force=program == net.program)  # the release takes any, and knows no force
        node.certified = block if kind == "certified" else net.final
        expect(node.until(20, lambda s: s["certified"]["height"] == block.height if kind == "certified" else s["state"] == "halted"), "rig: not " + kind, node.brief())
        node.stop()
    return node


@scenario
def mixed_losses(net, args):
    """blocks/, state/ and one copy of the record are each kept, lost, old or spoilt, and the next starts are cut short by power cuts.
    No answer, certificate or halt may be taken back (P38, P72). With --size 1, tessel-old has written the directories."""
    net.lag, old = 0, args.size == 1
    origins = [ended_as(net, kind, built(net, "tessel-old") if old else net.program) for kind in ("plain", "certified", "conflict", "invalid")]
    deadline = time.time() + args.seconds

    def trial(node, disk):
        origin, ways = random.choice(origins), ["kept", "lost", "old", "flips", "truncate", "zero"]
        shell(f"rm -rf {node.dir}; cp -r {origin.dir} {node.dir}")
        node.old, story = origin.old, {name: random.choice(ways) for name in ["blocks", "state"] + [random.choice(RECORDS)] * (not old)}
        for name, how in story.items():
            harm(node, name, how)
        shell(f"sync -f {node.dir}")
        for _ in range(random.randrange(3)):
            node.start()
            time.sleep(random.random() * node.opens_in)
            disk.fail()
            node.stop()
            disk.mount_again()
            counts["power cuts"] += 1
        began, what = time.time(), (origin.name, story)
        if not (s := node.start().until(30, bool)):
            return expect(False, "P18 does not start", what, node.news()[-500:])
        node.opens_in = time.time() - began
        if origin.name in ("conflict", "invalid"):
            expect(node.until(5, lambda s: s["state"] in ("halted", "live")) and node.status()["state"] == "halted", "P38 P72 a halt was taken back", what, node.brief())
        else:
            expect(s["certified"]["height"] == origin.certified.height, "P72 a certificate was taken back", what, s)
            whole = origin.name == "plain" and story["blocks"] == "kept"
            s = node.until(20 if whole else 0.3, lambda s: s["state"] in ("live", "halted"))
            expect(s or not whole, "P26 P79 refuses with all its blocks and a record", what, node.brief())
            expect(not s or s["state"] == "live" and (net.block(s["head"]) is origin.tip if origin.name == "plain" else model.compatible(net.block(s["head"]), origin.certified)), "P72 an answer was taken back", what, s)
        counts["trials " + origin.name] += 1

    def loop(node, disk):
        node.dir, node.opens_in = disk.path + "/data", 0.3
        while time.time() < deadline:
            trial(node, disk)
            node.stop()
            node.news()
    for thread in [background(loop, Node(net, f"n{i}", allow_stale_start=True, **ALONE), net.disk(f"{net.dir}/disk{i}")) for i in range(3)]:
        thread.join()
