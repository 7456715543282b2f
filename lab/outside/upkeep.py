"""Scenarios about what a directory keeps, what a node says of its health, patched sectors and the cap on upload. They are run by hand."""
import contextlib, glob, json, os, random, re, shutil, signal, subprocess, time
from argparse import Namespace

from rig import ENTRIES, GONE, NOT_LIVE, Net, Node, Refused, background, counts, hexed, nft, say, spoil, violation, within
from scenarios import answer, expect, history, mixed, only, scenario, settle


def findings(node: Node) -> set[str]:
    with contextlib.suppress(Refused, *GONE):
        return {finding["code"] for finding in node.call("report")["findings"]}
    return set()


def explained(node: Node) -> Node:
    """Watches the node, and holds each report that shows it not ready to have a finding (P51)."""
    def poll() -> None:
        while node in node.net.nodes:
            time.sleep(0.05)
            with contextlib.suppress(Refused, *GONE):
                if (r := node.call("report"))["state"] != "live" or r["stale"]:
                    counts["reports while not ready"] += 1
                    expect(r["findings"], "P51 not ready, and no finding", node.name, r["state"], r.get("reason"), r["stale"])
    background(poll)
    return node.watch()


def fill(net: Net, megabytes: int) -> list[bytes]:
    keys = [b"big%d" % i for i in range(megabytes * 1000)]
    for i in range(0, len(keys), 900):
        net.add({key: random.randbytes(1000) for key in keys[i:i + 900]}, coded=False)
    history(net, mixed(), 100)
    return keys


@scenario
def remembered(net: Net, args: Namespace) -> None:
    """An archive with state history has more blocks than the default keeps. It is started without its flags, after power cuts and lost files (P17)."""
    blocks, disk = [net.tip], net.disk(net.dir + "/disk")
    for i in range(46000):
        blocks.append(net.signer.seal(blocks[-1], {b"k%d" % (i % 300): random.randbytes(3000)}, coded=False))
    with open(export := net.dir + "/export", "wb") as f:
        f.write(b"tessel/archive\0\3" + net.tip.hash + (1).to_bytes(8, "big") + (len(blocks) - 1).to_bytes(8, "big") + net.signer.certificate(blocks[-1]))
        f.writelines([b.bytes[:310] for b in blocks[1:]] + [b.bytes[310:] for b in blocks[1:]])
    net.source.stop()
    expect(not (result := net.source.db("import", export))[0], "P19 import", result)
    os.remove(export)
    net.tip, net.final, net.final_at, net.lag = blocks[-1], blocks[-1], dict(enumerate(blocks)), 10
    net.source.start().expect_tip("imported", 120)
    net.run(mixed(), 0.1, 0.05, 5)
    node = explained(Node(net, "n0"))
    node.dir = disk.path + "/data"
    node.start(history="all", state_history=100).expect_tip("first", 240)
    deadline = time.time() + args.seconds
    while time.time() < deadline:
        node.stop(signal.SIGTERM) if (how := random.choice(["cut", "term", "lose", "lose", "check"])) == "term" else node.process.send_signal(signal.SIGSTOP)
        if how == "cut":
            disk.fail()
        node.stop()
        if how == "cut":
            disk.mount_again()
        elif how == "check":
            node.db("check", "--repair")
        elif how == "lose":
            node.forgive()
            for name in (how := random.sample(["blocks/MANIFEST", "blocks/FORMAT", "blocks.record0", "blocks.record1", "state/manifest"], random.randint(1, 4))):
                with contextlib.suppress(FileNotFoundError):
                    os.remove(f"{node.dir}/{name}")
        if not node.start().expect_tip(how, 120):
            return
        time.sleep(3)
        try:
            for height in random.sample(range(1, 2700), 20):
                node.judge_block(height)
            node.judge_state([b"k1", b"k2"], node.status()["finalized"]["height"] - 80, proof=True)
            counts["starts that kept all"] += 1
        except Refused as e:
            expect(e.code == NOT_LIVE, "P17 a start without a flag deleted something", how, e, node.brief())


@scenario
def hung_disk(net: Net, args: Namespace) -> None:
    """A node's disk hangs for 30 s while blocks come. It must stop calling itself ready, say why, and never answer from far behind as if it were current (P25, P27, P51)."""
    history(net, make := mixed(), 200)
    net.run(make, 0.1, 0.05, 5)
    node, disk = explained(Node(net, "n0")), net.disk(net.dir + "/disk")
    node.dir = disk.path + "/data"
    node.start().expect_tip("first")
    for _ in range(max(1, args.seconds // 40)):
        time.sleep(3 * random.random())
        with disk.hung():
            began, last_ready, named = time.time(), 0.0, set()
            while (spent := time.time() - began) < 30:
                a = answer(node)
                last_ready, named = spent if node.get("/readyz") == 200 or a and not a["stale"] else last_ready, named | findings(node)
                expect(node.get("/livez") == 200, "P27 livez")
                time.sleep(0.1)
        say(f"last ready {last_ready:.1f} s into the hang; findings", named)
        expect(last_ready < 10, "P25 P27 ready on a hung disk", last_ready)
        expect("slow-disk" in named, "P51 a hung disk was not named", named)
        settle(node, "after the hang")


@scenario
def old_finality(net: Net, args: Namespace) -> None:
    """Blocks go on and certificates stop. Past maxFinalAge answers are stale, also after a restart, and a certificate ends that (P27)."""
    with open(genesis := net.dir + "/aged.json", "w") as f:
        json.dump(net.signer.genesis_file | {"maxFinalAge": "10s"}, f)
    net.lag, node = 0, explained(Node(net, "n0", genesis=genesis)).start()
    net.run(mixed(), 0.1)
    for _ in range(max(1, args.seconds // 20)):
        node.expect_tip("certified")
        net.finalize(net.tip.height)
        node.until(10, lambda s: s["certified"]["height"] == net.final.height)
        while (age := time.time() - net.final.time / 1000) < 18:
            if a := answer(node):
                expect(a["stale"] if age > 10.1 else not a["stale"] or time.time() - net.final.time / 1000 > 9.9, "P27 maxFinalAge", age, a)
            if 11 < age and random.random() < 0.02:
                node.stop()
                node.start()
            time.sleep(0.05)
        expect(within(10, lambda: "old-finality" in findings(node)) and node.get("/readyz") == 503, "P51 old-finality", findings(node))


@scenario
def patched(net: Net, args: Namespace) -> None:
    """Sectors of a pruned node's state go bad under load, and it may be killed amid the patch. With no checkpoint it must keep its base, and stay live (P12, P13)."""
    keys = fill(net, 30)
    net.run(lambda: {key: random.randbytes(1000) for key in random.sample(keys, 5)}, 0.2, 0.05, 5)
    node, deadline = explained(Node(net, "n0", history=10, memory="32MiB")).start(), time.time() + args.seconds
    while settle(node, "patched", 120) and time.time() < deadline:
        node.news()
        node.forgive()
        for _ in range(random.randint(1, 3)):
            with contextlib.suppress(FileNotFoundError):
                spoil(max(glob.glob(f"{node.dir}/{ENTRIES}"), key=lambda path: os.path.getsize(path) * random.random()), random.choice(["flip", "zero"]))
        killed, states = random.random() < 0.3, set()
        for i in range(0, len(keys), 500):
            if killed and random.random() < 0.05:
                node.stop()
                node.start().expect_tip("killed amid a patch", 120)
            expect(within(60, lambda: states.add((node.status() or {}).get("state")) or answer(node, keys[i:i + 500])), "P13 keys were not patched", node.brief())
        log = node.news()
        counts["damage found"] += "damaged" in log
        counts["rounds in which it stayed live"] += states == {"live"}
        expect(killed or states == {"live"}, "P13 left the tip for a bad sector", states, log[-700:])
        expect(node.brief().get("base") == 0, "P7 base moved", node.brief())
    node.stop(signal.SIGTERM)


@scenario
def no_room(net: Net, args: Namespace) -> None:
    """A node must skip ahead on a disk that has no room for two states. It must keep the old one, and name `db reset`, which then frees it (P13)."""
    keys, net.lag = fill(net, 100), 10
    net.run(mixed(5), 0.1)
    node = explained(Node(net, "n0", history=10, checkpoint=net.final))
    os.makedirs(node.dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", node.dir], check=True)
    node.may_skip = True
    node.start().expect_tip("first", 120)
    node.stop(signal.SIGTERM)
    head = node.head
    within(120, lambda: net.final.height > head.height + 100)
    (peer := Node(net, "peer", history=20, checkpoint=node.flags["checkpoint"]).start()).expect_tip("peer", 120)
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(node.dir).used + (60 << 20)}", node.dir], check=True)
    for _ in range(2):
        node.start(**only(peer))
        expect(within(90, lambda: not node.up() or "no-room-for-state" in findings(node)) and node.up(), "P13 did not wait for room", node.brief(), node.news()[-700:])
        expect("db reset" in node.tool("doctor").stdout, "P13 P51 db reset is not named")
        node.stop()
    expect(not (result := node.db("check"))[0], "P13 the old state was harmed", result)
    expect(not (result := node.db("reset", "--yes"))[0], "P13 db reset", result)
    node.forgive()
    if node.start(**only(peer)).expect_tip("after the reset", 120):
        expect(answer(node, keys[::200]), "P13 no answer after the reset")
    node.stop()
    subprocess.run(["umount", node.dir], check=True)


@scenario
def capped(net: Net, args: Namespace) -> None:
    """New nodes drain an archive that has --upload-limit, by QUIC and TCP, and are killed now and then. The kernel counts what it sends (P109)."""
    fill(net, 40)
    net.run(mixed(10, large=0), 0.2, 0.05, 5)
    node, limit = explained(Node(net, "n0", history="all", upload_limit="1MB")).start(), 1_000_000
    node.expect_tip("first", 120)
    nft("table ip cap { counter sent { }; chain out { type filter hook output priority 0; ip saddr %s ip daddr != 127.0.0.1 counter name sent; }; }" % node.ip)
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    joiners = [Node(net, f"j{i}", checkpoint=i % 2 and net.final, no_udp=i > 1, **only(node)).watch().start() for i in range(4)]
    samples = []
    for _ in range(args.seconds):
        samples.append((time.time(), int(re.search(r"bytes (\d+)", nft("list counter ip cap sent"))[1])))
        if random.random() < 0.15:
            (joiner := random.choice(joiners)).wipe()
            joiner.start()
        expect(node.caught_up(5), "P109 the capped node fell behind", node.brief())
        time.sleep(1)
    rates = [(b - a) / (u - t) for (t, a), (u, b) in zip(samples, samples[10:])]
    say(f"bytes a second, over any 10 s: {min(rates):,.0f} to {max(rates):,.0f}")
    expect(max(rates) <= 1.05 * limit, "P109 over the cap", max(rates))
    expect(max(rates) > 0.7 * limit, "rig: the cap was never reached", max(rates))
