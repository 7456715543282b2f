"""Scenarios with peers that lie, withhold, crowd or crawl, and with links that are slow or replay packets."""
import contextlib, json, os, random, re, select, signal, socket, time

import model
from peer import *
from rig import PEER_PORT, Node, background, counts, hexed, nft, say
from scenarios import answer, at, balance, expect, files, history, mixed, only, scenario, tick


def address(i):
    return f"127.{10 + i % 80}.{i // 80 % 250}.1"


def keep_only(net, node, friend):
    """Drops all packets between a node and every other but one. The rig's own peers can still reach it."""
    others = ", ".join(n.ip for n in net.nodes if n not in (node, friend))
    nft("table ip apart { chain arriving { type filter hook input priority 0; ip saddr %s ip daddr { %s } drop; ip daddr %s ip saddr { %s } drop; }; }" % (node.ip, others, node.ip, others))


def flipped(data):
    place = random.randrange(len(data))
    return data[:place] + bytes([data[place] ^ 1 << random.randrange(8)]) + data[place + 1:]


def bans(node):
    time.sleep(1.5)  # a report can be a second old
    return {ban["id"]: ban for ban in json.loads(node.tool("status", "--json").stdout).get("bans", [])}


def heavy_branch(net, parent, length, flaw_at=None):
    net.dead_forks += [parent.height] * (parent.height < net.final.height)
    for i in range(length):
        parent = net.signer.seal(parent, balance(), weight=100000 if i == length - 1 else 1, flaw="root" if i == flaw_at else None, coded=False)
    return parent


class Liar:
    """Dials a node again and again, claims every block of a chain, and answers in one bad way. Its snapshots are the source's."""

    # What an honest node might also do, and so must never be banned for.
    SIGNED = ["silent", "busy", "not-held", "slow-refusal", "drip", "headers-only", "invalid-branch", "dead-branch", "withheld-branch", "old-tip", "old-certificates", "unfinished"]
    UNSIGNED = ["payload", "header", "certificate", "snapshot", "snapshot-entry", "snapshot-block", "empty", "swapped", "garbage", "chunk"]

    def __init__(self, net, node, index, way):
        self.net, self.node, self.index, self.way, self.seed, self.ids = net, node, index, way, os.urandom(32), set()
        self.tip = {"invalid-branch": lambda: heavy_branch(net, net.tip, 6, 2), "dead-branch": lambda: heavy_branch(net, net.final.ancestor(net.final.height // 2), 80),
                    "withheld-branch": lambda: heavy_branch(net, net.tip, 100), "old-tip": lambda: net.final.parent}.get(way, lambda: None)()
        background(self.run)

    def run(self):
        while self.node in self.net.nodes:
            with contextlib.suppress(OSError):
                if self.way in self.UNSIGNED:  # it has been banned
                    self.seed, self.index = os.urandom(32), self.index + 41
                peer = Peer(self.net, self.node, address(self.index), self.handle, self.seed, hello={8: 1 << 62})
                self.ids.add(peer.id)
                while peer.admitted() and not peer.closed.is_set() and self.node in self.net.nodes:
                    self.boast(peer)
                    peer.closed.wait(1)
                peer.close()
            time.sleep(0.05 if self.way in self.SIGNED else 0.5)

    def boast(self, peer):
        tip, spans, signer = self.tip or self.net.tip, {1: 1, 2: 1 << 40}, self.net.signer
        peer.send(STATUS, {1: tip.bytes[:310], 3: spans, 4: spans, 5: True, 6: True})
        peer.send(ANNOUNCE, {1: tip.bytes[:310]})
        if self.way == "old-certificates":
            for height in random.choices(range(signer.genesis.height + 1, self.net.final.height + 1), k=20):
                peer.send(FINALITY, {1: signer.certificate(self.net.final.ancestor(height))})
        elif self.way == "certificate":
            peer.send(FINALITY, {1: (raw := signer.certificate(tip)[:96]) + signer.sequencer.sign(model.H(raw))})
        elif self.way == "garbage":
            peer.stream(random.choice([CONTROL, LIVE, BULK]), framed(bytes([random.randrange(1, 47)]) + random.randbytes(random.choice([1, 9, 400]))))
        elif self.way == "chunk":
            manifest = signer.segments(tip, model.runs_of([(b"balance", b"never signed")]))[0][:model.MANIFEST_BYTES]
            peer.send(CHUNK, {1: manifest + bytes(121) + random.randbytes(-(-int.from_bytes(manifest[58:62], "big") // 32))})

    def truth(self, kind, fields):
        blocks, id = self.net.signer.blocks, first(fields, 1)
        if kind == GET_HEADERS:
            b, low, headers = blocks.get(hexed(first(model.fields_of(first(fields, 2, b"")), 2, b"")), self.tip or self.net.tip), first(fields, 3), []
            b = b.ancestor(low + first(fields, 4) - 1)
            while b.height >= max(low, 1):
                headers, b = [b.bytes[:310]] + headers, b.parent
            return headers and (HEADERS, {1: id, 2: headers})
        if kind == GET_PAYLOADS:
            bodies, diffs = [], []
            for want in map(model.fields_of, fields[2][:1 if self.way == "drip" else None]):
                b = blocks[hexed(first(want, 2))]
                if sum(map(len, bodies + diffs)) + len(b.bytes) - 310 > 1 << 20:
                    break
                bodies, diffs = bodies + [b.bytes[310:346]] * first(want, 3), diffs + [b.bytes[346:]] * first(want, 4)
            return PAYLOADS, {1: id, 2: bodies, 3: diffs}
        with contextlib.suppress(OSError), contextlib.closing(Peer(self.net, self.net.source, address(random.randrange(20000)))) as upstream:
            upstream.admitted(3)
            reply = upstream.reply(upstream.request(kind, fields), 3)
            counts["chunks from the source" if reply and reply[0] == SNAPSHOT else "chunks that the source did not give"] += 1
            return reply and reply[0] == SNAPSHOT and (SNAPSHOT, reply[1] | {1: id})

    def handle(self, peer, kind, fields):
        way, id = self.way, first(fields, 1)
        if kind not in (GET_HEADERS, GET_PAYLOADS, GET_SNAPSHOT):
            return
        counts["asked of " + way] += 1
        if way == "silent" or way in ("headers-only", "withheld-branch") and kind != GET_HEADERS:
            return
        time.sleep(1.5 * (way in ("slow-refusal", "drip")))
        if way in ("busy", "not-held", "slow-refusal") or not (truth := self.truth(kind, fields)):
            return peer.send(REFUSAL, {1: id, 2: way == "busy", 3: 10})
        kind, reply = truth
        if way == "unfinished":
            whole = framed(bytes([kind]) + encode(reply))
            peer.stream(BULK, whole[:-1])
            peer.closed.wait(20)
            return peer.stream(BULK, whole[-1:])
        if (way, kind) in [("payload", PAYLOADS), ("header", HEADERS), ("snapshot", SNAPSHOT)]:
            parts = reply[2] if kind == HEADERS else reply[3] or reply[2]
            place = random.randrange(len(parts))
            parts[place] = flipped(parts[place] or b"0")
        elif (way, kind) == ("snapshot-entry", SNAPSHOT):
            start = 18 + 32 * (chunk := reply[3][0])[17]
            reply[3] = chunk[:start] + model.encode_diff(list(model.decode_diff(chunk[start:]))[:-1])
        elif (way, kind) == ("snapshot-block", SNAPSHOT):
            b = self.net.final.parent
            reply[2], reply[3] = {1: b.height, 2: b.hash}, b.height.to_bytes(8, "big") + reply[3][0][8:]
        elif way == "swapped" and kind != SNAPSHOT:
            reply |= {n: reply[n][::-1] for n in (2, 3) if n in reply}
        peer.send(kind, {1: id} if way == "empty" else reply)


def among_liars(net, args, ways):
    """The liars have each node to themselves for a while, and then one slow honest peer can be reached."""
    net.keep, make = True, mixed(10, 20000, 0.003)
    history(net, make, 400)
    net.run(make, 0.3, 0.05, 5)
    honest = Node(net, "honest", history="all", upload_limit="1MB").start()
    where, deadline = honest.expect_tip("honest")["addresses"][0], time.time() + args.seconds

    def work(node, checkpoint):
        keep_only(net, node, honest)
        liars = [Liar(net, node, i, way) for i, way in enumerate(ways)]
        while time.time() < deadline:
            node.wipe()
            node.flags = {"checkpoint": checkpoint and net.final, "memory": "64MiB", "bootstrap": None, "allow_net": honest.ip + "/32"}
            node.start().until(random.choice([1, 4]), lambda s: False)
            for _ in range(2):
                node.stop()
                if not node.start(bootstrap=where).expect_tip("among liars", 150):
                    return
                counts["recoveries"] += 1
                time.sleep(2)
                banned = bans(node)
                counts["bans"] += len(banned)
                for id, way in [(where.split("/")[-1], "honest")] + [(id, liar.way) for liar in liars if liar.way in Liar.SIGNED for id in list(liar.ids)]:
                    expect(id not in banned, "P4 P55 banned for what an honest node might do", way, banned.get(id))
                expect(node.peak() <= 64 + 256, "P50 memory", node.peak())
                expect("on disk is damaged" not in node.news(), "P16 P53 a liar made a sound disk look damaged")
                answer(node, net.keys[:500])
    for thread in [background(work, node, i) for i, node in enumerate([Node(net, f"n{i}").watch() for i in range(2)])]:
        thread.join()


@scenario
def liars(net, args):
    """New and restarted nodes have one slow honest peer, and 24 that withhold, crawl, or offer signed branches that are invalid or dead (P4, P41, P53, P55)."""
    among_liars(net, args, Liar.SIGNED * 2)


@scenario
def liars_unsigned(net, args):
    """The same among 20 that forge headers, certificates, payloads, chunks and state, and come back under new names (P1, P41, P46, P53)."""
    among_liars(net, args, Liar.UNSIGNED * 2)
    expect(counts["bans"], "P46 no liar was banned")


def joined(net, node, i, **how):
    with contextlib.suppress(OSError):
        if (peer := Peer(net, node, address(i), **how)).admitted():
            peer.send(STATUS, {})
            return peer


@scenario
def protocol(net, args):
    """Odd requests each get one right reply, unknown kinds and fields cost nothing, and a ban survives a power cut (P54, P61, P66)."""
    net.keep = True
    history(net, mixed(5, 3000), 100)
    net.finalize()
    node, disk = Node(net, "disk/n0", history="all", allow_stale_start=True), net.disk(net.dir + "/disk")
    node.log = net.dir + "/n0.log"
    node.start().expect_tip("first")
    peer, odd = joined(net, node, 0), lambda: random.choice([0, 1, 2, 40, 99, 100, 101, 2048, 1 << 32, (1 << 63) - 1, 1 << 63, (1 << 64) - 1])
    ref = lambda: random.choice([{1: (b := net.tip.ancestor(random.randint(0, 100))).height, 2: b.hash}, {1: odd(), 2: b.hash}, {1: odd(), 2: random.randbytes(32)}])
    asked = []
    for _ in range(40):
        peer.stream(random.choice([CONTROL, LIVE, BULK]), framed(bytes([random.randrange(100, 256)]) + random.randbytes(500)))
        batch = [random.choice([(GET_HEADERS, {2: ref(), 3: odd(), 4: random.choice([0, 1, 50, 2048]), 5: random.random() < 0.5}), (GET_HOLDERS, {2: odd()}),
                                (GET_PAYLOADS, {2: [ref() | {3: random.random() < 0.8, 4: random.random() < 0.8} for _ in range(random.choice([0, 1, 1, 30]))], 3: True}),
                                (GET_SNAPSHOT, {2: odd(), 3: odd(), 4: random.choice([0, 1, 8, 64])})]) for _ in range(20)]
        ids = [peer.request(kind, fields | {90: 1} if kind != GET_HOLDERS else fields) for kind, fields in batch]
        peer.send(CANCEL, {1: random.choice(ids)})
        for id, (kind, fields) in zip(ids, batch):
            if not expect((reply := peer.reply(id)) and reply[0] in (REFUSAL, kind + 1), "P66 no reply", kind, fields, peer.goodbye, re.findall(".*ban.*", node.news())):
                return
            counts["refusals" if reply[0] == REFUSAL else "answers"] += 1
            if reply[0] == HEADERS:
                expect(reply[1][2] == [net.tip.ancestor(fields[3] + i).bytes[:310] for i in range(len(reply[1][2]))], "P53 P66 wrong headers", fields)
            elif reply[0] == PAYLOADS:
                wanted = [net.signer.blocks.get(hexed(want.get(2))) for want in fields[2] if want[4]]
                expect(all(b and b.bytes[346:] == diff for b, diff in zip(wanted, reply[1].get(3, []))), "P53 P66 wrong diffs", fields)
        asked += ids
    time.sleep(1)
    expect(all(peer.replies[id].empty() for id in asked), "P66 two replies")
    expect(not bans(node), "P55 P66 banned for an odd request")
    peer.send(ANNOUNCE, {1: net.signer.seal(net.tip, tick()).bytes[:246] + bytes(64)})
    expect(peer.closed.wait(10) and 3500 < bans(node)[peer.id]["until"] / 1000 - time.time() <= 3600, "P46 P61 a forger is not banned for an hour")
    time.sleep(args.size or 15)
    expect(not node.tool("peers", "ban", model.peer_id(seed := os.urandom(32))).returncode, "P61 tessel peers ban")
    node.process.send_signal(signal.SIGSTOP)
    disk.fail()
    node.stop()
    disk.mount_again()
    expect(node.start(bootstrap=None).until(20, lambda s: s["peers"]["outbound"]), "P61 the address book was lost")
    expect(not joined(net, node, 1, seed=peer.seed) and not joined(net, node, 2, seed=seed) and joined(net, node, 3), "P61 a ban was lost")


def stays_at_tip(net, node, seconds, what):
    """Asks the node until the time is up. It must always be live, and have every block that the rig began to submit 5 s ago."""
    deadline = time.time() + seconds
    while time.time() < deadline:
        s, b = node.status(), net.tip
        while getattr(b, "submitted", b.time / 1000) > time.time() - 5:
            b = b.parent
        if not expect(s and s["state"] == "live" and s["head"]["height"] >= b.height, what, f"tip {net.tip.height}", node.brief()):
            return
        time.sleep(0.2)


@scenario
def quiet_spell(net, args):
    """A node learns of six blocks whose first is withheld. It must refuse only if they span over 6 s, and not for the quiet spell before them (P25, P26)."""
    net.lag = 0
    for before, amid in (7, 0), (0, 7):
        history(net, tick, 5)
        time.sleep(before)
        withheld = net.tip = net.signer.seal(net.tip, tick(), coded=False)
        joined(net, net.source, before).send(ANNOUNCE, {1: withheld.bytes[:310]})
        time.sleep(amid + 0.5)
        for _ in range(5):
            net.add(tick(), coded=False)
        expect(bool(net.source.until(5, lambda s: s["state"] != "live")) == bool(amid), "P25 P26 refuses for a burst, or not for a long run", amid, net.source.brief())
        net.source.submit("/block", withheld.bytes)


def full():
    return balance() | {b"L%d" % i: random.randbytes(65000) for i in range(15)}


@scenario
def phantoms(net, args):
    """Strangers and peers announce frames that they never finish. The node must keep its honest peer, its memory and the tip (P50, P54, P55)."""
    net.run(full, 1.5)
    node = Node(net, "n0", memory="64MiB").start().watch()
    node.expect_tip("first")

    def haunt(i):
        while node in net.nodes:
            with contextlib.suppress(OSError):
                peer = Peer(net, node, address(i), hello={} if i % 2 else {1: b""} if i % 8 == 0 else {4: 0})
                peer.admitted(2)
                if i % 3 == 0:
                    peer.yamux(DATA, 0, BULK, random.choice([200000, 16 << 20, (1 << 32) - 1]))
                else:
                    peer.stream(random.choice([BULK, LIVE, CONTROL]), varint(1100000) + bytes([random.choice([PAYLOADS, 200])]) + bytes(1000000))
                counts["unfinished frames"] += 1
                peer.closed.wait(8)
                peer.close()
            time.sleep(1)
    for i in range(120):
        background(haunt, i)
    stays_at_tip(net, node, args.seconds, "P55 P42 strangers kept it from the tip")
    expect(node.peak() <= 64 + 256, "P50 memory", node.peak())
    expect(not (lost := re.findall(f".*{net.bootstrap[-8:]}.*memory.*|.*memory.*{net.bootstrap[-8:]}.*", node.news())), "P55 dropped its honest peer", lost[:1])


@scenario
def unsigned_flood(net, args):
    """On a still chain, peers send junk, old certificates and addresses outside --allow-net. Nothing may be written but the address book, or dialled (P54, P58)."""
    net.keep = True
    history(net, balance, 100)
    net.finalize()
    node = Node(net, "n0", allow_stale_start=True, allow_net="127.96.0.0/11", memory="64MiB").start()
    hidden = Node(net, "hidden", allow_stale_start=True, **only(node)).start()
    hidden.expect_tip("first")
    nft("table ip flood { counter forbidden { }; chain leaving { type filter hook output priority 0; ip daddr { 127.250.0.0/16, 10.0.0.0/8 } counter name forbidden; }; }")
    time.sleep(5)
    before, deadline = files(node), time.time() + args.seconds
    expect(not joined(net, hidden, 0), "P58 a hidden node admitted a stranger")

    def tempt(peer, kind, fields):
        if kind == GET_ADDRESSES:
            endpoints = [bytes(random.choice([(127, 250), (10, 1)])) + random.randbytes(2) + PEER_PORT.to_bytes(2, "big") for _ in range(64)]
            peer.send(ADDRESSES, {1: first(fields, 1), 2: [model.Key(os.urandom(32)).public + e for e in endpoints]})
            counts["addresses offered"] += 64
        elif kind == ADDRESSES:
            expect(all(a[32:36] != socket.inet_aton(hidden.ip) for a in fields.get(2, [])), "P58 a hidden node's address was passed on")

    def flood(i):
        while time.time() < deadline:
            peer = joined(net, node, random.randrange(20000), handle=tempt, hello={5: PEER_PORT, 11: bytes([127, 250, 0, i + 1])})
            with contextlib.suppress(OSError):
                peer and peer.send(GET_ADDRESSES, {1: i % 2})
                while peer and time.time() < deadline:
                    b, number = net.tip.ancestor(random.randint(1, 40)), lambda: random.getrandbits(random.choice([1, 6, 16, 32, 64]))
                    peer.send(*random.choice([(FINALITY, {1: net.signer.certificate(b)}), (ANNOUNCE, {1: b.bytes[:310]}), (STATUS, {1: b.bytes[:310], 4: {1: 1, 2: number() | 1}, 7: True})] +
                                             [(random.choice([18, 21, 22, 23, 34, 35, 44, 45, 46]), {n: number() for n in random.sample(range(1, 8), i % 4)})] * 3))
                    counts["messages"] += 1
                    time.sleep(0.01)
            time.sleep(0.2)
    for thread in [background(flood, i) for i in range(16)]:
        thread.join()
    changed = {os.path.relpath(path, node.dir) for path, _ in files(node).items() ^ before.items()}
    expect(all(name.startswith("peers") for name in changed), "P54 unsigned messages caused a write", changed)
    expect(node.up() and answer(node) and node.peak() <= 64 + 256 and os.path.getsize(node.log) < 200_000, "P50 P54 after a flood", node.brief(), os.path.getsize(node.log))
    expect("packets 0 " in nft("list counter ip flood forbidden"), "P58 dial outside --allow-net")


@scenario
def slow_relay(net, args):
    """A node's link has 24 kbit/s, and it lacks a block of 130 KB while tiny ones are signed. That must come in three times what the link needs. This was B266 (P41)."""
    first = net.add({b"L%d" % i: random.randbytes(65000) for i in range(2)}, coded=False)
    net.lag = 0
    net.run(tick, (args.size or 1000) / 1000)
    node = Node(net, "n0", **slow_proxy(net.source, 3000, 3000)).start()
    expect(node.until(3 * 130000 / 3000, lambda s: time.sleep(0.2) or s["head"]["height"] >= first.height), "P41 a slow peer was not enough", node.brief())


@scenario
def slow_askers(net, args):
    """Eighty peers each take a block of 500 KB at 128 kbit/s, and ping every 5 s. None may be dropped, and all must get it (P47, P83)."""
    ask_slowly(net, 80, pings=True)


@scenario
def quiet_askers(net, args):
    """The same with five, which answer each ping as soon as it reaches them, and send none of their own (P83)."""
    ask_slowly(net, 5, pings=False)


def ask_slowly(net, count, pings):
    b = net.add({b"L%d" % i: random.randbytes(62500) for i in range(8)}, keep=True, coded=False)
    net.run(tick, 1)

    def ask(i):
        if not (peer := joined(net, net.source, i, rate=16000)):
            return counts.update(["not admitted"])
        id, reply = peer.request(GET_PAYLOADS, {2: {1: 1, 2: b.hash, 4: True}, 3: True}), None
        for _ in range(30):
            with contextlib.suppress(OSError):
                pings and peer.send(PING, {1: 1})
                if (reply := peer.reply(id, 5)) and reply[0] == REFUSAL:
                    time.sleep(1)
                    id = peer.request(GET_PAYLOADS, {2: {1: 1, 2: b.hash, 4: True}, 3: True})
                elif reply or peer.closed.is_set():
                    break
        counts["served"] += bool(expect(reply and reply[1].get(3) == [b.bytes[346:]], "P83 a slow asker was not served", i, peer.goodbye, peer.closed.is_set()))
    for thread in [time.sleep(0.05) or background(ask, i) for i in range(count)]:
        thread.join()
    expect(counts["not admitted"] <= count // 4, "rig: too few were admitted")


@scenario
def crowded(net, args):
    """Sybils fill and churn the slots of a new node's only honest peer, and of a node with --max-peers. The first must get a seat, and the second keep its limit (P46, P55, P85)."""
    history(net, balance, 200)
    net.run(balance, 0.5)
    friend, capped = Node(net, "friend", history="all").start(), Node(net, "capped", max_peers=8).start()
    where = friend.expect_tip("first")["addresses"][0]
    capped.expect_tip("first")

    def crowd(node, i):
        while node in net.nodes:
            peer = joined(net, node, i, hello={12: i % 4 == 0})
            counts["sybils admitted" if peer else "sybils refused"] += 1
            peer.closed.wait(60) or peer.close() if peer else time.sleep(3 * random.random())
    for i in range(360):
        background(crowd, capped if i % 12 == 0 else friend, i)
        time.sleep(0.02)
    say("the friend has", friend.brief()["peers"])
    for node in (nodes := [Node(net, f"n{i}", bootstrap=where) for i in range(3)]):
        keep_only(net, node, friend)
        node.start().watch()
    for _ in range(100):
        expect(sum((s := capped.status())["peers"].values()) <= 8, "P46 more peers than --max-peers", s["peers"])
        time.sleep(0.1)
    for node in nodes + [capped]:
        node.expect_tip("P55 P85 beside a crowded peer", 150)


def through(node, port):
    """The node's address, by way of a port of the rig's."""
    return re.sub(r"/ip4/.*?/udp/\d+", f"/ip4/127.8.0.1/udp/{port}", node.until(10, bool)["addresses"][0])


def slow_proxy(node, port, rate):
    """Carries TCP to a node, and its replies at so many bytes a second."""
    listener = socket.create_server(("127.8.0.1", port))

    def pump(source, sink, rate):
        with contextlib.suppress(OSError), source, sink:
            while data := source.recv(1000 if rate else 65536):
                time.sleep(len(data) / rate) if rate else None
                sink.sendall(data)

    def serve():
        while True:
            near, far = listener.accept()[0], socket.socket()
            counts[f"connections to {port}"] += 1
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            far.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            with contextlib.suppress(OSError):
                far.connect((node.ip, PEER_PORT))
                background(pump, near, far, None)
                background(pump, far, near, rate)
    background(serve)
    return {"bootstrap": through(node, port), "pin": through(node, port), "hidden": True, "no_udp": True, "allow_net": "127.8.0.1/32"}


@scenario
def slow_link(net, args):
    """A node's only peer is behind 32 or 64 kbit/s of TCP, and has a block of 260 KB. It must come within three times what the link needs (P41, P83)."""
    net.add({b"L%d" % i: random.randbytes(65000) for i in range(4)}, coded=False)

    def work(rate):
        node = Node(net, f"at{rate}", allow_stale_start=True, **slow_proxy(net.source, rate, rate)).start()
        expect(at(node, net.tip, 3 * 260000 / rate), "P41 a slow peer was not enough", rate, node.brief())
    for thread in [time.sleep(0.5) or background(work, rate) for rate in (4000, 8000)]:
        thread.join()


@scenario
def slow_link_running(net, args):
    """The same at 64 to 256 kbit/s, with a block of 1 MB, while a tiny block is signed every --size ms. The peer must never drop the node (P41, P42, P83)."""
    first = net.add(full(), coded=False)
    net.lag = 0
    net.run(tick, (args.size or 2000) / 1000)

    def work(rate):
        node = Node(net, f"at{rate}", **slow_proxy(net.source, rate, rate)).start()
        expect(node.until(2 * 980000 / rate + 10, lambda s: time.sleep(0.2) or s["head"]["height"] >= first.height), "P41 a slow peer was not enough", rate, node.brief())
        expect(counts[f"connections to {rate}"] == 1, "P83 a slow node was dropped", rate, counts[f"connections to {rate}"])
    time.sleep(10)
    for thread in [time.sleep(0.5) or background(work, rate) for rate in (8000, 16000, 32000)]:
        thread.join()


@scenario
def dripped(net, args):
    """A node with a checkpoint returns to an honest peer that has pruned its next block, and a liar that drips such blocks. It must skip (P43, P82)."""
    net.keep, net.lag = True, 5
    history(net, balance, 70)
    net.finalize()
    node = Node(net, "n0", checkpoint=net.final, allow_stale_start=True).start()
    node.expect_tip("first")
    node.stop(signal.SIGTERM)
    history(net, balance, 800)
    net.run(balance, 0.4)
    node.may_skip = True
    peer = Node(net, "peer", history=20).start()
    where = peer.expect_tip("peer")["addresses"][0]
    keep_only(net, node, peer)
    node.watch().start(bootstrap=where)
    Liar(net, node, 0, "drip")
    node.expect_tip("P82 beside a peer that drips", 200)
    expect("come too slowly" in open(node.log).read(), "P82 did not skip for slowness")


@scenario
def replayed(net, args):
    """Every packet between two nodes may be repeated, altered, or sent again later to the other port. The link must hold, with no ban (P55, P60)."""
    near, far = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    near.bind(("127.8.0.1", 4000))
    far.bind(("127.8.0.2", 4000))

    def relay():
        caller, seen = None, []
        while True:
            for s in select.select([near, far], [], [])[0]:
                data, sender = s.recvfrom(65536)
                caller = sender if s is near and not caller else caller
                out, to = (far, (net.source.ip, PEER_PORT)) if s is near else (near, caller)
                seen = seen[-500:] + [(data, out, to)]
                if len(seen) > 30 and random.random() < 0.2:
                    old, old_out, old_to = random.choice(seen)
                    out.sendto(flipped(data), to)
                    old_out.sendto(old, random.choice([old_to, (node.ip, PEER_PORT) if old_out is near else old_to]))
                    counts["forged or repeated"] += 2
                out.sendto(data, to)
    where = through(net.source, 4000)
    node = Node(net, "n0", bootstrap=where, pin=where, hidden=True, allow_net="127.8.0.1/32")
    background(relay)
    net.run(lambda: balance() | {b"L": random.randbytes(60000)}, 0.3)
    node.start().watch().expect_tip("first")
    began = time.time()
    stays_at_tip(net, node, args.seconds, "P60 forged packets kept it from the tip")
    ages = [c["ageMs"] / 1000 for c in node.call("report")["connections"]]
    expect(ages and ages[0] > time.time() - began - 2 and not bans(node) and not bans(net.source), "P55 P60 the link did not hold", ages)
