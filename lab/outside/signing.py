"""Scenarios about the signer's side: submissions, the example sequencer, keys, checkpoints and clocks."""
import base64, contextlib, http.client, http.server, json, os, random, re, shutil, signal, subprocess, threading, time

import model
from rig import GONE, RPC_PORT, SUBMIT_PORT, Node, Refused, background, built, counts, hexed, request, say, shell, violation
from scenarios import ALONE, answer, at, balance, copy_of, expect, history, mixed, only, scenario, tick


class Submitter:
    """Hands blocks and certificates to a node with no peers, and never repeats one that has succeeded."""

    def __init__(self, net, node):
        self.net, self.node, self.make = net, node, mixed(10, 5000)
        self.tip = self.final = self.whole = self.certified = net.signer.genesis
        self.waiting = []

    def plan(self):
        """A few blocks, perhaps of a reorg and perhaps last first, and then perhaps a certificate."""
        b = self.tip.ancestor(max(self.final.height, self.tip.height - random.choice([0, 0, 0, 2])))
        blocks = [b := self.net.signer.seal(b, self.make() | balance(), weight=self.tip.weight - b.weight + 1 if i == 0 else 1, coded=random.random() < 0.3) for i in range(random.randint(1, 3))]
        self.tip, self.waiting = b, [("block", b) for b in blocks[::random.choice([1, 1, -1])]] + [("whole", b)]
        if random.random() < 0.4 and b.height - 4 > self.final.height:
            self.final = b.ancestor(b.height - 4)
            self.waiting.insert(random.choice([0, len(self.waiting)]), ("certificate", self.final))

    def send(self, kind, b):
        with contextlib.suppress(Refused, *GONE):
            if kind == "certificate":
                self.node.certify(b)
                return True
            for segment in b.segments:
                self.node.submit("/segment", segment)
            return not self.node.submit("/block", b.bytes)

    def step(self):
        """Makes one submission, and says whether it succeeded. Some are made twice at once, and the first success counts."""
        if not self.waiting:
            self.plan()
        kind, b = self.waiting[0]
        if random.random() < 0.3:
            background(self.send, kind, b)
            time.sleep(0.003 * random.random())
        if not self.send(kind, b):
            return False
        counts[f"confirmed {kind}s"] += 1
        self.certified = b if kind == "certificate" else self.certified
        del self.waiting[0]
        if self.waiting and self.waiting[0][0] == "whole":
            self.whole = self.waiting.pop(0)[1]
        return True

    def verify(self, what):
        s = self.node.start().until(30, bool)
        if not expect(s, "P48 no start", what, self.node.news()[-400:]):
            return False
        expect(s["certified"]["height"] >= self.certified.height, "P67 confirmed certificate lost", what, self.certified, s)
        reached = self.node.until(20, lambda s: not self.whole.beats(self.net.block(s["head"])))
        expect("damaged" not in (log := self.node.news()), "P16 sound disk called damaged", what, re.findall(".*damaged.*", log)[:1])
        answer(self.node)
        return expect(reached, "P67 confirmed block lost", what, self.whole, self.node.brief())


@scenario
def confirmed(net, args):
    """A node is killed, loses power or has its disk fail, just after a submission has succeeded or amid one. None may be lost (P11, P67)."""
    node = Node(net, "disk/n0", bootstrap=None, allow_stale_start=True)
    disk, node.log = net.disk(net.dir + "/disk"), net.dir + "/n0.log"
    submitter, deadline = Submitter(net, node), time.time() + args.seconds
    node.start().until(30, bool)

    def strike(how):
        if how == "failed disk":
            return disk.fail()
        node.process.send_signal(signal.SIGSTOP if how == "power cut" else getattr(signal, how))
        if how == "power cut":
            disk.fail()
            node.process.kill()
    while time.time() < deadline:
        how = random.choice(["SIGKILL", "SIGTERM", "power cut", "power cut", "power cut", "failed disk"])
        for _ in range(random.randint(1, 6)):
            expect(submitter.step(), "P57 submission refused", submitter.waiting[:1], node.brief())
        if how != "failed disk" and random.random() < 0.5:
            strike(how)
        else:
            (timer := threading.Timer(0.05 * random.random(), strike, [how])).start()
            while submitter.step():
                pass
            timer.join()
        with contextlib.suppress(subprocess.TimeoutExpired):
            node.process.wait(20)
        code = node.stop()
        expect(code == {"failed disk": 74, "SIGTERM": 0}.get(how, -9), "P11 P48 exit code", how, code, node.news()[-300:])
        node.news()
        if how in ("power cut", "failed disk"):
            disk.mount_again()
        counts[how] += 1
        if not submitter.verify(how):
            return
    while submitter.waiting:
        submitter.step()
    if expect(at(node, submitter.tip), "P67 confirmed block lost", "in the end", node.brief()):
        node.judge_all(submitter.tip)


@scenario
def confirmed_full(net, args):
    """The disk of the signer's node fills amid submissions. It must stop with 73, and keep all that it confirmed (P11, P67)."""
    node = Node(net, "n0", bootstrap=None, allow_stale_start=True)
    shell(f"mkdir {node.dir} && mount -t tmpfs -o size=1g tmpfs {node.dir}")
    submitter, deadline = Submitter(net, node), time.time() + args.seconds
    node.start().until(30, bool)
    while time.time() < deadline:
        subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(node.dir).used + random.choice([4096, 50000, 1 << 20])}", node.dir], stderr=subprocess.DEVNULL)
        if all(submitter.step() for _ in range(300)):
            continue
        node.until(20, lambda s: False)
        expect(node.stop() == 73, "P11 exit code on a full disk", node.process.returncode, node.news()[-300:])
        shell(f"mount -o remount,size=1g {node.dir}")
        counts["full disks"] += 1
        if not submitter.verify("a full disk"):
            return


@scenario
def ruled_out(net, args):
    """Blocks that finality has ruled out, held blocks, old certificates, and what the public port must refuse (P30, P35, P56, P57, P59)."""
    net.keep = True
    history(net, tick, 40)
    net.finalize(30)
    source, other = net.source, Node(net, "n0", allow_stale_start=True, metrics="127.102.0.1:7343").start()
    other.expect_tip("first")
    for _ in range(2):
        for height in (1, 15, 28, 29):
            dead = net.signer.seal(net.tip.ancestor(height), tick(), weight=1000)
            child = net.signer.seal(dead, tick())
            for b in [dead] + [child] * (height >= 28):
                expect(b"-32000" in source.submit("/block", b.bytes) or b.height > 30 and source.status()["best"]["hash"] != hexed(b.hash), "P57 ruled-out block accepted", b)
        for height in (1, 30, 31, 40):
            expect(not (reply := source.submit("/block", net.tip.ancestor(height).bytes)), "P57 held block refused", height, reply)
        for height in (10, 30):
            source.certify(net.tip.ancestor(height))
        time.sleep(1)
        for node in (source, other):
            expect(at(node, net.tip, 15), "P35 left the final chain", node.brief())
        source.stop()
        source.start().until(20, bool)
    net.add(tick(), net.final, weight=50)
    expect(at(other, net.tip), "P35 a fork at the finalized block was not followed", other.brief())

    def ask(verb, path, body=None, port=RPC_PORT, **headers):
        with contextlib.closing(http.client.HTTPConnection(other.ip, port, timeout=10)) as c:
            c.request(verb, path, body and json.dumps(body), {"Content-Type": "application/json"} | headers)
            return (r := c.getresponse()).status, r.read().decode()
    for method, params, code in [("tessel_getState", {"keys": ["0x01"], "colour": 1}, -32602), ("tessel_status", {"colour": 1}, -32602), ("tessel_getHeader", {"block": 999}, -32002),
                                 ("tessel_getState", {"keys": ["0x01"], "block": 3}, -32004), ("tessel_getState", {"keys": ["0x01"], "maxAgeMs": 1, "block": "finalized"}, -32003),
                                 ("tessel_getState", {"keys": ["0x01"] * 1025}, -32005), ("admin_banPeer", {}, -32601), ("admin_addPeer", {}, -32601), ("dev_put", {}, -32601)]:
        reply = json.loads(ask("POST", "/", {"jsonrpc": "2.0", "id": 1, "method": method, "params": params})[1])
        expect(reply.get("error", {}).get("code") == code, "P30 P56 error code", method, str(params)[:80], reply)
    for headers in ({"Origin": "https://evil.example"}, {"Host": "evil.example"}):
        expect(ask("POST", "/", request("status", {}), **headers)[0] == 403, "P59 not forbidden", headers)
    for text in (ask("POST", "/", request("report", {"history": True}))[1], ask("GET", "/metrics")[1], ask("GET", "/metrics", port=7343)[1]):
        expect(source.ip not in text and net.bootstrap[-8:] not in text, "P56 a public port names a peer")
    expect('"result"' not in ask("POST", "/", request("status", {}), port=7343)[1], "P56 the metrics port takes calls")


class Tap:
    """Stands between the example sequencer and its node. It notes every header that the sequencer shows, and can lose requests and replies."""

    def __init__(self, net, node):
        self.net, self.node, self.signed, self.loss, self.on_block = net, node, {}, 0, None
        self.program, tap = built(net, "sequencer"), self
        for name, seed in ("sequencer", b"\1"), ("finality", b"\2"):
            with open(f"{net.dir}/{name}.key", "w") as f:
                f.write(f"-----BEGIN PRIVATE KEY-----\n{base64.b64encode(bytes.fromhex('302e020100300506032b657004220420') + seed * 32).decode()}\n-----END PRIVATE KEY-----\n")

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                with contextlib.suppress(*GONE):
                    if reply := tap.forward(self.path, self.rfile.read(int(self.headers["Content-Length"])), self.headers["Content-Type"]):
                        self.wfile.write(b"HTTP/1.0 %d x\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (reply[0], len(reply[1]), reply[1]))
        background(http.server.ThreadingHTTPServer(("127.0.0.1", 7000), Handler).serve_forever)

    def forward(self, path, body, kind):
        raw = body[:246] if path == "/block" else (found := re.search(b"0x(" + b"tessel/header".hex().encode() + b"[0-9a-f]{466})", body)) and bytes.fromhex(found[1].decode())
        if raw and len(raw) == 246:
            height = model.HEADER.unpack(raw)[3]
            expect(self.signed.setdefault(height, hexed(model.H(raw))) == hexed(model.H(raw)), "P64 P68 the sequencer signed a rival", height)
            if random.random() < self.loss:
                return None
        with contextlib.closing(http.client.HTTPConnection(self.node.ip, SUBMIT_PORT, timeout=30)) as c:
            c.request("POST", path, body, {"Content-Type": kind or "application/json"})
            reply = (r := c.getresponse()).status, r.read()
        if raw and self.on_block:
            self.on_block()
        return None if raw and random.random() < self.loss else reply

    def sequencer(self, journal, *flags):
        d = self.net.dir
        return self.net.launch("sequencer", self.program, "-submit", "127.0.0.1:7000", "-genesis", self.net.genesis, "-sequencer", d + "/sequencer.key",
                               "-finality", d + "/finality.key", "-journal", journal, *flags)

    def seals(self, journal, blocks, seconds):
        """Runs a sequencer, as a supervisor would, until it has shown so many new blocks."""
        goal, deadline, process = len(self.signed) + blocks, time.time() + seconds, self.sequencer(journal)
        while len(self.signed) < goal and time.time() < deadline:
            time.sleep(0.2)
            process = process if process.poll() is None else self.sequencer(journal)
        time.sleep(0.5)
        process.kill()
        process.wait()
        return len(self.signed) >= goal

    def all_on_chain(self, node):
        if expect(node.until(30, lambda s: s["head"]["height"] >= max(self.signed)), "P67 a signed block never became the head", max(self.signed), node.brief()):
            for height, hash in self.signed.items():
                expect(node.call("getHeader", block=height)["hash"] == hash, "P64 a signed block is not on the chain", height)


@scenario
def sequencer_crash(net, args):
    """The example sequencer and its node are killed and lose power, alone and together, and lose requests and replies. No rival, no lost block (P64, P67, P68)."""
    node, journal_disk, node_disk = Node(net, "disk/n0"), net.disk(net.dir + "/journal"), net.disk(net.dir + "/disk")
    node.log, journal, tap, struck = net.dir + "/n0.log", net.dir + "/journal/j", Tap(net, node), threading.Event()
    node.start().until(30, bool)
    expect(tap.seals(journal, 7, 60), "P68 the sequencer does not seal")
    first = tap.sequencer(journal)
    time.sleep(1)
    expect(tap.sequencer(journal).wait(20) and first.poll() is None, "P68 two sequencers on one journal")
    first.kill()
    first.wait()
    tap.on_block, tap.loss, deadline = struck.set, 0.15, time.time() + args.seconds
    while time.time() < deadline or counts["aimed faults"] < args.seconds / 10:
        struck.clear()
        flags, began = ["-stream"] * (random.random() < 0.4), time.time()
        process = tap.sequencer(journal, *flags)
        if counts["faults"] % 4:
            struck.wait(random.choice([0.03 * random.random(), 0.2 * random.random(), 3, 7]))
        else:  # A sequencer waits for a node that has restarted. So this fault waits for a submission, in time that is not counted.
            while not struck.wait(0.1) and expect(time.time() < began + 60, "P68 the sequencer does not seal after a fault", node.brief()):
                process = process if process.poll() is None else tap.sequencer(journal, *flags)
            counts["aimed faults"] += 1
            deadline += time.time() - began
        counts["faults"] += 1
        counts["faults upon a submission"] += struck.is_set()
        counts[how := random.choice(["sequencer killed", "both killed", "both lose power", "node loses power", "node emptied"])] += 1
        if how != "node loses power":
            process.send_signal(signal.SIGSTOP)
        if how == "both lose power":
            journal_disk.fail()
        if how != "sequencer killed":
            node.process.send_signal(signal.SIGSTOP)
            if "power" in how:
                node_disk.fail()
            node.stop()
            if "power" in how:
                node_disk.mount_again()
            if how == "node emptied":
                node.wipe()
            node.start()
            if how == "node loses power":  # A sequencer that has outlived its node gets 2.5 s with it, once that has settled.
                began = time.time()
                node.until(30, lambda s: not s.get("settling") or process.poll() is not None)
                deadline += time.time() - began
                time.sleep(2.5)
        process.kill()
        process.wait()
        if how == "both lose power":
            journal_disk.mount_again()
    tap.loss = 0
    expect(tap.seals(journal, 3, 60), "P68 the sequencer does not seal again", node.brief())
    tap.all_on_chain(net.source)
    counts["blocks"] = len(tap.signed)


@scenario
def failover(net, args):
    """A sequencer with a new journal takes over on a node that is cut off, behind or empty. It must sign nothing until that has caught up (P68)."""
    tap, standby = Tap(net, net.source), Node(net, "standby").start()
    Node(net, "witness").start()  # so that the first node has a peer while the standby is down
    expect(tap.seals(net.dir + "/first", 2, 30), "P68 the sequencer does not seal")
    for i, how in enumerate(["cut off", "behind", "empty"]):
        standby.wipe() if how == "empty" else standby.stop()
        tap.node = net.source
        expect(tap.seals(f"{net.dir}/back{i}", 3, 40), "P68 the sequencer does not seal", "on the first node")
        tap.node = standby
        if how == "cut off":
            standby.start(**ALONE)
            expect(not tap.seals(f"{net.dir}/standby{i}", 1, 9), "P68 signed on a node that is cut off")
            standby.stop()
        standby.start()
        expect(tap.seals(f"{net.dir}/standby{i}", 2, 40), "P68 the sequencer does not seal", how, standby.brief())
        tap.all_on_chain(net.source)
    counts["blocks"] = len(tap.signed)


def genesis_with(net, name, *rotations):
    path, listed = f"{net.dir}/{name}.json", [{"fromHeight": height, "publicKey": hexed(key.public)} for height, key in rotations]
    with open(path, "w") as f:
        json.dump(net.signer.genesis_file | {"sequencers": net.signer.genesis_file["sequencers"] + listed}, f)
    return path


@scenario
def stolen_key(net, args):
    """The key rotates at block 40, and a thief goes on with the old one. Nodes that missed that are killed amid their recovery (P1, P6, P76)."""
    history(net, balance, 39)
    net.finalize(30)
    new_key, old_file = model.Key(b"\3" * 32), net.genesis
    new_file = genesis_with(net, "rotated", (40, new_key))
    missed, fooled = (Node(net, name, allow_stale_start=True).start() for name in ("missed", "fooled"))
    for node in (missed, fooled):
        node.expect_tip("first")
        node.stop(signal.SIGTERM)
    fooled.start(**ALONE).until(20, bool)
    forged = [net.tip]
    for _ in range(80):
        forged.append(net.signer.seal(forged[-1], balance() | {b"stolen": b"yes"}, weight=10, coded=False))
        fooled.submit("/block", forged[-1].bytes)
    expect(at(fooled, forged[-1]), "rig: the thief was not followed")
    fooled.stop()
    for b in forged[1:]:
        b.valid = False
    net.source.stop(signal.SIGTERM)
    net.genesis, net.signer.sequencer = new_file, new_key
    net.source.start().until(20, bool)
    expect(net.source.submit("/block", forged[1].bytes), "P76 a retired key's block was accepted")
    missed.start(genesis=old_file)
    net.run(balance, 0.3)
    expect(missed.until(90, lambda s: time.sleep(1) or "old-genesis" in missed.tool("doctor").stdout + open(missed.log).read()), "P6 P51 no old-genesis finding")
    expect(missed.status()["head"]["height"] == 39, "P6 went past the rotation", missed.brief())
    missed.stop()
    missed.start().expect_tip("with the new file")
    for i in range(8):
        twin = copy_of(fooled, f"twin{i}").watch()
        for _ in range(i):
            twin.start(**random.choice([ALONE, {}]))
            time.sleep(0.25 * random.random())
            twin.stop()
        if twin.start().expect_tip("after the thief"):
            twin.judge_state([b"stolen", b"balance"], proof=True)
            for b in forged[1::13]:
                with contextlib.suppress(Refused):
                    violation("P1 P76 a retired key's block is served", twin.call("getHeader", block=hexed(b.hash)))
        twin.stop()
    had = missed.status()["head"]["height"]
    missed.stop(signal.SIGTERM)
    expect(net.launch("refused", *missed.command(genesis=old_file)).wait(20) == 78, "P6 P49 started with the older file")
    mistaken = copy_of(missed, "mistaken")
    expect(mistaken.start(genesis=genesis_with(net, "early", (20, new_key)), **ALONE).until(20, bool), "P76 no start with a file that disowns a final block")
    for method in ("getHeader", "getBlock"):
        with contextlib.suppress(Refused):
            violation("P76 a header with a void signature is served", mistaken.call(method, block=hexed(net.tip.ancestor(25).hash)))
    mistaken.stop()
    whole = mistaken.start(**ALONE).until(20, lambda s: s["state"] == "live" and s["head"]["height"] >= had and not s.get("gaps"))
    expect(whole, "P76 a mistaken file has cost blocks", mistaken.brief())
    for node in net.nodes:
        expect(not re.search("banned a peer|on disk is damaged", open(node.log).read()), "P6 P16 P55 a ban, or damage", node.name)


@scenario
def checkpoints(net, args):
    """Checkpoints that are true, false or unknown are added, lowered and removed, with kills amid each start (P2, P7, P69, P81)."""
    history(net, balance, 150)
    rivals = {height: net.signer.seal(net.tip.ancestor(height - 1), tick()) for height in (40, 100, 130)}
    net.finalize(140)
    low, high, unknown = net.tip.ancestor(20), net.tip.ancestor(100), "9000:0x" + "12" * 32
    net.run(balance, 0.2)

    def restart(node, checkpoint):
        for _ in range(random.randint(0, 3)):
            node.stop()
            node.start(checkpoint=checkpoint)
            time.sleep(0.3 * random.random())
            expect(checkpoint not in rivals.values() or not answer(node), "P2 P69 answered before checking its checkpoint")
        node.stop()
        node.news()
        return node.start(checkpoint=checkpoint)
    for first, then in [(high, None), (high, low), (None, high), (low, high), (unknown, None), (unknown, high)] + [(f, r) for f in (None, high) for r in rivals.values()]:
        node, what = Node(net, f"n{len(net.nodes)}").start(checkpoint=first), f"{first} and then {then}"
        before = node.until(2, lambda s: False) if first == unknown else node.expect_tip(what)
        restart(node, then)
        if then in rivals.values():
            expect(node.until(30, lambda s: expect(not answer(node), "P2 P69 answered without its checkpoint", what) and s["state"] == "halted"), "P38 not halted", what, node.brief())
        elif s := node.expect_tip(what):
            expect(s["base"] == before["base"] if before else (s["base"]["height"] >= high.height if then else s["base"]["height"] == 0), "P7 P69 base", what, before, s)
            if then:
                expect(node.call("getHeader", block=then.height)["hash"] == hexed(then.hash), "P69 checkpoint not on its chain", what)
            elif first is high:
                expect(re.search("checkpoint", node.news().split("\n", 1)[1]), "P69 does not say that it keeps its checkpoint")
            if not first:
                expect(restart(node, None).expect_tip(what)["base"]["height"] == 0, "P81 base", what)
        node.stop()


@scenario
def signer_clock(net, args):
    """Blocks are dated a year ahead, a year back, at zero and at the greatest time. All are valid, and nothing lingers (P5, P70)."""
    history(net, balance, 10)
    nodes = [net.source, Node(net, "n0").start().watch(), Node(net, "n1", allow_stale_start=True).start().watch()]
    for clock in [lambda: time.time() + 3e7, lambda: time.time() - 3e7, lambda: 0, lambda: (1 << 63) // 1000 - 10, lambda: (1 << 64) // 1000 - 10]:
        for net.signer.clock in (clock, time.time):
            random.choice(nodes).stop()
            for node in nodes:
                node.up() or node.start().until(20, bool)
            for _ in range(10):
                net.add(balance())
                time.sleep(0.1)
            for node in nodes:
                expect(at(node, net.tip, live=False), "P5 a block's time kept it from the head", node.name, net.tip.time, node.brief())
        net.run(balance, 0.2)
        for node in nodes:
            expect(node.until(15, lambda s: s["state"] == "live" and not s["stale"]), "P70 not live once the times are right", node.name, clock(), node.brief())
        net.pause()


@scenario
def wrong_clock(net, args):
    """Clocks are 2 hours and 400 days wrong, from the start or by a step, and are then set right. These nodes are built with an offset in time.Now (P70)."""
    program = built(net, "tessel-clock")
    net.run(balance, 0.3)
    now, nodes = int(time.time()), []
    for by in (7200, -7200, 400 * 86400, -400 * 86400):
        for since in (0, now + 5):
            nodes.append(node := Node(net, f"n{len(nodes)}", no_udp=random.random() < 0.25).watch())
            node.program, node.launcher = program, ["env", f"WRONG_FROM={since}", f"WRONG_UNTIL={now + 30}", f"WRONG_BY={by}"]
            node.start()
    time.sleep(10)
    for node in random.sample(nodes, 3):
        node.stop()
        node.start()
    time.sleep(max(0, now + 25 - time.time()))
    for node in nodes:
        s = node.status()
        expect(sum(s["peers"].values()) and s["head"]["height"] >= net.tip.height - 10, "P70 a wrong clock cost peers or blocks", node.launcher, node.brief())
        expect(s["state"] == "live", "P70 a wrong clock kept it from going live", node.launcher, node.brief())
    time.sleep(max(0, now + 30 - time.time()))
    for node in nodes:
        expect(node.until(10, lambda s: s["state"] == "live" and not s["stale"]) and answer(node, maxAgeMs=5000), "P70 lingers", node.launcher, node.brief())
    net.pause()
    for node in nodes:  # To a clock that is behind, every block looks newer than the start.
        node.wipe() if random.random() < 0.5 else node.stop()
        node.launcher[1:3] = "WRONG_FROM=0", f"WRONG_UNTIL={now + 3600}"
    history(net, balance, 5)
    for node in nodes:
        node.start()
    for node in nodes:
        expect(at(node, net.tip, live=False) and not node.until(0.5, lambda s: s["state"] == "live"), "P24 P70 a wrong clock passed an old block for new", node.launcher, node.brief())
