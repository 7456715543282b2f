"""Scenarios about lost files, slow starts, long stalls of finality and subscribers amid reorgs."""
import contextlib, glob, itertools, os, random, re, shutil, signal, time

import model
from freshness import lose_index, lose_records, lose_the_last_blocks, stopped_at_100
from rig import GONE, NOT_LIVE, RECORDS, Node, Refused, background, counts, hexed, nft, say, shell, spoil, subscription, unhex, violation, within
from scenarios import ALONE, answer, at, balance, copy_of, expect, files, history, mixed, newest_log, only, received, scenario, tick


def feed(net, node, parent, make, blocks):
    """Signs blocks for one node alone, and returns the last."""
    for _ in range(blocks):
        parent = net.signer.seal(parent, make(), coded=False)
        expect(not (reply := node.submit("/block", parent.bytes)), "P57 submission refused", reply)
    return parent


def largest(node, pattern):
    return max(glob.glob(f"{node.dir}/{pattern}"), key=os.path.getsize)


@scenario
def db_after_crash(net, args):
    """After a kill, the tools that read change nothing, unwind keeps to finality, and an altered export is refused (P3, P19, P75)."""
    history(net, mixed(10, 3000), 100)
    node = Node(net, "n0", allow_stale_start=True).start()
    node.expect_tip("first")
    net.finalize(90)
    node.until(20, lambda s: s["finalized"]["height"] == 90)
    node.stop()
    for pattern in (None, "state/*.extents", "state/*.values", "state/manifest", "blocks/*.log", "blocks/MANIFEST"):
        twin = copy_of(node, f"twin{len(net.nodes)}")
        if pattern and glob.glob(f"{twin.dir}/{pattern}"):
            spoil(largest(twin, pattern), "flips")
        before = files(twin)
        for command in ("stats", "check", "check"):
            code, output = twin.db(command)
            changed = [path for path, _ in files(twin).items() ^ before.items()]
            expect(not changed, "P75 db " + command + " changed the directory", pattern, sorted(set(changed)))
            before = files(twin)
        expect(code == 0 if not pattern else code or pattern != "blocks/*.log", "P16 P19 db check", pattern, output)
    expect(node.db("unwind", "--to", 89)[0], "P19 unwound below finality")
    expect(not node.db("export", export := net.dir + "/export")[0] and not node.db("unwind", "--to", 95)[0], "P19 export or unwind failed")
    expect((s := node.start(**ALONE).until(20, bool))["finalized"]["height"] == 90 and s["head"]["height"] == 95, "P19 after an unwind", s)
    data = open(export, "rb").read()
    for place in [None] + [random.randrange(low, high) for low, high in [(16, 48), (64, 224), (224, 31224), (31224, len(data))] for _ in range(4)]:
        with open(export, "wb") as f:
            f.write(data if place is None else data[:place] + bytes([data[place] ^ 1]) + data[place + 1:])
        twin = Node(net, f"twin{len(net.nodes)}", allow_stale_start=True, **ALONE)
        expect(bool((result := twin.db("import", export))[0]) == (place is not None), "P3 import", place, result)
        twin.start().until(20, bool)
        twin.judge_status()
        answer(twin, net.keys[:50])
        twin.wipe()


@scenario
def state_files(net, args):
    """An archive that has never had a peer loses one file of its state. It must mend that alone, and never answer from below its head (P13, P72, P79)."""
    node = Node(net, "n0", history="all", allow_stale_start=True, bootstrap=None).start()
    node.until(20, bool)
    tip = feed(net, node, net.tip, lambda: balance() | {b"k%d" % random.randrange(20000): random.randbytes(60) for _ in range(300)}, 80)
    node.certify(tip.ancestor(60))
    at(node, tip)
    node.stop(signal.SIGTERM)
    keys = [k for k, _ in model.entries(tip.tree)]
    for pattern, how in itertools.product(["manifest", "manifest.spare", "*.extents", "*.values", "*.history", "*.pages", "*.mirror"], ["delete", "truncate", "flips"]):
        twin, what = copy_of(node, f"twin{len(net.nodes)}"), f"{how} {pattern}"
        spoil(path := largest(twin, "state/" + pattern), how)
        twin.start().until(30, bool)
        for _ in range(120):
            answers = [answer(twin, keys[i:i + 1000]) for i in range(0, len(keys), 1000)]
            expect(all(a["height"] >= 80 for a in answers if a), "P72 answered below its former head", what)
            if all(answers):
                break
            time.sleep(0.5)
        expect(all(answers) and twin.status()["base"]["height"] == 0, "P79 did not mend its state alone", what, twin.brief())
        twin.stop(signal.SIGTERM)
        if "manifest" in pattern or how != "flips":  # a flipped bit may be in a record that is no longer needed
            expect(os.path.basename(path) in (log := twin.news()), "P13 the file was not named", what, log[-600:])
            expect(not (result := twin.db("check"))[0], "P13 P79 still damaged", what, result)
        twin.wipe()


@scenario
def named_losses(net, args):
    """One file that a cleanly stopped node needs is deleted or halved. The node must name it in a warning, and come back (P13, P18)."""
    history(net, balance, 200)
    net.run(tick, 0.2)
    node = Node(net, "n0", history="all").start()
    node.expect_tip("first")
    node.stop(signal.SIGTERM)
    cases = itertools.product(["blocks/FORMAT", "blocks/MANIFEST", "blocks/*.log", "state/manifest", *RECORDS], ["deleted", "halved"])
    for pattern, how in [*cases, ("state/*.values", "deleted"), ("state/*.pages", "deleted")]:
        twin = copy_of(node, f"twin{len(net.nodes)}")
        path = newest_log(twin) if pattern.endswith(".log") else largest(twin, pattern)
        os.remove(path) if how == "deleted" else os.truncate(path, os.path.getsize(path) // 2)
        twin.start().expect_tip(f"{pattern} {how}")
        warnings = re.findall("level=(?:WARN|ERROR).*", open(twin.log).read())
        expect(any(os.path.basename(path) in line for line in warnings), "P13 the file was not named", pattern, how, warnings)
        twin.wipe()


@scenario
def spills(net, args):
    """A node is killed or loses power while it replays a window from disk. It must keep what it had shown, and open its port within 10 s (P8, P74)."""
    history(net, mixed(large=0.1), args.history)
    net.run(tick, 0.5)
    node, disk = Node(net, "disk/n0", memory="32MiB", history=10), net.disk(net.dir + "/disk")
    node.log, spilling = net.dir + "/n0.log", lambda: os.path.exists(node.dir + "/state/window.spill")
    node.start().watch()
    while counts["kills"] < 10 and node.until(60, lambda s: spilling() or s["state"] == "live") and node.status()["state"] != "live":
        time.sleep(random.choice([0.02, 0.1, 0.7]) * random.random() * bool(counts["kills"]))
        node.stop()
        counts["kills"] += 1
        if random.random() < 0.5:
            disk.fail()
            disk.mount_again()
        expect(node.start().until(10, bool), "P74 no status 10 s after a start amid spilled windows")
    expect(counts["kills"], "rig: no fault struck amid a spilled window")
    node.expect_tip("after the kills")
    sound(node, "after the kills")


@scenario
def both_checkpoints(net, args):
    """A pruned node loses state/manifest and its spare. It must recover, and not by fetching its sound state again (P13, P18)."""
    history(net, lambda: {b"k%d" % random.randrange(1 << 30): random.randbytes(500) for _ in range(400)}, 100)
    history(net, tick, 100)
    net.finalize()
    net.run(tick, 0.3)
    node = Node(net, "n0", checkpoint=net.final).start()
    node.expect_tip("first")
    node.stop(signal.SIGTERM)
    shell(f"rm {node.dir}/state/manifest {node.dir}/state/manifest.spare")
    if node.start().expect_tip("P18 without either"):
        answer(node, net.keys[:500])
        expect(received(node) < 5e6, "P13 a sound state of 20 MB was fetched again", received(node))


@scenario
def unmendable(net, args):
    """A pruned node without a checkpoint has its state damaged, and no peer has the old blocks. It must name a checkpoint that mends it (P7, P71)."""
    make = lambda: {b"k%d" % random.randrange(1 << 30): random.randbytes(2000) for _ in range(150)}
    node, peer, net.lag = Node(net, "n0", history=10).start(), Node(net, "peer", history=150).start(), 10
    for blocks in [make] + [lambda: {b"filler%d" % i: random.randbytes(65536) for i in range(5)}] * 7:  # enough for both to prune
        history(net, blocks, 100)
        for n in (node, peer):
            n.caught_up(live=False)
    node.stop(signal.SIGTERM)
    for path in glob.glob(node.dir + "/state/*.extents"):
        spoil(path, "flips")
    os.truncate(path, os.path.getsize(path) // 2)
    history(net, tick, 50)
    net.run(tick, 0.5)
    named = lambda s: re.search(r"--checkpoint (\d+:0x[0-9a-f]{64})", s.get("reason", ""))
    s = node.start(**only(peer)).until(90, lambda s: named(s) or s["state"] == "live")
    say(node.brief())
    if expect(s and s["base"]["height"] == 0, "P7 P71 names no checkpoint", node.brief()) and named(s):
        node.stop()
        expect(node.start(checkpoint=named(s)[1], **only(peer)).caught_up(90) and answer(node, net.keys[:1000]), "P71 its checkpoint does not mend it", node.brief())
        expect(received(node) < 28e6, "P71 nothing of a state of 30 MB was kept", received(node))


@scenario
def unsupplied_header(net, args):
    """A node at the tip of a running chain loses a file, and knows a heavier header that nobody supplies. Its refusal must lapse (P25, P26)."""
    lose_a_file_below_a_header(net, copied=False)


@scenario
def unsupplied_copy(net, args):
    """The same in a copy of its directory (P25, P26)."""
    lose_a_file_below_a_header(net, copied=True)


def lose_a_file_below_a_header(net, copied):
    history(net, tick, 20)
    net.lag = 0
    net.run(tick, 0.3)
    node, gone = Node(net, "n0").start(), Node(net, "gone").start()
    node.expect_tip("first")
    node.until(30, lambda s: sum(s["peers"].values()) == 2)
    gone.stop()
    node.submit("/block", net.signer.seal(net.signer.seal(net.tip, tick()), tick(), weight=10000, coded=False).bytes)
    node.stop(signal.SIGTERM)
    expect(node.start().caught_up(40), "P25 a sound node refuses for a header alone", node.brief())
    node.stop(signal.SIGTERM)
    node = copy_of(node, "copy") if copied else node
    os.remove(node.dir + "/state/manifest")
    expect(node.start().caught_up(45), "P25 P26 refuses at the tip for a header that nobody supplies", node.brief())


@scenario
def lost_blocks(net, args):
    """A node loses blocks/, or gets another directory's. It must keep its base, and list as gaps all that it lacks (P7, P14, P18, P81)."""
    history(net, balance, 300)
    net.finalize()
    net.run(balance, 0.2)
    donors = [Node(net, f"donor{i}", history="all", checkpoint=c).start() for i, c in enumerate([None, net.final])]
    bases = [donor.expect_tip("first")["base"] for donor in donors]
    time.sleep(3)
    for donor in donors:
        donor.stop(signal.SIGTERM)

    def work(own, blocks):
        twin, what = twins[own, blocks], f"state of donor{own}, blocks of {blocks}"
        shutil.rmtree(twin.dir + "/blocks")
        if blocks is not None:
            shutil.copytree(donors[blocks].dir + "/blocks", twin.dir + "/blocks")
        if s := twin.start().expect_tip(what):
            expect(s["base"] == bases[own] or own == 1, "P7 P81 base", what, s)
            expect(twin.until(90, lambda s: not s.get("gaps")), "P14 gaps stay", what, twin.brief())
            answer(twin, net.keys[:200])
            twin.stop()
            expect(not (result := twin.db("check"))[0], "P14 blocks are missing but not listed", what, result)
    twins = {case: copy_of(donors[case[0]], f"twin{i}") for i, case in enumerate([(0, None), (1, None), (0, 1), (1, 0)])}
    for thread in [background(work, *case) for case in twins]:
        thread.join()


@scenario
def slow_start(net, args):
    """A node starts while the disk of blocks/, or of state/, is frozen. /livez must answer, and a call must end within about 10 s (P74)."""
    history(net, balance, 50)
    net.run(balance, 0.3)
    for folder in ("blocks", "state"):
        node = Node(net, folder + "-frozen")
        disk = net.disk(f"{net.dir}/{folder}")
        node.start().expect_tip("first")
        node.stop()
        shell(f"mv {node.dir}/{folder} {disk.path}/ && ln -s {disk.path}/{folder} {node.dir}/{folder} && fsfreeze -f {disk.path}")
        try:
            node.start()
            time.sleep(3)
            expect((node.get("/livez"), node.get("/readyz")) == (200, 503), "P74 /livez and /readyz at a slow start", folder)
            began = time.time()
            try:
                node.call("getState", keys=["0x01"])
                violation("P24 answered at a slow start")
            except (Refused, *GONE) as e:
                expect(getattr(e, "code", None) == NOT_LIVE and time.time() - began < 12, "P74 a call at a slow start", folder, e, time.time() - began)
        finally:
            shell(f"fsfreeze -u {disk.path}")
        node.expect_tip("thawed")


@scenario
def long_stall(net, args):
    """Finality stalls for --size blocks, more than a node keeps in memory. Every height is answered, over a kill, a reorg and certificates there (P77)."""
    net.lag, size, node = 0, args.size or 70000, Node(net, "n0", memory="64MiB", history=10)
    net.source.stop()
    blocks = [net.tip]
    for i in range(size):
        blocks.append(net.signer.seal(blocks[-1], {b"k%d" % (i % 3000): b"%d" % i}, coded=False))
    with open(export := net.dir + "/export", "wb") as f:
        f.write(b"tessel/archive\0\3" + net.tip.hash + (1).to_bytes(8, "big") + size.to_bytes(8, "big") + bytes(160))
        f.writelines([b.bytes[:310] for b in blocks[1:]] + [b.bytes[310:] for b in blocks[1:]])
    expect(not (result := net.source.db("import", export))[0], "P19 import", result)
    net.tip = blocks[-1]
    net.source.start().expect_tip("imported", 120)
    net.run(tick, 0.5)

    def every_height(what):
        if node.expect_tip(what, 180):
            for height in [net.final.height, net.final.height + 1, net.tip.height - 3] + [random.randint(net.final.height, net.tip.height - 3) for _ in range(10)]:
                try:
                    node.until(10, lambda s: s["state"] == "live")
                    node.judge_state([b"k%d" % random.randrange(3000)], height, proof=True)
                except Refused as e:
                    violation("P26 P77 refused", what, height, e)
            expect(node.peak() <= 64 + 256, "P50 memory", what, node.peak())
        say(what, "done")
    node.start()
    every_height("a stall")
    node.stop()
    node.start()
    every_height("a kill")
    net.finalize(500)
    node.until(30, lambda s: s["finalized"]["height"] == 500)
    every_height("a certificate far below")
    with net.lock:
        net.add(tick(), blocks[1000], weight=2 * size)
    history(net, tick, 10)
    every_height("a reorg far below")


class Mirror:
    """A subscriber to every change, which must hold the signed state after each event, and never be cut off."""

    def __init__(self, net, node):
        self.net, self.at, self.events = net, net.signer.genesis, subscription(node.ip, {"topic": "changes", "after": [hexed(net.signer.genesis.hash)]})
        expect("result" in (reply := next(self.events)), "P33 subscription refused", reply)
        background(self.follow)

    def follow(self):
        with contextlib.suppress(OSError):
            for n in self.events:
                if not expect("result" in n, "P78 a subscriber that keeps up was cut off", n):
                    return
                b, undo = self.net.block(c := n["result"]), c["type"] == "undo"
                expect(self.at is (b if undo else b.parent), "P32 in order", self.at, c["type"], b)
                to = b.parent if undo else b
                expect({unhex(w["key"]): unhex(w["value"]) for w in c["changes"] or []} == {k: model.get(to.tree, k) for k in b.keys}, "P32 changes", c["type"], b)
                self.at = to
                counts[c["type"]] += 1

    def reaches(self, block, seconds=60):
        deadline = time.time() + seconds
        while self.at is not block and time.time() < deadline:
            time.sleep(0.02)
        return expect(self.at is block, "P32 P78 a subscriber did not reach the tip", self.at, block)


@scenario
def forced_undo(net, args):
    """Certificates force reorgs to lighter branches, one past a block that deleted 50 MB. Subscribers must get every undo (P37, P78)."""
    net.lag = 0
    history(net, balance, 5)
    node = Node(net, "n0", allow_stale_start=True, history=10, memory="256MiB").start()
    node.expect_tip("first")
    mirrors, large = [Mirror(net, n) for n in (node, node, net.source)], [b"L%d" % i for i in range(750)]
    for round in range(12):
        if round == 11:
            for i in range(0, len(large), 15):
                net.add({k: random.randbytes(65536) for k in large[i:i + 15]}, coded=False)
                all(m.reaches(net.tip) for m in mirrors)
        light = net.tip
        for _ in range(random.choice([1, 3, 20])):
            net.add(balance() | dict.fromkeys(large), weight=100)
        if not all(m.reaches(net.tip) for m in mirrors):
            return
        for _ in range(random.choice([1, 5, 40])):
            light = net.add(balance(), light)
        net.tip = light
        net.finalize(light.height)
        if not all(m.reaches(light) for m in mirrors):
            return


@scenario
def paused(net, args):
    """A certificate for a block that a node lacks rules its head out. It must refuse and send no event until it has that branch (P23, P32, P37)."""
    history(net, balance, 20)
    node = Node(net, "n0", allow_stale_start=True).start()
    node.expect_tip("first")
    mirror, branch = Mirror(net, node), [net.tip.ancestor(10)]
    mirror.reaches(net.tip)
    for _ in range(5):
        branch.append(net.signer.seal(branch[-1], balance(), coded=False))
    node.certify(branch[-1])
    for _ in range(30):
        expect(not answer(node), "P23 P37 answered at a head that finality rules out")
        expect(mirror.at is net.tip, "P32 an event while not live", mirror.at)
        time.sleep(0.1)
    for b in branch[:0:-1]:
        net.source.submit("/block", b.bytes)
    expect(at(node, branch[-1]), "P37 not on the lighter, final branch", node.brief())
    mirror.reaches(branch[-1])


def sound(node, what):
    found = re.search(".*(on disk is damaged|lost data|must be fetched).*", node.news() + str(node.brief()))
    return expect(not found, "P16 a sound disk is said to have lost data", what, found and found[0])


@scenario
def missed_reorgs(net, args):
    """While nodes are down, a branch of large blocks replaces theirs and becomes final. They are killed all through catching up, and after pruning (P8, P9, P16)."""
    net.lag, deadline = 0, time.time() + args.seconds
    nodes = [Node(net, f"n{i}", allow_stale_start=True, history=random.choice([1, 20]), memory=memory).watch() for i, memory in enumerate(["32MiB", "1GiB", "1GiB"])]

    def each(work):
        for thread in [background(work, node) for node in nodes]:
            thread.join()

    def kills(node):
        for _ in range(random.randint(1, 5)):
            stage, height = random.choice(["headers", "headers", "diffs"]), random.randint(fork.height, net.final.height)
            node.start().until(random.choice([0.2 * random.random(), 10, 10]), lambda s: s["saved"][stage] >= height)
            node.stop()
            counts["kills"] += 1
        node.start().expect_tip("after a missed reorg")
    while time.time() < deadline:
        history(net, balance, 5)
        net.finalize(net.tip.height)
        fork = net.tip
        history(net, balance, random.choice([10, 150]))
        each(lambda node: (node.up() or node.start(), node.expect_tip("the first branch"), node.stop(random.choice([signal.SIGTERM, signal.SIGKILL]))))
        net.tip = fork
        for _ in range(random.choice([5, 160, 160])):
            net.add(tick(), coded=False, padding=random.choice([0, 900000]))
        net.finalize(net.tip.height - random.randint(0, 3))
        net.source.until(30, lambda s: s["head"]["hash"] == hexed(net.tip.hash))
        each(kills)
        for _ in range(random.choice([0, 80])):
            net.add(tick(), coded=False, padding=900000)
        each(lambda node: (node.expect_tip("later"), time.sleep(1), node.stop(), node.start(**ALONE).until(20, bool), time.sleep(0.5), sound(node, "alone"), node.stop()))


@scenario
def half_linked(net, args):
    """A node is killed when it has linked a certificate only part of the way down to its own branch, which has lost. Its disk is sound (P16, P26)."""
    history(net, balance, 50)
    net.finalize(10)
    node = Node(net, "n0", allow_stale_start=True, **only(net.source)).start()
    node.expect_tip("first")
    node.stop(signal.SIGTERM)
    net.reorg(40, balance, 60)
    net.finalize(30)
    peer = Node(net, "peer", allow_stale_start=True, checkpoint=net.final).start()
    peer.expect_tip("peer")
    net.finalize(60)
    peer.until(10, lambda s: s["finalized"]["height"] == 60)
    node.start(**only(peer)).until(20, lambda s: s["head"]["height"] < 50)
    time.sleep(2)
    node.stop()
    node.start().expect_tip("with an archive", 30)
    sound(node, "half linked")


@scenario
def tools_keep_finality(net, args):
    """`db unwind` keeps a certificate below its height, `db export` keeps the record of a loss, and a restart keeps a halt beyond a gap (P19, P36, P38, P72)."""
    node = Node(net, "n0", allow_stale_start=True)
    logs = stopped_at_100(net, node)
    twin = copy_of(node, "unwound", **ALONE)
    twin.start().until(20, bool)
    twin.certify(net.signer.seal(net.signer.seal(net.tip.ancestor(68), tick()), tick()))
    twin.stop(signal.SIGTERM)
    twin.db("unwind", "--to", 80)
    twin.start().until(3, lambda s: s["state"] == "live")
    expect(twin.status()["certified"]["height"] == 70 and not answer(twin), "P19 P36 db unwind forgot a certificate", twin.brief())

    for lost in (), RECORDS:
        lose_the_last_blocks(twin := copy_of(node, f"exported{len(lost)}"), logs)
        lose_index(twin)
        lose_records(twin, lost)
        twin.db("check", "--repair")
        twin.db("export", twin.dir + ".export")
        twin.start(**ALONE).until(5, lambda s: s["state"] == "live")
        expect(twin.up() and not answer(twin), "P72 answered below its former head after db export", lost, twin.brief())

    twin, parent = copy_of(node, "halted", **ALONE), net.signer.seal(net.signer.seal(net.tip, tick()), tick())
    twin.start().until(20, bool)
    for b in (parent, weightless := net.signer.seal(parent, tick(), weight=0)):
        twin.submit("/block", b.bytes)
    with contextlib.suppress(Refused):
        twin.certify(weightless)
    if twin.until(5, lambda s: s["state"] == "halted"):
        twin.stop(signal.SIGTERM)
        expect(twin.start().until(5, lambda s: s["state"] == "halted"), "P38 no longer halted", twin.brief())


@scenario
def pruned_after_reorg(net, args):
    """A pruned node is killed amid a reorg that it had missed, catches up, prunes, and is killed again. It must have all that it reported (P8, P16)."""
    history(net, tick, 160)
    net.finalize(10)
    node = Node(net, "n0", allow_stale_start=True, history=20, **only(net.source)).start()
    node.expect_tip("first")
    node.stop(signal.SIGTERM)
    net.tip = net.final
    for _ in range(250):
        net.add(tick(), coded=False, padding=1000000)
    net.finalize(250)
    at(net.source, net.tip)
    node.start().until(20, lambda s: s["saved"]["headers"] >= 250 and s["head"]["height"] < 160)
    node.stop()
    node.start().expect_tip("the other branch")
    for _ in range(80):
        net.add(tick(), coded=False, padding=1000000)
        time.sleep(0.1)
    node.expect_tip("later")
    time.sleep(2)
    node.stop()
    expect(at(node.start(**ALONE), net.tip, 15), "P8 head fell at a restart", node.brief())
    sound(node, "alone")


@scenario
def full_first_starts(net, args):
    """A new node fails up to three starts on a disk with a few pages free. Once there is room it must answer, and report no damage. This is B610 (P16, P26)."""
    history(net, tick, 5)
    for pages in ([1], [2], [3], [1, 2], [1, 2, 3]):
        node = Node(net, f"n{len(net.nodes)}", allow_stale_start=True)
        os.makedirs(node.dir, exist_ok=True)
        shell(f"mount -t tmpfs tmpfs {node.dir}")
        for n in pages:
            shell(f"mount -o remount,size={4096 * n} {node.dir}")
            node.start().until(10, lambda s: False)
            node.stop()
        shell(f"mount -o remount,size=3g {node.dir}")
        expect(node.start().caught_up(30), "P26 a sound node refuses", pages, node.brief())
        node.stop(signal.SIGTERM)
        expect(not re.search("damaged|older copy", log := node.news()), "P16 sound disk called damaged", pages, log[-600:])
        shell(f"umount {node.dir}")


def served(node, heights):
    """The heights whose blocks the node serves, each checked against the model."""
    def serves(height):
        with contextlib.suppress(Refused, *GONE):
            node.judge_block(height)
            return True
    return [height for height in heights if serves(height)]


@scenario
def read_outage(net, args):
    """Reads of blocks/ fail for a few seconds under an archive that has no peer, while it runs or starts, and no byte changes. By its next start it must have every block that it had confirmed (P8, P13, P67). Needs strace."""
    for error, starting in [(None, False), ("ENOMEM", False), ("EIO", False), ("ENOMEM", True), ("EIO", True)]:
        node = Node(net, f"n{len(net.nodes)}", history="all", allow_stale_start=True, bootstrap=None).start()
        node.until(30, bool)
        tip = feed(net, node, net.signer.genesis, balance, 60)
        node.certify(tip.ancestor(50))
        expect(at(node, tip), "rig: not at block 60", node.brief())
        paths = [word for path in glob.glob(node.dir + "/blocks/*") for word in ("-P", path)]
        strace = ["strace", "-fqq", "-o", "/dev/null", *paths, "-e", "trace=read,pread64", *["-e", f"inject=read,pread64:error={error}"] * bool(error)]
        if starting:
            node.stop(signal.SIGTERM)
            node.launcher = strace + ["-D"]
            node.start()
            node.launcher = []
        else:
            net.launch("strace", "timeout", "3", *strace, "-p", str(node.process.pid))
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            served(node, [random.choice([20, 55])])
            time.sleep(0.1)
        node.stop(signal.SIGTERM)
        expect(at(node.start(), tip, 15, live=False) and len(served(node, range(1, 61))) == 60, "P13 P67 sound blocks were given up", error, "at a start" * starting, node.brief())
        node.stop()


@scenario
def lost_and_left(net, args):
    """A block that nobody else has is damaged, and its branch loses and then wins again. The node must follow the best chain that it has whole (P25, P26, P39)."""
    def run(when):
        node = Node(net, "n" + when, allow_stale_start=True, bootstrap=None).start()
        node.until(30, bool)
        fork, mark = feed(net, node, net.signer.genesis, tick, 10), random.randbytes(32)
        lost = feed(net, node, fork, lambda: {b"mark": mark}, 1)
        expect(at(node, lost), "rig: not at the block", node.brief())

        def damage():
            with open(newest_log(node), "r+b") as f:
                f.seek(f.read().index(mark))
                f.write(bytes([mark[0] ^ 1]))
            served(node, [lost.height])
            time.sleep(1)
        when == "head" and damage()
        node.submit("/block", (rival := net.signer.seal(fork, tick(), weight=2, coded=False)).bytes)
        expect(at(node, rival), "rig: no reorg", node.brief())
        when == "left" and damage()
        time.sleep(7)
        node.submit("/block", net.signer.seal(feed(net, node, lost, tick, 5), tick(), weight=1000, coded=False).bytes)
        time.sleep(1)
        expect(at(node, rival, 25), "P25 refuses for a branch whose block nobody supplies", when, node.brief())
        expect(at(node, tip := feed(net, node, rival, tick, 2), 15, live=False), "P39 does not follow the best chain that it has whole", when, tip.height, node.brief())
        node.submit("/block", lost.bytes)
        expect(node.until(15, lambda s: s["head"]["height"] == 17 and s["state"] == "live"), "P13 P39 not mended by the block", when, node.brief())
    for thread in [background(run, when) for when in ("head", "left")]:  # when the damage is done, and found
        thread.join()


@scenario
def skipped_reorg(net, args):
    """A node is cut off while its last blocks are replaced, and then fetches the state anew. A `heads` subscriber must be told that they have gone (P31).
    Its peer is an archive (--size 1), is pruned (2) or has begun at a late checkpoint, which the node is given too (3). With 4 the node has no checkpoint, and with 5 a late one and a pruned peer.
    With --faults damage the node's state is spoilt during the cut."""
    net.lag = 0
    history(net, mixed(100, 3000, 0), 20)
    net.finalize(10)
    peer = Node(net, "peer", history=20 if args.size in (2, 5) else "all").start()
    node = Node(net, "n0", checkpoint=args.size != 4 and net.final, history=1, allow_stale_start=True, **only(peer)).start()
    assert at(node, old := net.tip) and node.until(10, lambda s: s["finalized"]["height"] == 10)
    node.stop(signal.SIGTERM)
    cut(peer, node)
    net.reorg(5, balance)
    history(net, tick, args.history)
    net.finalize(net.tip.height - 5)
    if args.size == 3:
        peer.stop()
        key = open(peer.dir + "/node.key", "rb").read()
        peer.wipe()
        os.mkdir(peer.dir)
        with open(peer.dir + "/node.key", "wb") as f:
            f.write(key)
        peer.start(checkpoint=net.final)
    if args.size in (3, 5):
        node.flags["checkpoint"] = net.final
    net.run(balance, 1)
    assert peer.caught_up() and peer.until(20, lambda s: s["finalized"]["height"] == net.final.height) and node.start().until(30, bool)
    hears_reorg(net, node, old, "damage" in args.faults and "flips")


def cut(peer, node):
    nft(f"table inet cut {{\n chain in {{\n type filter hook input priority 0\n ip saddr {peer.ip} ip daddr {node.ip} drop\n }}\n}}")


def hears_reorg(net, node, old, damage):
    """Subscribes to a node that is cut off at an old head, and ends the cut. Each notification must follow from the last."""
    heard = []

    def listen():
        with contextlib.suppress(OSError):
            for notice in subscription(node.ip, {"topic": "heads"}):
                heard.append(notice)
    background(listen)
    time.sleep(1)
    assert within(30, lambda: heard) and at(node, old, live=False)
    if damage:
        for path in [p for kind in ["extents", "values"] + ["history", "pages", "mirror"] * (damage == "empty") for p in glob.glob(f"{node.dir}/state/*.{kind}")]:
            spoil(path, damage)
        with contextlib.suppress(Refused):
            node.judge_all(old)
        assert node.until(10, lambda s: s["state"] != "live")
    nft("delete table inet cut")
    node.expect_tip("after the cut", 90)
    time.sleep(5)
    notices = [n["result"] for n in heard[1:] if "result" in n]
    say("base", node.brief()["base"], "heard", [(n["type"], n["height"], [r["height"] for r in n.get("removed", [])][:9]) for n in notices[:4]], [n["error"] for n in heard if "error" in n])
    last = old
    expect(notices or "error" in heard[-1], "P31 a subscriber has heard nothing")
    for notice in notices:
        b, removed = net.block(notice), [net.block(r) for r in notice.get("removed", [])]
        kept = removed[0].parent if removed else last
        expect(b.ancestor(kept.height) is kept and (not removed or removed[-1] is last), "P31 a subscriber was not told of a reorg", "after", last, "came", notice["type"], b, "removed", removed)
        first = net.block(notice["added"][0]) if notice.get("added") else b
        whole = first.parent is kept or first is kept or not removed and b.height > kept.height + 64
        expect(whole or first.height == node.brief()["base"], "P31 a subscriber was not told of every block", "after", last, "came", notice["type"], first)
        last = b


@scenario
def replayed_reorg(net, args):
    """A node without a checkpoint replays --history blocks to mend its state, while a certificate takes the chain to a lighter branch (with --size 1, a heavier one).
    A `heads` subscriber must be told which blocks have gone (P31)."""
    net.lag, blocks = 0, [net.tip]
    net.source.stop()
    for i in range(args.history):
        blocks.append(net.signer.seal(blocks[-1], {b"k%d" % (i % 3000): b"%d" % i}, coded=False))
    with open(export := net.dir + "/export", "wb") as f:
        f.write(b"tessel/archive\0\3" + net.tip.hash + (1).to_bytes(8, "big") + args.history.to_bytes(8, "big") + bytes(160))
        f.writelines([b.bytes[:310] for b in blocks[1:]] + [b.bytes[310:] for b in blocks[1:]])
    assert not net.source.db("import", export)[0]
    net.tip = fork = blocks[-1]
    assert net.source.start().caught_up(120)
    net.finalize()
    node = Node(net, "n0", memory="32MiB", history=1, allow_stale_start=True, **only(net.source)).start()
    for _ in range(5):
        old = net.add(balance(), weight=1 if args.size == 1 else 1000)
    assert at(node, old, 120) and node.until(10, lambda s: s["finalized"]["height"] == fork.height)
    node.stop(signal.SIGTERM)
    cut(net.source, node)
    net.tip = fork
    for _ in range(30 if args.size == 1 else 3):
        net.add(tick())
    net.finalize(net.tip.height - 1)
    assert node.start().until(30, bool)

    def go_on():
        node.until(60, lambda s: s["head"]["hash"] == hexed(net.tip.hash))
        net.lag = 1
        net.run(balance, 0.2)
    background(go_on)
    hears_reorg(net, node, old, "empty")
