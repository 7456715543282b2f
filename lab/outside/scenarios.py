"""Scenarios about the disk, catching up and finality, and what all scenarios share."""
import contextlib, glob, itertools, json, os, random, re, shutil, signal, subprocess, time, urllib.request

import model
from rig import ENTRIES, GONE, Node, Refused, background, counts, hexed, say, spoil, subscription, violation, violations, within

SCENARIOS = {}


def scenario(f):
    SCENARIOS[f.__name__.replace("_", "-")] = f
    return f


def ground(prefix_bits, count, tag=b"g"):
    """Keys whose paths all start with so many zeros."""
    return list(itertools.islice((k for i in itertools.count() if model.path_of(k := tag + b"%d" % i) >> 256 - prefix_bits == 0), count))


def mixed(writes=30, space=400000, large=0.02):
    """Makes diffs of ordinary writes and, now and then, awkward ones."""
    odd = [bytes([i]) for i in range(256)] + [bytes([i]) * 256 for i in range(64)] + ground(12, 100)

    def make():
        diff, size = {}, 0
        for _ in range(random.choice([0, 1, writes, writes, writes, 3 * writes])):
            key = random.choice(odd) if random.random() < 0.1 else b"k%d" % random.randrange(space)
            length = 65536 if random.random() < large else random.choice([0, 1, 32, 32, 200, 1000, 3000])
            if (size := size + length + 262) < 1_000_000:
                diff[key] = random.randbytes(length) or None
        return diff
    return make


def history(net, make, blocks):
    for i in range(blocks):
        net.add(make(), coded=False)
        if i % 100 == 99 and net.source.caught_up() and net.lag:
            net.finalize()
    net.source.expect_tip("history")


def each_victim(net, args, count, work):
    deadline = time.time() + args.seconds

    def loop(node):
        while time.time() < deadline:
            work(node)
    for thread in [background(loop, Node(net, f"n{i}").watch()) for i in range(count)]:
        thread.join()


def settle(node, what, seconds=60):
    """The node must reach the tip by itself. One that does not is wiped, so that the run can go on."""
    if ok := node.expect_tip(what, seconds):
        counts["recoveries"] += 1
    else:
        shutil.copy(node.log, f"{node.log}.{sum(violations.values())}")
        node.wipe()
    return ok


def any_flags(net):
    return {"memory": random.choice(MEMORY), "history": random.choice([1, 10, 300, "all"])}


MEMORY = ["32MiB", "32MiB", "32MiB", "64MiB", "1GiB"]


@scenario
def kills(net, args):
    """SIGKILL at random instants of replay, spill, snapshot, pruning and reorgs, with other settings at each start."""
    make = mixed()
    history(net, make, args.history)
    net.run(make, 0.1, 0.1, 50)

    def work(node):
        node.wipe()
        checkpoints = [None, None, net.final, net.final_at[random.randint(1, net.final.height)]]
        checkpoint, story = random.choice(checkpoints), []
        for _ in range(random.randint(3, 25)):
            if random.random() < 0.15:
                checkpoint = random.choice(checkpoints + [net.final])
                node.forgive(False)
            node.flags = any_flags(net) | {"checkpoint": checkpoint}
            story.append(checkpoint and checkpoint.height)
            node.start()
            time.sleep(random.choice([0.1, 0.5, 1.5, 4]) * random.random())
            if not node.up():
                violation("down", node.name, story, node.news()[-500:])
            node.stop(signal.SIGTERM if random.random() < 0.1 else signal.SIGKILL)
            counts["kills"] += 1
        node.start()
        ok, log = settle(node, story), node.news()
        counts["spilled windows"] += log.count("window of blocks from disk")
        counts["snapshots"] += log.count("the state is complete")
        if "damaged" in log:
            violation("damage-from-nowhere", node.name, re.search(".*damaged.*", log)[0])
        node.stop()
        if ok and (result := node.db("check"))[0]:
            violation("db-check", node.name, story, result)
    each_victim(net, args, 3, work)


@scenario
def damage(net, args):
    """One file at a time is flipped, zeroed, cut or deleted, or a folder is put back from a backup; stopped, killed or running."""
    make = mixed()
    history(net, make, args.history)
    net.run(make, 0.15, 0.05)

    def work(node):
        if not node.up():
            node.flags = any_flags(net) | {"checkpoint": random.choice([None, None, net.final])}
            shutil.rmtree(node.dir + ".old", ignore_errors=True)
            node.start()
            if random.random() < 0.5:
                time.sleep(0.5 + 4 * random.random())  # amid a snapshot or a spill
                if not expect(within(30, lambda: os.path.exists(node.dir + "/node.key")), "P48 did not start", node.name):
                    return
            elif not settle(node, "fresh"):
                return
        when, how = random.choice(["running", "killed", "stopped"]), random.choice(["flip", "flips", "zero", "truncate", "empty", "delete", "old"])
        if when != "running" or how == "old":
            node.stop(signal.SIGTERM if when == "stopped" else signal.SIGKILL)
        node.forgive()
        node.news()
        kinds = {}
        for path in glob.glob(node.dir + "/**", recursive=True):
            if os.path.isfile(path) and os.path.basename(path) not in args.spare:
                kinds.setdefault(re.sub(r"/[0-9a-f]+\.", "/N.", path[len(node.dir) + 1:]), []).append(path)
        kind = random.choice(list(kinds) + [k for k in kinds if "/N." in k or "spill" in k])
        path = random.choice([random.choice(kinds[kind]), max(kinds[kind])])
        if how != "old":
            with contextlib.suppress(FileNotFoundError):
                spoil(path, how)
        elif os.path.exists(node.dir + ".old"):
            path = os.path.join(node.dir, kind := random.choice(["state", "blocks", "state/manifest", "blocks/MANIFEST"]))
            with contextlib.suppress(FileNotFoundError):
                shutil.rmtree(path) if "/" not in kind else None
                os.replace(os.path.join(node.dir + ".old", kind), path)
            shutil.rmtree(node.dir + ".old")
        else:
            shutil.copytree(node.dir, node.dir + ".old", ignore=shutil.ignore_patterns("*.sock"))
            how, kind = "backup", ""
        what = f"{how} {path[len(node.dir) + 1:]} while {when}, {node.flags}"
        counts[f"damage to {kind}"] += 1
        say(node.name, what)
        if node.up():
            time.sleep(2)
            if not node.up():
                say(node.name, "stopped itself:", node.news()[-300:])
            node.stop(random.choice([signal.SIGTERM, signal.SIGKILL]))
        if settle(node.start(), what, 40):
            time.sleep(1)
            settle(node, what, 40)
        if random.random() < 0.5:
            node.wipe()
    each_victim(net, args, 3, work)


@scenario
def full_disk(net, args):
    """The disk fills at a random point, twice more at the next starts, and is then freed. Needs to mount a tmpfs."""
    make = mixed()
    history(net, make, args.history)
    net.run(make, 0.1, 0.1)

    def work(node):
        node.wipe()
        os.makedirs(node.dir, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", node.dir], check=True)
        node.flags = any_flags(net) | {"checkpoint": random.choice([None, None, net.final])}

        def leave(free):
            used = shutil.disk_usage(node.dir).used
            subprocess.run(["mount", "-o", f"remount,size={max(used + free, 4096)}", node.dir], stderr=subprocess.DEVNULL)
        for _ in range(random.randint(2, 12)):
            leave(random.choice([0, 4096, 8192, 20000, 1 << 20, 20 << 20, 100 << 20, 300 << 20]))
            node.start()
            if node.caught_up(15):
                leave(random.choice([0, 1 << 20]))
            node.until(15, lambda s: False)
            code, log = node.process.poll(), node.news()
            node.stop()
            counts["full disks"] += code is not None
            if code is not None and (code != 73 or not re.search("no space|is full", log)) or "damaged" in log:
                violation("unclear-stop", node.name, code, log[-600:])
        leave(3 << 30)
        ok = settle(node.start(), "after a full disk")
        node.stop()
        if ok and (result := node.db("check"))[0]:
            violation("db-check", node.name, result)
        subprocess.run(["umount", node.dir], check=True)
    each_victim(net, args, 3, work)


def tick():
    return {b"tick": random.randbytes(8)}


@scenario
def big_undo(net, args):
    """Nine blocks put 64 KiB values in one bucket and a tenth deletes them. The node is killed, restarts, and is asked for one."""
    net.lag = 0
    for i in range(20):
        net.add({b"k%d.%d" % (i, j): b"v" * 32 for j in range(1000)})
    node = Node(net, "n0", history=10, allow_stale_start=True).start()
    for _ in range(300):  # enough for the node to prune
        net.add({b"filler%d" % i: random.randbytes(65536) for i in range(15)})
        net.finalize()
        node.expect_tip("first")
    node.stop(signal.SIGTERM)
    node.start()
    keys = ground(12, args.size or 135)
    for i in range(0, len(keys), 15):
        full = net.add({k: random.randbytes(65536) for k in keys[i:i + 15]})
    net.add(dict.fromkeys(keys))
    net.run(tick, 0.2)
    node.expect_tip("second")
    node.stop()
    node.start()
    for _ in range(3):
        say("base", node.expect_tip("later")["base"]["height"])
        try:
            node.judge_state(keys[:1], full.height)
            say("answered at", full.height)
        except Refused as e:
            violation("refused", e)
        time.sleep(1)
        if found := re.search(".*damaged.*", node.news()):
            violation("damage-from-nowhere", found[0])


@scenario
def wide_undo(net, args):
    """A block of --size tiny writes (104,000 fit) lands in one bucket, as an early block does, and is then reorged away."""
    node = Node(net, "n0", allow_stale_start=True).start()
    net.add(tick())
    net.add({i.to_bytes(3, "big"): b"v" for i in range(args.size or 30000)})
    node.expect_tip("wide")
    start = time.time()
    net.reorg(1, tick)
    node.expect_tip("reorg", 400)
    say(f"the reorg took {time.time() - start:.1f} s")
    if time.time() - start > 10:
        violation("slow-reorg")


@scenario
def extreme(net, args):
    """Legal but awkward diffs under reorgs and kills. After each round, every key and a proof at every height from finality up."""
    net.lag = 12
    deep, ones, long = ground(16, 70), [bytes([i]) for i in range(256)], [bytes([i]) * 256 for i in range(256)]

    def make():
        held = [k for k, _ in itertools.islice(model.entries(net.tip.tree), 3500)]
        some = lambda keys, n: random.sample(keys, random.randint(0, min(n, len(keys))))
        return random.choice([
            lambda: {}, lambda: dict.fromkeys(held), lambda: dict.fromkeys(held), lambda: dict.fromkeys(held[1:]), lambda: dict.fromkeys(some(held, 3500)),
            lambda: {k: random.randbytes(random.choice([1, 127, 128])) for k in some(ones + long + deep, 600)},
            lambda: {k: random.randbytes(random.choice([65536, 65535, 16384, 16383])) for k in some(deep[:40] + ones[:9] + long[:9], 15)},
            lambda: {k: random.choice([None, b"\0"]) for k in some(deep, 70)},
            lambda: {random.randbytes(2): b"\0" for _ in range(random.choice([33, 1500]))},
            lambda: {k: model.get(net.tip.tree, k) for k in some(held, 10)}])()
    net.run(make, 0.1, 0.2, 12)
    nodes, deadline = [Node(net, f"n{i}", memory=m).start().watch() for i, m in enumerate(["32MiB", "1GiB"])], time.time() + args.seconds
    while time.time() < deadline:
        time.sleep(random.random() * 3)
        node = random.choice(nodes)
        node.stop()
        counts["kills"] += 1
        if random.random() < 0.3:
            node.wipe()
            node.flags["checkpoint"] = random.choice([None, net.final.height and net.final])
        time.sleep(random.random() * 2)
        node.start()
        if not settle(node, "extreme"):
            node.start()
            continue
        with net.lock:
            for node in nodes:
                s = node.expect_tip("extreme")
                for height in range(net.tip.height, max(net.final.height, s["finalized"]["height"]) - 1, -1) if s else ():
                    try:
                        node.judge_all(b := net.tip.ancestor(height), also=b.keys[:200])
                        node.judge_state(random.sample(deep + ones + long, 20), height, True)
                    except Refused as e:
                        violation("refused", node.name, height, e)
                if found := re.search(".*damaged.*", node.news()):
                    violation("damage-from-nowhere", found[0])


@scenario
def stalled(net, args):
    """No finality for --size blocks. Nodes start, are killed, and follow a reorg of nearly all of them; then finality jumps."""
    net.lag, make = 0, mixed(2, 5000, 0)
    history(net, make, 100)
    net.finalize(100)
    early = Node(net, "n0", memory="32MiB", history=10).start().watch()
    history(net, make, size := args.size or 10000)
    net.run(make, 0.2)
    nodes = [early, Node(net, "n1", memory="32MiB", history=10).start().watch(), Node(net, "n2", checkpoint=net.final).start().watch()]

    def round_(what):
        for node in nodes:
            for _ in range(3):
                time.sleep(random.random())
                node.stop()
                counts["kills"] += 1
                node.start()
        for node in nodes:
            if node.expect_tip(what, 120):
                for height in [net.final.height, net.final.height + 1] + random.choices(range(net.final.height, net.tip.height), k=5):
                    node.judge_all(net.tip.ancestor(height))
        say(what, "done")
    round_("no finality")
    net.reorg(size, make, 50)
    round_("a deep, short reorg")
    net.reorg(size, make, size // 2)
    round_("a long reorg")
    net.finalize(net.tip.height - 5, remember=size)
    round_("finality jumps")


@scenario
def offline(net, args):
    """db unwind, export, import and check, killed at random instants; and a second process on a directory in use."""
    make = mixed()
    history(net, make, args.history)
    net.run(make, 0.1, 0.1)
    donor, archive = Node(net, "donor", history="all").start(), os.path.join(net.dir, "blocks")
    donor.expect_tip("donor")
    for command in [donor.command(rpc="off"), [net.program, "db", "unwind", "--to", str(net.final.height), "--genesis", net.genesis, "--datadir", donor.dir]]:
        second = subprocess.run(command, capture_output=True, text=True, timeout=20)
        say("second process:", second.returncode, second.stderr.strip())
        if second.returncode != 75 or not os.path.exists(donor.dir + "/admin.sock") or not donor.expect_tip("shared"):
            violation("shared-datadir", second)
    donor.stop()
    say(donor.db("export", archive))
    with open(archive, "rb") as f:
        f.seek(224 + 310 * (int.from_bytes(f.read(64)[56:], "big") - 1))
        b = last = net.signer.blocks[hexed(model.H(f.read(246)))]
    while net.final.height < last.height:
        time.sleep(0.1)
    while not net.may_be_final(b):
        b = b.parent
    net.dead_forks += [b.height] * (b is not last)

    def work(node):
        node.wipe()
        node.flags, story = any_flags(net), []
        for _ in range(random.randint(2, 8)):
            step, after = random.choice(["import", "import", "unwind", "unwind", "repair", "run", "tip"]), random.choice([None, 0.05, 0.3, 3])
            after = after and after * (0.1 + random.random())
            if step in ("run", "tip"):
                node.start()
                settle(node, story) if step == "tip" else time.sleep(after or 1)
                result = node.stop(), ""
            elif step == "unwind" and node.head:
                node.head, node.saved, to = None, None, random.randint(node.final.height, node.head.height)
                result = node.db("unwind", "--to", to, kill_after=after)
            elif step == "repair" and node.head:
                result = node.db("check", "--repair", kill_after=after)
            else:
                result = node.db("import", archive, kill_after=after)
            story.append((step, after, result[0]))
            counts[f"{step} {'killed' if result[0] == -9 else 'whole'}"] += 1
            if result[0] == 1:
                say(node.name, story, result[1][-200:])
        ok = settle(node.start(), story)
        node.stop()
        if ok and (result := node.db("check"))[0] or "damaged" in node.news():
            violation("db-check", node.name, story, result)
    each_victim(net, args, 3, work)
    os.remove(archive)


@scenario
def stale_tail(net, args):
    """Kill, restart, stop, delete the one newest state file. The node must come to answer, and every answer must be right."""
    net.lag, keys = 0, [b"k%d" % i for i in range(60000)]
    node = Node(net, "n0", allow_stale_start=True).start()

    def write(blocks):
        for _ in range(blocks):
            net.add({k: random.randbytes(3) for k in random.sample(keys, 2000)})
            node.expect_tip("writing")
    for _ in range(6):  # each kill leaves records behind the checkpoint's end, which the restart must not take for its own
        saved = lambda: [os.path.getmtime(p) for p in glob.glob(node.dir + "/state/manifest")]
        before = saved()
        while saved() == before:
            write(1)
        write(8)
        node.stop()
        node.start().expect_tip("after the kill")
    node.stop(signal.SIGTERM)
    newest = max(glob.glob(f"{node.dir}/{ENTRIES}"), key=os.path.getmtime)
    os.remove(newest)
    net.run(dict, 2)
    wrong, held = None, [k for k, _ in model.entries(net.tip.tree)]
    for alone in [False] * 6 + [True]:  # copies of that disk: on default settings amid empty blocks, then with no peer to wake it
        twin = Node(net, f"twin{len(net.nodes)}", **{"allow_stale_start": True, "allow_net": "127.99.0.0/16", "bootstrap": None} if alone else {})
        shutil.copytree(node.dir, twin.dir, ignore=shutil.ignore_patterns("*.sock", "node.key"))
        expect(twin.start().until(60, lambda s: s["state"] == "live"), "P18 P79 did not mend its state", twin.name, twin.brief())
        for _ in range(50):
            asked = random.sample(held, 100)
            batch = [{"jsonrpc": "2.0", "id": i, "method": "tessel_getState", "params": {"keys": [hexed(k)]}} for i, k in enumerate(asked)]
            for reply in json.loads(twin.post("/", json.dumps(batch))):
                key, a = asked[reply["id"]], reply.get("result")
                counts["answers" if a else "refusals"] += 1
                if a and a["values"][0] != hexed(value := model.get(net.block(a).tree, key)):
                    wrong = key
                    violation("wrong-value" + "-alone" * alone, twin.name, key, "is", hexed(value), "but was answered", a["values"][0])
        twin.wipe()
    net.pause()
    net.add({wrong or key: b"new"})
    node.start()
    time.sleep(3)
    net.run(tick, 0.5)
    node.expect_tip("a valid block that writes to such a key", 10)
    node.stop()
    say(node.db("check", "--repair"))
    node.start().expect_tip("and after db check --repair", 10)
    node.stop()
    say(node.db("unwind", "--to", net.final.height - 1), "then at the tip:", bool(node.start().caught_up(15)))


@scenario
def returning(net, args):
    """Two nodes return after their only peer has pruned what follows their heads: one with a new --checkpoint, one amid a snapshot."""
    make = mixed(large=0.2)
    history(net, make, 500)
    net.run(make, 0.2)
    peer, behind = Node(net, "peer", history=100, upload_limit="20MB").start(), Node(net, "behind").start()
    peer.expect_tip("peer")
    behind.expect_tip("behind")
    behind.stop(signal.SIGTERM)
    halfway = Node(net, "halfway", checkpoint=net.final, **only(peer)).start()
    halfway.until(20, lambda s: s["head"]["height"] > 0 or "fetching the state\" at" in open(halfway.log).read())
    time.sleep(2)
    say("stopping", halfway.status())
    halfway.stop(signal.SIGTERM)
    net.pause()
    peer.stop(signal.SIGTERM)
    peer.start(upload_limit=None)
    history(net, make, 1200)
    net.run(tick, 0.2)
    peer.expect_tip("peer")
    fresh = Node(net, "fresh")
    for node in (fresh, behind, halfway):
        node.flags = only(peer) | {"checkpoint": net.final}
        node.start()
    # The second waits 30 s before it skips. The third first waits twice as long as its state would take at 100 Mbit/s.
    threads = [background(reaches_tip_idling, *case) for case in [(fresh, 15, 45), (behind, 40, 90), (halfway, 68, 135)]]
    for node in (fresh, behind, halfway):
        node.expect_tip("with a new checkpoint, after the one before it", 45)
    for thread in threads:
        thread.join()


def reaches_tip_idling(node, seconds, in_all):
    """The node must get to the tip with no more than those seconds spent idle and in all, and without fetching the state three times."""
    deadline = time.time() + in_all
    state, idle, came = sum(len(k + v) for k, v in model.entries(node.net.tip.tree)), 0, 0
    while idle < seconds and time.time() < deadline and came < 3 * state and node.up() and not node.caught_up(1):
        before = came
        with contextlib.suppress(*GONE):
            came = received(node)
        idle += came - before < 1e6
    say(node.name, f"was idle for {idle} s, and got {came / state:.1f} times the state")
    node.expect_tip("with a new checkpoint", 1)


@scenario
def skips(net, args):
    """Nodes skip ahead again and again, are ended at any instant of that, and come back with the same checkpoint, another or none (P8, P43)."""
    make = mixed(10, 30000, 0.005)
    history(net, make, 600)
    net.lag = 20
    net.run(make, 0.2, 0.05, 10)
    peer = Node(net, "peer", history=20, upload_limit="4MB").start()
    peer.expect_tip("peer")

    def work(node):
        if not node.up():
            node.wipe()
            node.may_skip, node.flags = True, any_flags(net) | {"checkpoint": random.choice([None, net.final])}
            settle(node.start(), "first")
        node.stop()
        time.sleep(8)
        node.news()
        story = [node.flags, first := net.final]
        node.start(checkpoint=first, **only(peer)).until(45, lambda s: time.sleep(0.05) or "no peer has sent the next" in node.news())
        counts["skips"] += 1
        node.until(random.choice([0.1, 1, 5, 20]) * random.random(), lambda s: s["state"] == "live")
        for _ in range(random.choice([1, 1, 2, 4])):
            story += [node.brief(), checkpoint := random.choice([first, net.final, node.flags["checkpoint"], None])]
            node.stop(random.choice([signal.SIGKILL, signal.SIGTERM]))
            counts["kills"] += 1
            node.start(checkpoint=checkpoint, **random.choice([only(peer), {}]))
            time.sleep(random.choice([0.3, 2]) * random.random())
        node.stop()
        if random.random() < 0.4 and not settle(node.start(checkpoint=net.final, **only(peer)), story, 120):
            return
        node.stop()
        if settle(node.start(checkpoint=checkpoint), story):
            if not node.until(90, lambda s: not s.get("gaps")):
                violation("gaps-stay", node.name, story, node.brief())
            node.stop()
            if (result := node.db("check"))[0] or "on disk is damaged" in open(node.log).read():
                violation("db-check", node.name, story, result)
            settle(node.start(), story)
    each_victim(net, args, args.size or 8, work)


def drop_superseded_tails(paths):
    """A file of the state's logs is named by its first address. What a run wrote after its last checkpoint is never read, as the next file begins there."""
    files = sorted((*reversed(os.path.basename(path).split(".")), path) for path in paths)
    for (log, start, path), (next_log, end, _) in zip(files, files[1:]):
        if log == next_log:
            os.truncate(path, min(os.path.getsize(path), int(end, 16) - int(start, 16)))


@scenario
def repair(net, args):
    """One fault in an archive's files. It must be reported, cost no sound block, and be gone after db check --repair and a run."""
    make = mixed()
    history(net, make, 200)
    net.run(tick, 0.2)
    patterns = ["state/manifest", ENTRIES, "state/*.pages", "blocks/*.log", "blocks/*.page", "blocks/MANIFEST"]
    for pattern, how in itertools.product(patterns, ["flips", "truncate", "delete"]):
        node = Node(net, f"n{len(net.nodes)}", history="all", checkpoint=net.final if how == "truncate" else None).start()
        what, base = f"{how} {pattern}, {node.flags}", node.expect_tip("fresh")["base"]["height"]
        history(net, make, 30)
        node.expect_tip("grown")
        node.stop(signal.SIGTERM)
        if pattern in (ENTRIES, "state/*.pages"):  # the largest may hold only garbage, until the next run deletes it
            node.start().expect_tip("again")
            node.stop(signal.SIGTERM)
            drop_superseded_tails(glob.glob(f"{node.dir}/{pattern}"))
        spoil(max(glob.glob(f"{node.dir}/{pattern}"), key=os.path.getsize), how)
        node.news()
        node.start().expect_tip(what)
        node.stop(signal.SIGTERM)
        if how != "delete" and "damaged" not in node.news() and not node.db("check")[0]:
            violation("unreported", what)
        for _ in range(30):  # it mends some dozens of blocks a second, and 1,024 for each --repair
            node.db("check", "--repair")
            after = node.start().expect_tip(what)["base"]["height"]
            time.sleep(3)
            node.stop(signal.SIGTERM)
            if not (result := node.db("check"))[0]:
                break
        else:
            violation("not-repaired", what, result)
        try:
            node.start().expect_tip(what)
            node.judge_block(base + 1)
        except Refused as e:
            violation("sound-blocks-dropped", what, f"base {base}, then {after}:", e)
        counts["repairs"] += 1
        node.wipe()


@scenario
def restore(net, args):
    """Only state/ or only blocks/ is put back from a copy taken at a random instant of sync, maybe another node's, or is removed."""
    make = mixed()
    history(net, make, args.history)
    net.run(make, 0.15, 0.15, 40)

    def work(node):
        old = node.dir + ".old"
        node.wipe()
        shutil.rmtree(old, ignore_errors=True)
        story = []
        for stage in ("copy", "go on"):
            if stage == "copy" or random.random() < 0.25:
                node.wipe()
                node.flags = any_flags(net) | {"checkpoint": random.choice([None, net.final])}
                story.append(node.flags)
            node.start()
            node.until(random.choice([0.5, 2, 5, 30]) * (0.2 + random.random()), lambda s: s["state"] == "live" and random.random() < 0.01)
            story.append(node.brief())
            node.stop(random.choice([signal.SIGTERM, signal.SIGKILL]))
            os.makedirs(node.dir, exist_ok=True)  # it may have been stopped before it made that
            if stage == "copy":
                shutil.copytree(node.dir, old, ignore=shutil.ignore_patterns("*.sock"))
        node.forgive()
        part, removed = random.choice(["state", "blocks"]), random.random() < 0.2
        shutil.rmtree(f"{node.dir}/{part}", ignore_errors=True)
        if not removed and os.path.exists(f"{old}/{part}"):
            os.rename(f"{old}/{part}", f"{node.dir}/{part}")
        shutil.rmtree(old)
        counts[what := f"{part} {'removed' if removed else 'restored'}"] += 1
        if settle(node.start(), (what, story)):
            time.sleep(1)
            if not node.until(120, lambda s: not s.get("gaps")):
                violation("gaps-stay", node.name, what, story, node.brief())
            node.stop()
            if (result := node.db("check"))[0]:
                violation("db-check", node.name, what, story, result)
    each_victim(net, args, 3, work)


@scenario
def regrown(net, args):
    """The state grows a great deal above finality, which stands still. A node with a checkpoint must still get it."""
    net.lag = 0
    net.add({b"first%d" % i: b"v" for i in range(20)})
    net.finalize(1)
    for i in range(40):
        net.add({b"k%d.%d" % (i, j): b"v" for j in range((args.size or 200000) // 40)})
    history(net, tick, 40)
    net.run(tick, 0.5)
    node = Node(net, "n0", checkpoint=net.final).start()
    if not node.expect_tip("with a checkpoint", 20):
        net.finalize(45)
        node.stop(signal.SIGTERM)
        say("once finality has moved, and after a restart:", bool(node.start().caught_up(20)), node.brief())
        say(subprocess.run([net.program, "peers", "--datadir", node.dir], capture_output=True, text=True).stdout)


@scenario
def mass_delete(net, args):
    """One small block deletes --size values of 64 KiB, and is reorged away. Reports the peak memory of a node with 32 MiB."""
    net.lag, value, keys = 0, random.randbytes(65536), [b"k%d" % i for i in range(args.size or 12000)]
    node = Node(net, "n0", memory="32MiB", history=10, allow_stale_start=True).start()
    chunks = (dict.fromkeys(keys[i:i + 15], value) for i in range(0, len(keys), 15))
    net.lag = 5
    history(net, lambda: next(chunks), len(keys) // 15)
    full = net.tip
    for what, step in [("full", lambda: None), ("empty", lambda: net.add(dict.fromkeys(keys))), ("full again", lambda: net.reorg(1, tick))]:
        step()
        start = time.time()
        node.expect_tip(what, 120)
        for b in (full, net.tip):
            node.judge_state(random.sample(keys, 20), b.height, True)
        peak = node.peak()
        say(what, f"{time.time() - start:.1f} s, peak {peak} MiB")
        if peak > 32 + 256:
            violation("memory", what, peak)


@scenario
def healed_root(net, args):
    """A wrong root that the next block heals, inside a spilled window. Blocks are submitted last first, so that they all wait."""
    make, blocks, bad = mixed(), [net.tip], args.history * 4 // 5 + random.randrange(100)
    for height in range(1, args.history + 1):
        blocks.append(net.signer.seal(blocks[-1], make(), flaw="root" if height == bad else None, coded=False))
    net.final_at = dict(enumerate(blocks))
    node = Node(net, "n0", memory="32MiB", bootstrap=None).start().watch()
    node.until(10, bool)
    node.damaged = True  # it is meant to halt
    node.certify(blocks[-1])
    for b in blocks[:0:-1]:
        node.submit("/block", b.bytes)
    for _ in range(2):
        s = node.until(90, lambda s: s["state"] == "halted")
        say(f"wrong at {bad}:", node.brief(), re.findall(r"from disk.*", node.news()))
        if not s or s["head"]["height"] >= bad:
            violation("not-halted", s)
        node.stop()
        node.start()


@scenario
def flipped_server(net, args):
    """A node with flipped bits in its state is the only peer of one with a checkpoint. It must send nothing false, and so not be banned."""
    for i in range(100):
        net.add({b"k%d.%d" % (i, j): b"v" * 100 for j in range(300)})
    history(net, tick, 100)
    net.finalize()
    server = Node(net, "server", allow_stale_start=True).start()
    address = server.expect_tip("server")["addresses"][0]
    spoil(max(glob.glob(f"{server.dir}/{ENTRIES}"), key=os.path.getsize), "flips")
    node = Node(net, "n0", checkpoint=net.final, allow_stale_start=True, bootstrap=address, pin=address, hidden=True).start()
    node.expect_tip("from a peer that can mend itself", 30)
    if found := re.search(".*banned.*", node.news() + open(node.log).read()):
        violation("honest-ban", found[0])
    say("the server is", server.brief())


@scenario
def tip(net, args):
    """Full blocks that are applied as they arrive, hot keys, reorgs back and forth, and a kill every few seconds."""
    net.lag, keys = 25, [b"k%d" % i for i in range(6000)]

    def make():
        return {k: random.choice([None, random.randbytes(random.randint(1, 1300))] + [b"same" * 200]) for k in random.sample(keys, random.choice([0, 50, 1400, 1400]))}
    net.run(make, 0.3, 0.15, 8)

    def work(node):
        node.flags = any_flags(net)
        if settle(node.start(), "tip"):
            time.sleep(random.random() * 6)
            with net.lock:
                if node.expect_tip("tip"):
                    node.judge_all(net.tip.ancestor(random.randint(net.final.height, net.tip.height)), random.random() < 0.3, keys[:500])
            time.sleep(random.random() * 2)
        node.stop()
        counts["kills"] += 1
        if "damaged" in node.news():
            violation("damage-from-nowhere", node.name)
    each_victim(net, args, 3, work)


def only(peer):
    """Flags for a node that talks to one peer alone."""
    address = peer.until(10, bool)["addresses"][0]
    return {"bootstrap": address, "pin": address, "hidden": True}


ALONE = {"allow_net": "127.99.0.0/16", "hidden": True, "pin": "/ip4/127.99.0.1/udp/1/quic-v1/p2p/12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA"}


def copy_of(node, name, **flags):
    """Another node, on a copy of a stopped one's directory."""
    twin = Node(node.net, name, **node.flags | flags)
    shutil.copytree(node.dir, twin.dir, ignore=shutil.ignore_patterns("*.sock", "node.key", "peers"))
    return twin


def expect(holds, kind, *detail):
    counts["checks"] += 1
    if not holds:
        violation(kind, *detail)
    return holds


def answer(node, keys=(b"balance",), **params):
    """The node's answer, checked against the model, or None if it refuses."""
    with contextlib.suppress(Refused, *GONE):
        a = node.call("getState", keys=[hexed(k) for k in keys], **params)
        b = node.net.block(a)
        expect(b.valid and a["values"] == [hexed(model.get(b.tree, k)) for k in keys], "P1 P21 wrong answer", node.name, a)
        return a


def at(node, block, seconds=30, live=True):
    return node.until(seconds, lambda s: s["head"]["hash"] == hexed(block.hash) and (s["state"] == "live" or not live))


def prove(*nodes, make=tick):
    """Signs blocks, and no certificate, until the nodes are live at the tip and not stale. They have 30 s for that."""
    deadline = time.time() + 30
    while time.time() < deadline:
        tip = hexed(nodes[0].net.add(make()).hash)
        if all([node.until(0.5, lambda s: s["head"]["hash"] == tip and s["state"] == "live" and not s["stale"]) for node in nodes]):
            return True
    violation("P80 P88 new blocks did not end the wait for a proof", *[(node.name, node.brief()) for node in nodes])


def balance():
    return {b"balance": random.randbytes(8), b"k%d" % random.randrange(5000): random.randbytes(3000)}


def files(node):
    digests = {}
    for path in filter(os.path.isfile, glob.glob(node.dir + "/**", recursive=True)):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as f:  # a running node renames the file of its address book
            digests[path] = model.H(f.read())
    return digests


def newest_log(node):
    return max(p for p in glob.glob(node.dir + "/blocks/*.log") if os.path.getsize(p) > 2000)


@scenario
def scrub_stop(net, args):
    """The scrub finds the state damaged while the chain stands still. SIGTERM must still end the node with 0 (P48)."""
    history(net, mixed(large=0), 30)
    node = Node(net, "n0", allow_stale_start=True).start()
    node.expect_tip("first")
    node.stop(signal.SIGTERM)
    spoil(max(glob.glob(f"{node.dir}/{ENTRIES}"), key=os.path.getsize), "flips")
    node.start()
    if not node.until(60, lambda s: "damaged" in node.news()):
        violation("P13 unreported")
    say("after the report it is", node.brief())
    if code := node.stop(signal.SIGTERM):
        violation("P48 exit code after SIGTERM", code, node.news().splitlines()[-1])


@scenario
def stale_start(net, args):
    """A node with --allow-stale-start loses the end of its newest log, and knows it. It must not answer below its former head (P40)."""
    history(net, lambda: {b"balance": b"%d" % (net.tip.height + 1), b"filler": random.randbytes(5000)}, 100)
    net.finalize(50)
    node = Node(net, "n0", allow_stale_start=True).start()
    node.until(20, lambda s: s["state"] == "live" and s["head"]["height"] == 100 and s["finalized"]["height"] == 50)
    node.stop(signal.SIGTERM)
    os.truncate(log := newest_log(node), os.path.getsize(log) * 3 // 4)
    node.news()
    if node.start(**ALONE).until(5, lambda s: s["state"] == "live"):
        a = node.call("getState", keys=[hexed(b"balance")])
        if a["height"] < 100:
            violation("P40 live below its former head after damage", "it answered at 100, and now at", a["height"], "with stale", a["stale"], node.brief(),
                      re.findall("damaged.*", node.news())[:1])
    node.stop()
    node.start().expect_tip("with its peer")


@scenario
def deleted_log(net, args):
    """The log that a node is writing is deleted. What the node reports as saved after that must survive a clean restart (P8, P13)."""
    history(net, tick, 20)
    node = Node(net, "n0", allow_stale_start=True).start()
    node.expect_tip("first")
    os.remove(newest_log(node))
    for _ in range(100):
        net.add(tick())
        time.sleep(0.1)
    before = node.caught_up(20) and node.brief()
    said = "damaged" in node.news()
    say("it reports", before, "and has said that something is damaged:", said, "; it exits with", node.stop(signal.SIGTERM))
    after = node.start(**ALONE).until(10, bool) and node.brief()
    if before and after["saved"]["diffs"] < before["saved"]["diffs"] and not said:
        violation("P8 saved blocks lost", "saved", before["saved"], "and after a clean restart", after)


@scenario
def low_checkpoint(net, args):
    """A directory that was begun at block 100 is given a checkpoint at 50 on another branch. The node must not go live (P2, P38)."""
    history(net, tick, 49)
    rival = net.signer.seal(net.tip, tick())
    history(net, tick, 111)
    net.finalize(100)
    net.run(tick, 0.2)
    for name, first in [("replayed", None), ("begun-above", net.final)]:
        node = Node(net, name, checkpoint=first).start()
        node.expect_tip("first")
        node.stop(signal.SIGTERM)
        node.news()
        node.start(checkpoint=rival).until(10, lambda s: s["state"] == "halted")
        say(name, node.brief())
        if node.status()["state"] == "live":
            violation("P2 P38 live on a chain without its checkpoint", name, "warnings:", re.findall("level=(?:WARN|ERROR).*checkpoint.*", node.news()))


@scenario
def no_holder(net, args):
    """Nodes return when their only peer has pruned their next block. One that may start from a snapshot must get to the tip (P41, P43)."""
    history(net, tick, 100)
    net.finalize(90)
    net.lag, first = 10, net.final
    net.run(tick, 0.05)
    peer = Node(net, "peer", history=20).start()
    peer.expect_tip("peer")
    nodes = [Node(net, name, checkpoint=c).start() for name, c in [("no-checkpoint", None), ("same-checkpoint", first), ("new-checkpoint", first)]]
    for node in nodes:
        node.expect_tip("first")
        node.stop(signal.SIGTERM)
        node.flags |= only(peer)
    time.sleep(10)
    nodes[2].flags["checkpoint"] = net.final
    empty = Node(net, "empty", checkpoint=first, **only(peer)).start()
    for node in nodes:
        node.start()
    empty.expect_tip("an empty disk with the same checkpoint and the same peer")
    nodes[2].expect_tip("with a new checkpoint")
    if not nodes[1].caught_up(args.size or 60):
        violation("P41 stuck beside a peer from which an empty disk syncs", nodes[1].brief())
    say("without a checkpoint it may only wait:", nodes[0].brief())
    if nodes[0].status()["state"] == "live":
        violation("P24 live without a fresh head")
    nodes[0].stop()
    nodes[0].start(**only(net.source)).expect_tip("with an archive")


@scenario
def damaged_pruned(net, args):
    """A pruned node that replayed from genesis loses one byte of its state while it is down for longer than finality takes (P13, P71)."""
    history(net, mixed(), 100)
    node, peer = Node(net, "n0", history=10).start(), Node(net, "peer", history=300).start()
    for _ in range(8):  # enough for both to prune
        history(net, lambda: {b"filler%d" % i: random.randbytes(65536) for i in range(5)}, 100)
        for n in (node, peer):
            n.caught_up(live=False)
    node.stop(signal.SIGTERM)
    os.truncate(tree := max(glob.glob(f"{node.dir}/{ENTRIES}"), key=os.path.getmtime), os.path.getsize(tree) - 1)
    history(net, tick, 100)
    net.run(tick, 0.2)
    if not node.start(**only(peer)).caught_up(60):
        advice = re.search(r"--checkpoint (\d+:0x[0-9a-f]{64})", node.brief().get("reason", ""))
        node.stop(signal.SIGTERM)
        twin = copy_of(node, "twin")
        if not advice or not twin.start(checkpoint=advice[1], **only(peer)).caught_up(60):
            violation("P13 P71 stuck beside a peer that has the state and every block since its head, and no checkpoint that it names helps", advice, twin.brief())
    node.stop()
    if (s := node.start().expect_tip("with an archive")) and s["base"]["height"]:
        violation("P7 base without a checkpoint", s)


@scenario
def resume_skipped(net, args):
    """An archive skips to its checkpoint, and then fills the gap. A follower must be able to resume at any block that it serves (P33)."""
    history(net, tick, 100)
    net.lag = 10
    net.run(tick, 0.05)
    peer = Node(net, "peer", history=20).start()
    node = Node(net, "archive", history="all").start()
    old = net.block(node.expect_tip("first")["finalized"]).ancestor(50)
    node.stop(signal.SIGTERM)
    time.sleep(10)
    node.start(checkpoint=net.final, **only(peer)).expect_tip("skipping")
    node.stop(signal.SIGTERM)
    if not node.start().until(60, lambda s: s["state"] == "live" and not s.get("gaps")):
        violation("P17 gap not filled", node.brief())
    for height in range(1, node.status()["head"]["height"]):
        node.judge_block(height)
    if error := next(subscription(node.ip, {"topic": "changes", "after": [hexed(old.hash)]}, 5)).get("error"):
        violation("P33 resumption refused", "it serves every block from 1, but after block 50 it says", error)


@scenario
def final_undone(net, args):
    """A follower is told that a block is final, and resumes on a node that has yet to hear so, with `finalized` or without. That block must never be undone (P32, P33, P73)."""
    history(net, tick, 19)
    node = Node(net, "n0", allow_stale_start=True).start()
    last = net.add(tick())
    node.expect_tip("first")
    node.stop(signal.SIGTERM)
    net.finalize(20)
    net.source.until(10, lambda s: s["finalized"]["height"] == 20)
    events = subscription(net.source.ip, {"topic": "changes", "after": [hexed(last.parent.hash)]}, 5)
    final = next(itertools.islice(events, 1, None))["result"]["finalized"]
    for named in {"finalized": final}, {}:
        (twin := copy_of(node, f"twin{len(named)}")).start(**ALONE).until(10, lambda s: s["state"] == "live")
        events = subscription(twin.ip, {"topic": "changes", "after": [final["hash"]]} | named, 3)
        expect("result" in (reply := next(events)), "P33 resumption refused", reply)
        twin.submit("/block", (rival := net.signer.seal(last.parent, tick(), weight=2, coded=False)).bytes)
        expect(at(twin, rival), "rig: no reorg", twin.brief())
        with contextlib.suppress(OSError):
            if (event := next(events).get("result", {})).get("type") == "undo":
                violation("P32 final block undone", "told that", final, "is final; resumed with", named, "and then", event)


@scenario
def lighter_tip(net, args):
    """A node is on a heavy branch that finality has ruled out, and the chain stands still. It must reach its peer's lighter tip (P41)."""
    history(net, lambda: {b"k%d" % random.randrange(200000): random.randbytes(64) for _ in range(9000)}, 20)
    node, heavy = Node(net, "n0", allow_stale_start=True).start(), net.tip
    node.expect_tip("first")
    node.stop(signal.SIGTERM)
    node.start(**ALONE | {"allow_net": net.source.ip + "/32"}).until(10, bool)  # cut off, with a branch of full blocks that takes over 100 ms to unwind
    for _ in range(20):
        heavy = net.signer.seal(heavy, {b"k%d" % random.randrange(200000): random.randbytes(64) for _ in range(9000)}, weight=5, coded=False)
        node.submit("/block", heavy.bytes)
    node.until(60, lambda s: s["head"]["height"] == 40)
    history(net, tick, 20)
    net.finalize(25)
    net.source.until(10, lambda s: s["finalized"]["height"] == 25)
    subprocess.run([net.program, "peers", "add", net.bootstrap, "--datadir", node.dir], check=True, capture_output=True)
    if not node.until(args.size or 60, lambda s: s["head"]["hash"] == hexed(net.tip.hash)):
        violation("P41 stuck below its peer's tip, which is 40", node.brief())


@scenario
def starts(net, args):
    """Nodes that pin each other start hundreds of times, and get SIGTERM at any instant. None may hang, or exit with an error (P48)."""
    history(net, mixed(), 100)
    net.run(tick, 0.1)
    nodes = [Node(net, f"p{i}", no_udp=i == 0).start() for i in range(6)]
    addresses = {n: n.expect_tip("first")["addresses"][0] for n in nodes}
    deadline = time.time() + args.seconds

    def work(node):
        node.flags["pin"] = ",".join(a for n, a in addresses.items() if n is not node)
        while time.time() < deadline:
            node.news()
            if code := node.terminate():
                violation("P48 exit code after SIGTERM", node.name, code, node.news()[-300:])
            node.start()
            if random.random() < 0.5:
                time.sleep(0.15 * random.random())
            elif not node.until(30, bool):
                violation("P48 hang", node.name, node.stop(signal.SIGQUIT))
                node.start()
            else:
                time.sleep(random.random() ** 3)
        node.expect_tip("last")
    for thread in [background(work, n) for n in nodes]:
        thread.join()


@scenario
def saved_heights(net, args):
    """A long chain without forks, whose finality lags by --size. Nodes are killed all through catch-up, and no saved height may fall (P9)."""
    net.forks, net.lag = False, args.size or 60
    history(net, tick, args.history * 8)
    net.run(tick, 0.05)

    def work(node):
        node.wipe()
        node.flags = any_flags(net) | {"checkpoint": random.choice([None, None, net.final, net.final_at[random.randint(1, net.final.height)]])}
        for _ in range(random.randint(5, 25)):
            node.start().until(30, bool)
            time.sleep(random.choice([0.05, 0.3, 1]) * random.random())
            node.stop(random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
            counts["kills"] += 1
        settle(node.start(), "after the kills")
    each_victim(net, args, 4, work)


def received(node):
    text = urllib.request.urlopen(f"http://{node.ip}:7341/metrics").read().decode()
    return sum(float(n) for n in re.findall(r'^tessel_network_bytes_total{[^}]*"(?:in|received)"[^}]*} (\S+)', text, re.M))


@scenario
def refetch(net, args):
    """Counts the bytes that a node receives: over kills amid catch-up, after a restart, and when a reorg flips back (P10)."""
    net.lag, total, full = 0, 0, lambda: {b"k%d" % random.randrange(500): random.randbytes(50000) for _ in range(10)}
    history(net, full, 200)
    node = Node(net, "n0", allow_stale_start=True, **only(server := Node(net, "server", allow_stale_start=True, upload_limit="10MB").start()))
    server.expect_tip("server")
    for _ in range(30):
        s = node.start().until(30, lambda s: s["saved"]["diffs"] > (node.saved or 0) + 20 or s["head"]["height"] == 200)
        node.saved, total = s["saved"]["diffs"], total + received(node)
        node.stop()
        counts["kills"] += 1
        if node.saved == 200:
            break
    say(f"{total / 1e6:.0f} MB came for a chain of 99 MB, over {counts['kills']} kills")
    if total > 100e6 + counts["kills"] * 20e6:
        violation("P10 more than 2 s of downloads lost")
    first = net.tip
    node.start().expect_tip("whole")
    net.reorg(20, full)
    node.expect_tip("reorg")
    node.stop()
    node.start().expect_tip("restart")
    net.add(tick(), first, weight=100)
    node.expect_tip("flipped back")
    say(f"{received(node):.0f} bytes came for a restart and a flip back to 20 blocks of 10 MB")
    if not 0 < received(node) < 400_000:
        violation("P10 fetched again")


@scenario
def conflict(net, args):
    """Two certificates conflict. Nodes halt, say why, stay halted over a kill, and a node that refuses queries serves its peers (P38, P44)."""
    history(net, tick, 30)
    rival = net.signer.seal(net.tip, tick())
    history(net, tick, 70)
    net.finalize(60)
    waiting = Node(net, "waiting").start()
    waiting.until(20, lambda s: s["head"]["height"] == 100 and s["finalized"]["height"] == 60)
    node = Node(net, "n0", allow_stale_start=True, **only(waiting)).start()
    if waiting.status()["state"] != "syncing" or not node.expect_tip("from a peer that refuses queries"):
        violation("P24 P44", waiting.brief())
    for wait, how in [(0, signal.SIGKILL), (0, signal.SIGTERM)] * 20 + [(1, signal.SIGKILL)] * 5:
        node.wipe()
        node.start().until(10, lambda s: s["state"] == "live" and s["finalized"]["height"] == 60 and s["head"]["height"] >= 100)
        node.submit("/block", net.signer.seal(net.tip, {b"%d" % i: bytes(65536) for i in range(15)}, coded=False).bytes)  # a save is under way
        node.certify(rival)
        if not node.until(10, lambda s: s["state"] == "halted" and s["reason"]):
            violation("P38 not halted", node.brief())
        time.sleep(wait)
        node.stop(how)
        counts[f"{how.name} after {wait} s"] += 1
        if node.start().until(10, bool)["state"] != "halted":
            violation(f"P38 no longer halted: {how.name} after {wait} s", node.brief())
            continue
        with contextlib.suppress(Refused):
            violation("P38 answers while halted", node.call("getState", keys=["0x01"]))


@scenario
def withheld(net, args):
    """Only the last block of a long, heavier chain is ever published. Nodes refuse for it, but for no more than 10 s (P25).
    Waits for the disk do not count towards those, so the node's folder is in memory."""
    history(net, tick, 20)
    node, b = Node(net, "n0"), net.tip
    os.makedirs(node.dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", node.dir], check=True)
    node.start()
    net.run(tick, 0.2)
    node.expect_tip("first")
    for _ in range(200):
        b = net.signer.seal(b, tick(), weight=100, coded=False)
    net.source.submit("/block", b.bytes)
    refused = []
    for _ in range(300):
        refused += [time.time()] * (node.status()["state"] != "live")
        time.sleep(0.1)
    say("it refused for", refused and round(refused[-1] - refused[0], 1), "s")
    if not refused or refused[-1] - refused[0] > 12:
        violation("P25", node.brief())
    node.expect_tip("the chain that it can have")


@scenario
def outlived(net, args):
    """The only bootstrap goes for good, and every node is then killed and started again. They must find each other (P45, P61)."""
    history(net, tick, 20)
    nodes = [Node(net, f"n{i}", allow_stale_start=True).start() for i in range(5)]
    net.run(tick, 0.2)
    time.sleep(15)
    net.pause()
    for node in nodes:
        node.expect_tip("first")
    for node in nodes + [net.source]:
        node.stop()
    net.source = nodes[0]
    for node in nodes:
        node.start().until(10, bool)
    history(net, tick, 20)
    for node in nodes:
        node.expect_tip("without a bootstrap")


@scenario
def refusals(net, args):
    """Wrong settings, a port or directory in use, another chain's directory, and blocks that are unsigned or of another launch (P1, P6, P20, P49, P57)."""
    history(net, tick, 20)
    node = Node(net, "n0", allow_stale_start=True).start()
    node.expect_tip("first")

    def exits(code, what, **flags):
        done = subprocess.run(node.command(**flags), capture_output=True, text=True, timeout=20)
        counts["exits"] += 1
        if done.returncode != code or not done.stderr:
            violation("P49 exit code", what, done.returncode, done.stderr[-300:])
    exits(75, "directory in use")
    exits(75, "port in use", datadir=node.dir + "2")
    for flags in [{"history": "some"}, {"checkpoint": "5"}, {"allow_net": "x"}, {"bootstrap": "x"}, {"max_peers": 3}, {"nonsense": 1}, {"genesis": "/none"}]:
        exits(78, flags, **flags)
    good = net.signer.seal(net.tip, tick()).bytes
    raw = good[:22] + bytes([good[22] ^ 1]) + good[23:246]
    for what, data in [("signature", good[:250] + bytes([good[250] ^ 1]) + good[251:]), ("payload", good[:-1] + bytes([good[-1] ^ 1])),
                       ("key", good[:246] + net.signer.finality.sign(model.H(good[:246])) + good[310:]), ("launch", raw + net.signer.sequencer.sign(model.H(raw)) + good[310:])]:
        if not node.submit("/block", data):
            violation("P1 P6 P57 accepted with a wrong", what)
    with contextlib.suppress(*GONE):
        node.post("/block", good)
    time.sleep(1)
    if node.status()["saved"]["headers"] != 20 or os.stat(node.dir + "/admin.sock").st_mode & 0o077:
        violation("P56", node.brief())
    node.stop(signal.SIGTERM)
    with open(other := net.dir + "/other.json", "w") as f:
        json.dump(net.signer.genesis_file | {"chainId": 8}, f)
    before = files(node)
    exits(78, "another chain", genesis=other)
    if files(node) != before:
        violation("P20 directory changed")
