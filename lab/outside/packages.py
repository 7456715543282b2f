"""Scenarios about the public packages, which the program in user/ calls as it is told."""
import base64, contextlib, glob, json, os, queue, random, shutil, signal, socket, subprocess, threading, time

import model
from rig import RPC_PORT, SUBMIT_PORT, Node, background, built, counts, hexed, nft, request, say, spoil, unhex, violations
from scenarios import ALONE, at, expect, mixed, scenario


class User:
    """A process of that program. Replies to orders are queued, and all else goes to heard."""

    def __init__(self, net, program, role, heard=None):
        with open(net.dir + "/sequencer.key", "w") as f:
            f.write(f"-----BEGIN PRIVATE KEY-----\n{base64.b64encode(bytes.fromhex('302e020100300506032b657004220420' + '01' * 32)).decode()}\n-----END PRIVATE KEY-----\n")
        with open(f"{net.dir}/{role}.log", "a") as log:
            self.process = subprocess.Popen([program, role, net.genesis, f.name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        net.processes.append(self.process)
        self.replies = queue.Queue()
        background(self.listen, heard)

    def listen(self, heard):
        for line in self.process.stdout:
            if line.endswith(b"\n"):
                (self.replies.put if "op" in (said := json.loads(line)) else heard)(said)
        self.replies.put(None)

    def tell(self, op, **order):
        with contextlib.suppress(OSError):
            self.process.stdin.write(json.dumps({"op": op} | order).encode() + b"\n")
            self.process.stdin.flush()

    def ask(self, op, **order):
        """The reply, or None if the process has ended."""
        self.tell(op, **order)
        return self.replies.get(timeout=120)

    def kill(self):
        self.process.kill()
        self.process.wait()


class Ledger:
    """The blocks that package sequencer has signed. Each must have the root that the model gives."""

    def __init__(self, net):
        self.net, self.encoded, self.cut_short = net, {}, []
        self.confirmed = self.adopted = net.signer.genesis

    def note(self, encoded, parent, writes):
        raw = unhex(encoded)[:246]
        fields, b = model.HEADER.unpack(raw), model.Block()
        b.hash, b.parent, b.height, b.weight, b.root, b.valid = model.H(raw), parent, fields[3], fields[6], fields[11], True
        b.tree, b.keys = model.updated(parent.tree, writes), list(writes)
        expect(fields[4] == parent.hash and b.root == model.root_of(b.tree), "P64 signed on another parent, or a wrong root", b, parent)
        self.net.signer.blocks[hexed(b.hash)], self.encoded[b] = b, encoded
        counts["signed"] += 1
        return b

    def find(self, encoded, node):
        """A block that Open has carried on from. If no reply has named it, it is of an order that was cut short."""
        raw = unhex(encoded)[:246]
        if known := self.net.signer.blocks.get(hexed(model.H(raw))):
            return known
        fields = model.HEADER.unpack(raw)
        if not (parent := self.net.signer.blocks.get(hexed(fields[4]))):
            node.until(20, lambda s: s["head"]["height"] >= fields[3])
            header = node.call("getHeader", block=hexed(fields[4]))
            parent = self.find(header["raw"] + header["signature"][2:], node)
        drafts = [d for height, d in self.cut_short if height == fields[3]]
        counts["found after a kill"] += 1
        return self.note(encoded, parent, next((d for d in drafts if model.root_of(model.updated(parent.tree, d)) == fields[11]), {}))


def spelt(runs, weight=1):
    return {"weight": weight, "pauseMs": random.choice([0, 0, 0, 60]), "runs": [[{"key": hexed(k), "value": hexed(v)} for k, v in run.items()] for run in runs]}


class Signer:
    """Package sequencer with its state and journal on a disk that can lose power, and a node of its own."""

    def __init__(self, net, ledger, program, name, isolated, **flags):
        self.net, self.ledger, self.program, self.isolated = net, ledger, program, isolated
        self.node, self.disk, self.user = Node(net, name + "-node", **flags).start(), net.disk(f"{net.dir}/{name}"), None
        self.make, self.head, self.journal = mixed(12, 300, 0.02), None, self.disk.path + "/journal"
        self.unwinding = self.unwound = None  # the target of an Unwind that has had no reply, and of one that no confirmed block has followed

    def open(self, seconds=60, **settings):
        """Returns the error, if Open still fails by then."""
        deadline = time.time() + seconds
        self.user = User(self.net, self.program, "signer")
        while True:
            r = self.user.ask("open", nodes=[f"{self.node.ip}:{SUBMIT_PORT}"], journal=self.journal, dir=self.disk.path + "/state",
                              stream=random.random() < 0.5, isolated=self.isolated, **settings)
            if "error" not in r:
                break
            if time.time() > deadline:
                self.user.kill()
                return r["error"]
            time.sleep(0.2)
        self.head = self.ledger.find(r["head"], self.node)
        counts["opened"] += 1
        if self.head is self.unwinding:
            self.unwound = self.head
        if self.unwound:
            expect(self.head is self.unwound or self.head.beats(self.ledger.confirmed), "P91 a restart has taken back an Unwind", self.head, self.unwound)
        else:
            expect(not self.ledger.confirmed.beats(self.head), "P64 P68 carries on below a confirmed block", self.head, self.ledger.confirmed)
        self.unwinding = None

    def open_adopting(self, block: model.Block) -> str | None:
        """Is open for a signer whose journal lacks a block. It must first stop, and name that."""
        if self.journal:
            error = self.open(0)
            expect(error and f"adopt {block.height}:{hexed(block.hash)}" in error, "P68 it does not stop at another signer's block", error)
        return self.open(20, adopt=hexed(block.hash))

    def sign(self, op="seal", count=1, weight=1):
        """Returns the reply, or None if the process has ended."""
        blocks = [[self.make() for _ in range(random.randint(1, 3) if op == "seal" else 1)] for _ in range(count)]
        drafts = [{k: v for run in runs for k, v in run.items()} for runs in blocks]
        if not (r := self.user.ask(op, drafts=[spelt(runs, weight) for runs in blocks])):
            self.ledger.cut_short += enumerate(drafts, self.head.height + 1)
            return None
        for encoded, writes in zip(r["sealed"], drafts):
            self.head = self.ledger.note(encoded, self.head, writes)
        if "error" in r:
            counts["errors"] += 1
            self.ledger.cut_short += enumerate(drafts, self.head.height + 1)
        elif self.head.beats(self.ledger.confirmed):
            self.ledger.confirmed = self.net.tip = self.head
            self.unwound = None
        return r

    def work(self):
        """One order, at random."""
        net, draw = self.net, random.random()
        if draw < 0.1:
            return self.user.ask("seal", drafts=[spelt([self.make(), self.make()])], abandon=True)
        if draw < 0.17 and (to := self.head.ancestor(max(net.final.height, self.ledger.adopted.height, self.head.height - random.randint(1, 8)))) in self.ledger.encoded:
            self.unwinding = to
            if r := self.user.ask("unwind", header=self.ledger.encoded[to]):
                counts["unwound"] += 1
                self.unwinding = None
                if "error" not in r:
                    self.head = self.unwound = to
            return r
        if draw < 0.35 and self.head is net.tip and at(net.source, net.tip, 2):
            net.finalize(max(0, net.tip.height - random.choice([0, 3, 10])))
            return self.user.ask("finalize", height=net.final.height)
        return self.sign("extend", random.randint(0, 12)) if draw < 0.45 else self.sign(weight=random.choice([1, 1, 1, 5]))


@scenario
def signer_state(net, args):
    """Package sequencer keeps its state on disk, streams, abandons and unwinds, amid kills and power cuts. Its node is pruned, or with --size 2 a standby takes turns with it (P64, P67, P68)."""
    program, ledger, alone = built(net, "user"), Ledger(net), args.size != 2
    signers = [Signer(net, ledger, program, "a", True, history=1)] if alone else [Signer(net, ledger, program, name, False, history="all") for name in "ab"]
    deadline, signer = time.time() + args.seconds, None
    while time.time() < deadline and not violations:
        last, signer, settings = signer, random.choice(signers), {}
        if last not in (None, signer):  # the operator hands the chain over
            ledger.adopted, settings = last.head, {"adopt": hexed(last.head.hash)}
        if not expect(not (error := signer.open(**settings)), "P68 the sequencer cannot be opened", error, signer.node.brief()):
            return
        how, user = random.choice(["closed", "killed", "killed", "power cut", "node killed", "both killed"]), signer.user
        counts[how] += 1

        def strike():
            if how == "power cut":
                user.process.send_signal(signal.SIGSTOP)
                signer.disk.fail()
            if how in ("node killed", "both killed"):
                signer.node.stop()
                time.sleep(0.2 * (how == "node killed"))
            user.kill()
        if how == "closed":
            expect(all(signer.work() for _ in range(random.randint(0, 20))) and "error" not in user.ask("close"), "P64 the sequencer does not close")
            user.kill()
        else:
            (striker := threading.Timer(1.5 * random.random(), strike)).start()
            while signer.work():
                pass
            striker.join()
            expect(user.process.returncode == -signal.SIGKILL, "P64 the sequencer crashed", open(net.dir + "/signer.log").read()[-600:])
        if how == "power cut":
            signer.disk.mount_again()
        if not signer.node.up():
            signer.node.start()
        if "damage" in args.faults and (files := [p for p in glob.glob(signer.disk.path + "/state/*") if os.path.getsize(p)]):
            spoil(random.choice(files), random.choice(["delete", "truncate", "flip", "flips", "zero"]))
            if error := signer.open(0):  # it may refuse a damaged state, but never sign a wrong root
                counts["damage refused"] += 1
            else:
                signer.sign("extend", 30)
                signer.user.kill()
            shutil.rmtree(signer.disk.path + "/state")
        if not alone:  # What it has signed and not handed over would be a standby's rival, which is for the operator to settle.
            expect(not (error := signer.open()), "P68 the sequencer cannot be opened", error, signer.node.brief())
            if signer.unwound and not error:  # which only a block makes public
                expect("error" not in signer.sign(), "P68 the sequencer does not seal after an Unwind")
            signer.user.kill()
            net.source.until(30, lambda s: s["best"]["weight"] >= signer.head.weight)
    if not violations and expect(not (error := signer.open()), "P68 the sequencer cannot be opened", error):
        signer.sign(weight=1000)
        if expect(at(net.source, signer.head), "P67 a confirmed block never became the head", signer.head, net.source.brief()):
            net.source.judge_all(signer.head)


@scenario
def overtaken_signer(net, args):
    """A signer whose node is down signs blocks that nobody sees, and a standby takes over. It is told which height is final (not with --size 1), and must open again once that is adopted (P68)."""
    program, ledger = built(net, "user"), Ledger(net)
    first, standby = [Signer(net, ledger, program, name, False, history="all") for name in "ab"]
    assert not first.open() and "error" not in first.sign("extend", 5) and at(net.source, first.head)
    first.node.stop()
    assert first.sign()["sealed"] and not standby.open() and "error" not in standby.sign("extend", 10) and at(net.source, standby.head)
    net.finalize(10)
    standby.user.kill()
    assert at(first.node.start(), standby.head, live=False)
    if args.size != 1:
        first.user.ask("finalize", height=10)
    say("the first signer says:", first.sign().get("error"))
    first.user.ask("close")
    expect(not (error := first.open_adopting(standby.head)), "P68 the sequencer cannot be opened", error)


@scenario
def overtaken_unawares(net, args):
    """A signer with no journal (with --size 1, it has one) is cut off, is told the final height of a standby's branch, and signs on. It must open again. This is B945 (P68)."""
    program, ledger = built(net, "user"), Ledger(net)
    first, standby = [Signer(net, ledger, program, name, name == "a", history="all") for name in "ab"]
    if args.size != 1:
        first.journal = ""
    assert not first.open() and "error" not in first.sign("extend", 5) and at(net.source, first.head)
    nft("table ip cut { chain arriving { type filter hook input priority 0; ip saddr %s ip daddr != 127.0.0.1 drop; ip daddr %s ip saddr != 127.0.0.1 drop; }; }" % (first.node.ip, first.node.ip))
    assert not standby.open() and "error" not in standby.sign("extend", 10) and at(net.source, standby.head)
    net.finalize(10)
    standby.user.kill()
    first.user.ask("finalize", height=10)
    assert "error" not in first.sign()
    nft("delete table ip cut")
    assert at(first.node, standby.head, live=False)
    say("the first signer says:", first.sign().get("error"))
    first.user.ask("close")
    expect(not (error := first.open_adopting(standby.head)), "P68 the sequencer cannot be opened", error)


class Reader:
    """Judges the events and answers of one Follower, or one embedded node."""

    def __init__(self, net, keys=(), prefixes=(), allowed=lambda b: b.valid):
        self.net, self.keys, self.prefixes, self.allowed = net, keys, tuple(prefixes), allowed
        self.at = self.final = None

    def selects(self, key):
        return key in self.keys or key.startswith(self.prefixes) or not (self.keys or self.prefixes)

    def heard(self, said):
        if "unverified" in said:
            expect(False, "P22 P62 an honest answer does not verify", said)
        elif "answer" in said:
            b = self.net.block(said["answer"])
            counts["answers"] += 1
            expect(self.allowed(b) and unhex(said["value"]) == model.get(b.tree, unhex(said["key"])), "P62 P65 P87 wrong answer", b, said)
        else:
            self.event(said["event"])

    def event(self, e):
        b, final = self.net.block(e), self.net.block(e["finalized"])
        counts[e["type"]] += 1
        if e["type"] == "rewind":
            fits, now = self.at is not b and self.at.ancestor(b.height) is b, b
        else:
            before, now = (b.parent, b) if e["type"] == "apply" else (b, b.parent)
            changes = {k: model.get(now.tree, k) for k in b.keys if self.selects(k)}
            fits = self.at in (None, before) and sorted(changes.items()) == sorted((unhex(w["key"]), unhex(w["value"])) for w in e["changes"] or [])
        expect(fits and self.allowed(now), "P32 P63 wrong event", e["type"], b, "after", self.at)
        expect(self.net.final_at.get(final.height) is final and now.ancestor(final.height) is final and (not self.final or final.height >= self.final.height),
               "P73 wrong finality in an event", e["type"], b, final, self.final)
        self.at, self.final = now, final


def balance_between(nodes, faulty):
    """A balancer on port 7000 that sends each connection to any node. While faulty() it cuts some, and leaves some silent."""
    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(20000):
                if faulty() and random.random() < 0.02:
                    sink.sendall(data[:random.randrange(len(data))])
                    counts["cuts"] += 1
                    time.sleep(random.choice([0, 0, 0, 3]))
                    break
                sink.sendall(data)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def serve(caller):
        with caller, contextlib.suppress(OSError), socket.create_connection((random.choice(nodes).ip, RPC_PORT)) as node:
            background(pump, node, caller)
            pump(caller, node)
    with socket.create_server(("127.0.0.1", 7000)) as server:
        while True:
            background(serve, server.accept()[0])


@scenario
def balanced(net, args):
    """Followers with filters, and Verifiers, call through a balancer that cuts connections. Its nodes are pruned, damaged, emptied and left on branches that have lost (P62, P63, P73)."""
    program, make, net.lag = built(net, "user"), mixed(10, 300, 0.005), 40
    nodes = [Node(net, f"n{i}", history=history, allow_stale_start=True).start() for i, history in enumerate(["all", "all", 1, 50])]
    deadline, readers = time.time() + args.seconds, []
    background(balance_between, nodes + [net.source], lambda: time.time() < deadline)
    some = [b"k%d" % i for i in range(0, 300, 7)]
    for keys, prefixes in ((), ()), (some, ()), (some, (b"k1", b"k12", b"\0", b"g")), ([b"k5"], [b""]):
        reader = Reader(net, keys, prefixes)
        reader.at, reader.user = net.signer.genesis, User(net, program, "reader", reader.heard)
        reader.user.tell("follow", nodes=["127.0.0.1:7000"], filter={"keys": list(map(hexed, keys)), "prefixes": ["0x" + p.hex() for p in prefixes]})
        readers.append(reader)
    net.run(make, 0.08, 0.15, 35)
    while time.time() < deadline:
        time.sleep(random.random())
        node, how = random.choice(nodes), random.choice(["killed", "cut off", "cut off", "emptied", "damaged"])
        counts[how] += 1
        node.wipe() if how == "emptied" else node.stop()
        if how == "damaged" and (logs := glob.glob(node.dir + "/blocks/*.log")):
            spoil(random.choice(logs), "flips")
        node.start(**ALONE if how == "cut off" else {})
    for node in nodes:
        node.stop()
        node.start()
    time.sleep(3)
    net.pause()
    for reader in readers:
        patience = time.time() + 60
        while reader.at is not net.tip and time.time() < patience and reader.user.replies.empty():
            time.sleep(0.1)
        expect(reader.user.replies.empty(), "P63 the follower gave up", list(reader.user.replies.queue))
        expect(reader.at is net.tip, "P63 the follower is not at the tip", reader.at, net.tip)


@scenario
def changed_rule(net, args):
    """An embedded node, built with the race detector, is closed or killed amid calls and started with other rules. Starts that fail leave nothing open (P65, P87)."""
    program, folder, rules = built(net, "user-race"), net.dir + "/embedded", ["x", "y", "z"]
    net.lag, reader = 0, Reader(net)
    signed, user = [net.add({b"balance": b"0", b"early": b"1"})], User(net, program, "embedder", reader.heard)
    net.finalize(1)
    probe, marks = Node(net, "probe"), {signed[0]: set(), net.signer.genesis: set()}

    def start(rule, **other):
        reader.at, reader.final, reader.allowed = None, None, lambda b: rule not in marks[b]
        return user.ask("start", **{"dir": folder, "listen": f"/ip4/{probe.ip}/udp/7340/quic-v1", "rpc": f"{probe.ip}:{RPC_PORT}", "nodes": [net.bootstrap],
                                    "forbidden": rule, "filter": {"keys": [hexed(b"balance")]}} | other)

    def grow(parent, mark):
        """One more block, which is the heaviest, and may write a key that one rule forbids."""
        b = net.signer.seal(parent, {b"balance": random.randbytes(8)} | ({mark.encode(): b"1"} if mark else {}), weight=net.tip.weight - parent.weight + 1)
        marks[b], net.tip = marks[parent] | {mark}, b
        assert not net.source.submit("/block", b.bytes)
        at(net.source, b)
        signed.append(b)
        return b
    deadline = time.time() + args.seconds
    while time.time() < deadline and not violations:
        rule = random.choice(rules)
        if not expect("error" not in (r := start(rule)), "P87 a start fails", rule, r):
            return
        probe.process = user.process
        allowed = [b for b in signed if rule not in marks[b]]
        good = grow(random.choice(allowed[-3:]), random.choice([None] + [r for r in rules if r != rule]))
        expect(at(probe, good, 40), "P65 P87 not on the best chain that the rule allows", rule, good, probe.brief())
        for _ in range(random.randint(0, 3)):
            grow(random.choice(signed[-4:]), random.choice(rules + [None]))
        time.sleep(0.3 * random.random())
        counts[how := random.choice(["closed", "killed"])] += 1
        if how == "closed":
            expect("error" not in (r := user.ask("close")), "P65 Close fails", r)
        else:
            user.kill()
            user.replies.get()
            user = User(net, program, "embedder", reader.heard)
    probe.process = None
    start(rule), user.ask("close"), time.sleep(3)
    before = user.ask("count")
    for other in 3 * [{"forbidden": "early"}, {"dir": net.source.dir}, {"dir": net.genesis}, {"rpc": f"{net.source.ip}:{RPC_PORT}"}, {"listen": f"/ip4/{net.source.ip}/udp/7340/quic-v1"}]:
        if not expect("error" in start(rule, **other), "P65 P87 a start does not fail", other):
            user.ask("close")
    time.sleep(3)
    after = user.ask("count")
    expect(after["descriptors"] <= before["descriptors"] and after["goroutines"] <= before["goroutines"], "P65 a failed start left something open", before, after)
    expect("DATA RACE" not in open(net.dir + "/embedder.log").read(), "P65 a data race")


class Socket:
    """A WebSocket that carries any calls. It checks the order of the frames that it is sent."""

    def __init__(self, node):
        self.socket = socket.create_connection((node.ip, RPC_PORT), 60)
        self.file = self.socket.makefile("rb")
        self.socket.sendall(f"GET / HTTP/1.1\r\nHost: {node.ip}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                            f"Sec-WebSocket-Key: {base64.b64encode(bytes(16)).decode()}\r\n\r\n".encode())
        while self.file.readline().strip():
            pass

    def send(self, value, kind=0x81):
        data = json.dumps(value).encode()
        size = bytes([0x80 | len(data)]) if len(data) < 126 else b"\xfe" + len(data).to_bytes(2, "big") if len(data) < 1 << 16 else b"\xff" + len(data).to_bytes(8, "big")
        self.socket.sendall(bytes([kind]) + size + bytes(4) + data)

    def read(self, size):
        if len(data := self.file.read(size)) < size:
            raise ConnectionError("closed")
        return data

    def receive(self):
        parts = []
        while True:
            kind, size = self.read(2)
            data = self.read(size if size < 126 else int.from_bytes(self.read(2 if size == 126 else 8), "big"))
            if kind == 0x88:
                raise ConnectionError(data[2:].decode())
            if kind == 0x89:
                self.socket.sendall(bytes([0x8a, 0x80 | len(data)]) + bytes(4) + data)
            elif kind != 0x8a:
                expect(kind & 0x7f == (not parts), "P32 a frame out of order", kind)
                parts.append(data)
                if kind & 0x80:
                    counts["messages in pieces"] += len(parts) > 1
                    return json.loads(b"".join(parts))


@scenario
def one_socket(net, args):
    """Subscriptions come and go on one WebSocket among calls, batches and pings, while reorgs undo blocks that deleted megabytes. Every call gets its own reply (P30 to P32, P73, P78)."""
    node, large, small = Node(net, "n0", memory="32MiB" if args.size == 1 else "1GiB").start(), [b"large%d" % i for i in range(90)], mixed(10, 300, 0)
    net.lag, deadline = 20, time.time() + args.seconds

    def make():
        draw = random.random()
        return small() | ({k: None for k in large} if draw < 0.05 else {k: random.randbytes(60000) for k in random.sample(large, 12)} if draw < 0.6 else {})

    def any_call(id, readers):
        draw, keys = random.random(), random.sample(large, random.choice([1, 40]))
        if draw < 0.4 and len(readers) > 3:
            return request("unsubscribe", {"subscription": random.choice(list(readers))}, id)
        if draw < 0.4:
            return request("subscribe", {"topic": "changes"} | random.choice([{}, {"prefixes": [hexed(b"large")]}, {"keys": list(map(hexed, keys))}]), id)
        return request("getBlock", {}, id) if draw < 0.6 else request("getState", {"keys": list(map(hexed, keys))}, id)

    def converse(ws, readers):
        ws.send("ping", 0x89)
        calls = {id: any_call(id, readers) for id in range(random.choice([1, 1, 1, 3, 30]))}
        ws.send(list(calls.values()))
        while "method" in (message := ws.receive()):
            notice = message["params"]
            if expect(notice["subscription"] in readers, "P30 a notification of no subscription") and "result" in notice:
                readers[notice["subscription"]].event(notice["result"])
        if not expect(type(message) is list and [r["id"] for r in message] == list(calls), "P30 not a reply for each call", len(calls), message):
            raise ConnectionError("lost track")
        for r in message:
            method, params = calls[r["id"]]["method"], calls[r["id"]]["params"]
            counts[f"refused {r['error']['code']}" if "error" in r else "replies"] += 1
            if "error" in r:
                expect(-32005 <= r["error"]["code"] <= -32001, "P30 another code", r)
            elif method == "tessel_subscribe":
                readers[r["result"]] = Reader(net, list(map(unhex, params.get("keys", []))), map(unhex, params.get("prefixes", [])))
            elif method == "tessel_unsubscribe":
                expect(r["result"] == bool(readers.pop(params["subscription"], None)), "P30 unsubscribe", r)
            elif method == "tessel_getState":
                expect(r["result"]["values"] == [hexed(model.get(net.block(r["result"]).tree, unhex(k))) for k in params["keys"]], "P21 wrong answer")
    net.run(make, 0.2, 0.15, 8)
    node.expect_tip("first")
    while time.time() < deadline:
        ws, readers = Socket(node), {}
        try:
            while time.time() < deadline:
                converse(ws, readers)
                time.sleep(0.5 * random.random())
        except OSError as e:
            say("the connection ended:", e)
            counts["connections ended"] += 1
        ws.socket.close()
