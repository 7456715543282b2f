"""A storm aimed at the state store: a state several times --memory, busy and ground keys, reorgs, stalls of finality,
and readers of values, proofs, history, scans and changes, while nodes are killed, lose power, fill their disks and have their files spoilt.

    python3 store_storm.py PROGRAM --seed 1 --seconds 300 [--moved] [--release OLD_PROGRAM] [--faults kill,cut]
"""
import argparse, contextlib, gc, glob, itertools, json, os, random, re, shutil, signal, subprocess, sys, tempfile, threading, time
from typing import Any

import model, rig
from rig import GONE, NOT_LIVE, PRUNED, UNKNOWN, Refused, background, counts, hexed, say, shell, unhex, violation

FIRST_HEIGHT = 9_000_000


class Writes:
    """Makes diffs. Each kind lasts for a few dozen blocks."""

    def __init__(self, rand, args):
        self.rand, self.value_bytes, self.kinds, self.kind, self.left = rand, args.value_bytes, args.kinds, None, 0
        self.wide = [b"w%d" % i + b"." * (i % 97 == 0) * 240 for i in range(args.keys)]
        self.busy = [b"busy%d" % i for i in range(300)]
        self.large = [b"large%d" % i for i in range(400)]
        self.tiny = [i.to_bytes(2, "big") for i in range(30_000)]
        ranked = sorted((model.path_of(k), k) for k in (b"g%d" % i for i in range(700_000)))
        twins = sorted(zip(ranked, ranked[1:]), key=lambda p: p[0][0] ^ p[1][0])[:100]  # they share some 32 bits
        self.ground = [k for _, k in ranked[:1200]] + [k for pair in twins for _, k in pair]

    def value(self):
        return self.rand.randbytes(self.rand.choice([1, 32, self.value_bytes, self.rand.randint(1, 3 * self.value_bytes)]))

    def first(self):
        return {k: self.value() for k in self.wide}

    def some_key(self, rand):
        return rand.choice(rand.choice([self.wide, self.busy, self.busy[:10], self.large, self.tiny, self.ground]))

    def make(self, parent):
        r = self.rand
        if self.left == 0:
            self.kind, self.left = r.choice(self.kinds), r.randint(3, 30)
        self.left -= 1
        def pick(keys, most):
            return r.sample(keys, r.randint(0, min(most, len(keys))))
        def put(keys, value, deleted):
            return {k: None if r.random() < deleted else value() for k in keys}
        writes = put(pick(self.busy[:10], 10), self.value, 0.1) | put(pick(self.busy, 30), self.value, 0.15)
        writes |= {k: model.get(parent.tree, k) for k in pick(self.busy, 3)}  # which change nothing
        if self.kind == "busy":
            writes |= put(pick(self.busy, 300) + pick(self.wide[:2000], 200), self.value, 0.03)
        elif self.kind == "wide":
            writes |= put(pick(self.wide, 3000), self.value, 0.1)
        elif self.kind == "large":
            writes |= put(pick(r.choice([self.large, self.busy[:20], self.ground[:40]]), 15), lambda: r.randbytes(r.choice([65536, 65536, 65535, 10_000, 2049])), 0.2)
        elif self.kind == "ground":
            size = r.choice([1, 40, 700, 3000])
            writes |= put(pick(self.ground, 1400), lambda: r.randbytes(size), r.choice([0, 0.3, 1]))
        elif self.kind == "tiny":
            writes |= put(pick(self.tiny, r.choice([500, 500, 20_000])), lambda: r.randbytes(1), r.choice([0, 0.5, 1]))
            self.left //= 2
        elif self.kind == "purge":
            writes |= dict.fromkeys(r.choice([self.large, self.ground, self.busy, pick(self.wide, 3000)]))
            self.left //= 3
        elif self.kind == "empty":
            writes = dict.fromkeys(k for k, _ in itertools.islice(model.entries(parent.tree), 20_000))
        return dict(next(in_blocks(writes), []))


def in_blocks(writes):
    block, size = [], 0
    for k, v in writes.items():
        if (size := size + (more := 6 + len(k) + len(v or b""))) > 1_048_000:
            yield block
            block, size = [], more
        block.append((k, v))
    if block:
        yield block


class Chain(rig.Net):
    def __init__(self, args, folder):
        self.args, self.rand = args, random.Random(args.seed)
        self.writes = Writes(self.rand, args)
        self.program, self.dir, self.signer, self.nodes, self.bootstrap = args.program, folder, model.Signer(), [], None
        self.forks, self.keep, self.disks, self.processes, self.lag = True, False, [], [], 20
        self.keys, self.genesis, self.lock, self.first_file = [], os.path.join(folder, "genesis.json"), threading.RLock(), None
        self.mark = rig.HighWaterMark(self.signer, lambda *call: self.source.submit(*call))
        self.final_at = {0: self.signer.genesis}
        if args.moved:
            self.move()
        self.tip = self.final = self.signer.genesis
        self.final_at[self.tip.height] = self.tip
        with open(self.genesis, "w") as f:
            json.dump(self.signer.genesis_file, f)
        self.source = Victim(self, "source", history=args.pruned or "all", memory="256MiB", snapshot=self.first_file)
        self.source.program = self.program
        self.source.start()
        self.bootstrap = self.source.until(300, lambda s: s["addresses"] and s["head"]["height"] == self.tip.height)["addresses"][0]
        for block in in_blocks({} if args.moved else self.writes.first()):
            self.add(dict(block), coded=False)
            self.finalize()

    def move(self):
        pairs, b, self.first_file = self.writes.first(), model.Block(), os.path.join(self.dir, "first.state")
        lines = "".join(json.dumps({"key": hexed(k), "value": hexed(v)}) + "\n" for k, v in pairs.items())
        built = subprocess.run([self.program, "snapshot", "build", "--from", "-", "--out", self.first_file, "--memory", "128MiB"], input=lines, text=True, capture_output=True)
        b.parent, b.far, b.tree, b.keys, b.valid, b.height, b.weight = None, None, model.updated(None, pairs), [], True, FIRST_HEIGHT, FIRST_HEIGHT
        b.root, zero = model.root_of(b.tree), model.decode_header(self.signer.genesis.bytes[:model.HEADER.size])
        if b.root.hex() not in built.stdout + built.stderr:
            violation("P94 root", built)
        b.hash = model.H(model.HEADER.pack(*zero._replace(height=b.height, weight=b.weight, root=b.root)))
        self.signer.genesis = self.signer.blocks[hexed(b.hash)] = b
        self.signer.genesis_file["block0"] |= {"height": b.height, "stateRoot": hexed(b.root)}
        self.signer.genesis_file["sequencers"][0]["fromHeight"] = b.height + 1

    def some_key(self, rand):
        recent = self.tip.ancestor(max(self.signer.genesis.height, self.tip.height - rand.randint(0, 30))).keys
        return rand.choice(recent) if recent and rand.random() < 0.5 else self.writes.some_key(rand)

    def extend(self, parent, **how):
        return self.add(self.writes.make(parent), parent, coded=self.rand.random() < 0.3, **how)

    def sign(self):
        r, stalled_until = self.rand, 0
        while self.running:
            if (roll := r.random()) < self.args.reorgs:
                old, depth = self.tip, r.choice([1, 1, 2, 3, 5, 6, 17, r.randint(1, 40), r.choice([70, 1000, 4, 4])])
                b = old.ancestor(max(self.final.height, old.height - depth))
                for left in range(min(r.choice([1, 2, old.height - b.height + 1]), 30), 0, -1):
                    b = self.extend(b, weight=1 if left > 1 else max(1, old.weight - b.weight + 1))
                if r.random() < 0.3:
                    self.extend(old, weight=b.weight - old.weight + 1)  # and back
                counts["reorgs"] += 1
            elif roll > 0.98:
                self.extend(self.tip, flaw="root")
            elif roll > 0.95:
                for segment in self.signer.segments(self.tip, model.runs_of(self.writes.make(self.tip).items())):  # of an abandoned block
                    self.source.submit("/segment", segment)
            else:
                self.extend(self.tip)
            if r.random() < 1 / self.args.stall:
                stalled_until = counts["signed"] + r.randint(50, self.args.stall)
                counts["stalls"] += 1
            if counts["signed"] > stalled_until and r.random() < 0.3:
                self.finalize(max(self.final.height, self.tip.height - r.choice([0, 3, 20, 20, 20, 60, 60, 60])))
            time.sleep(self.args.interval)
            self.source.until(60, lambda s: s["head"]["height"] + 20 > self.tip.height)

    def add(self, writes, parent=None, **how):
        self.keys.clear()
        return super().add(writes, parent, **how)

    def finalize(self, height=None):
        with self.lock:
            b = top = self.tip.ancestor(max(self.final.height, self.tip.height - self.lag) if height is None else height)
            if top is not self.final:
                while b.height not in self.final_at:
                    self.final_at[b.height], b = b, b.parent
                self.final = top
                self.source.certify(top)
                for old in list(self.signer.blocks.values()):
                    if old.height < top.height - max(self.args.histories) - 30:
                        old.tree, old.keys = False, []


def is_lawful(refusal: dict[str, Any]) -> bool:
    """Whether a node may refuse to save its state. A kill before its first checkpoint leaves it only the empty one, whatever it has reported."""
    has_none = "no final state yet" in refusal["error"] and 0 in (refusal["state"], refusal["final"]) and not refusal["has had one"]
    return not refusal["left a file"] and (refusal["damaged"] or has_none)


class Victim(rig.Node):
    """Its epoch counts the events after which it may have less than it has reported."""

    def __init__(self, net, name, **flags):
        super().__init__(net, name, **flags)
        self.epoch, self.lowest, self.program, self.disk, self.harmed = 0, None, net.args.release or net.program, None, False

    def is_new(self):
        return self.program != self.net.args.release

    def command(self, **flags):
        return super().command(**flags | ({} if self.is_new() else {"state_history": None}))

    def forget(self):
        self.epoch += 1
        self.head = self.final = self.lowest = None
        self.has_saved_final = False

    def judge_status(self):
        epoch, head, final, s = self.epoch, self.head, self.final, self.started_status()
        counts["statuses"] += 1
        if s["state"] == "halted" and "space" not in s["reason"] and not self.disk_fails:
            violation("P38 halted", self.name, s)
        if s["head"]["height"] and epoch == self.epoch and not self.damaged:
            now = self.net.block(s["head"])
            if not now.valid or head and head.beats(now) and self.net.may_be_final(head) or final and s["finalized"]["height"] < final:
                violation("P8 went back", self.name, head, final, s)
            self.head, self.final = now, s["finalized"]["height"]
        return s

    disk_fails = False
    has_saved_final = False  # by a clean stop

    def query(self):
        rand = random.Random()
        while self in self.net.nodes:
            time.sleep(0.01)
            with contextlib.suppress(*GONE):
                life, epoch, lowest, was_new, s = self.life, self.epoch, self.lowest, self.is_new(), self.judge_status()
                low, high, kept = s["finalized"]["height"], s["head"]["height"], self.flags.get("state_history", 0) * self.is_new()
                at = rand.choice([rand.randint(low, high), rand.randint(max(low - kept - 1, 0), low), max(low - kept, 0), max(low, high - rand.randint(0, 6)), "latest", "finalized"])
                try:
                    self.judge_state([self.net.some_key(rand) for _ in range(rand.choice([1, 8, 40]))], at, rand.random() < 0.4)
                    if type(at) is int and (life, epoch) == (self.life, self.epoch) and self.is_new() and not self.damaged:
                        self.lowest = min(at, lowest or at)
                        counts["answers below finality"] += at < low
                except Refused as e:
                    if e.code == -32603 and was_new and self.is_new():  # the release has B1640
                        violation("P30 error code", self.name, e)
                    t = self.started_status()
                    counts[f"refusals {e.code}"] += 1
                    steady = s["state"] == t["state"] == "live" and s["head"] == t["head"] and (life, epoch) == (self.life, self.epoch) and not self.damaged and not self.disk_fails
                    final = t["finalized"]["height"]
                    owed = type(at) is int and at >= min(final, max(t["certified"]["height"] - kept, lowest or final, t["base"]["height"]))
                    if steady and (e.code not in (NOT_LIVE, UNKNOWN, PRUNED, -32005) or owed and e.code in (UNKNOWN, PRUNED)):
                        violation("P26 refused", self.name, at, e, f"history {kept}, has answered at {lowest}", t)
                    time.sleep(0.05)

    def scan(self, rand, pause):
        """Returns whether it got to the end."""
        life, epoch, s, seen = self.life, self.epoch, self.started_status(), set()
        at = rand.choice(["finalized", "finalized", "latest", rand.randint(max(0, s["finalized"]["height"] - 5), s["head"]["height"])]) if pause else "finalized"
        ask = {"limit": rand.choice([1000, 10_000])} | rand.choice([{}] + [{"prefix": hexed(p)} for p in (b"busy", b"g", b"w1", b"l") if pause])
        page = self.call("scanState", block=at, **ask)
        block, prefix = self.net.block(page), unhex(ask.get("prefix", "0x"))
        if (tree := block.tree) is False:
            return False
        while True:
            for entry in page["entries"]:
                if (key := unhex(entry["key"])) in seen or not key.startswith(prefix) or model.get(tree, key) != unhex(entry["value"]) or self.net.block(page) is not block:
                    violation("P96 wrong entry", self.name, block, key, key in seen)
                seen.add(key)
            if not (cursor := page["cursor"]):
                break
            for _ in range(200):
                time.sleep(pause * rand.random())
                try:
                    page = self.call("scanState", cursor=cursor, **ask)
                    break
                except Refused as e:
                    counts[f"scan refused {e.code}"] += 1
                    if e.code in (NOT_LIVE, -32005):
                        time.sleep(0.3)
                        continue
                    if (life, epoch) == (self.life, self.epoch) and at == "finalized" and not (self.damaged or self.disk_fails):
                        violation("P96 scan ended", self.name, block, e, self.brief())
                    return False
            else:
                return False
        if missed := [k for k, _ in model.entries(tree) if k.startswith(prefix) and k not in seen]:
            violation("P96 scan missed keys", self.name, block, len(missed), missed[:3])
        counts["scans"] += 1
        counts["scanned"] += len(seen)
        return True

    def scans(self):
        rand = random.Random()
        while self in self.net.nodes:
            with contextlib.suppress(Refused, *GONE):
                self.scan(rand, rand.choice([0.05, 0.5]))
            time.sleep(2)

    def follow(self):
        """Checks that each event takes the busy keys from one block's state to the next."""
        while self in self.net.nodes:
            with contextlib.suppress(OSError):
                for n in rig.subscription(self.ip, {"topic": "changes", "prefixes": [hexed(b"busy"), hexed(b"w10"), hexed(b"g1")]}):
                    if "error" in n:
                        break
                    if "subscription" in n:
                        b, got = self.net.block(event := n["result"]), {unhex(c["key"]): unhex(c["value"]) for c in n["result"]["changes"] or []}
                        keys, tree = b.keys, (b if event["type"] == "apply" else b.parent).tree
                        if b.parent.tree is not False and got != {k: model.get(tree, k) for k in keys if k.startswith((b"busy", b"w10", b"g1"))}:
                            violation("P32 wrong event", self.name, event["type"], b)
                        counts[event["type"] + " events"] += 1
            time.sleep(0.2)

    def watch(self):
        for work in self.query, self.scans, self.follow:
            background(work)
        return self

    def read_log(self):
        for line in (text := self.news()).splitlines():
            if not self.harmed and not self.disk_fails and re.search(r"level=ERROR.*(damage|corrupt)|level=WARN.*(is damaged|corrupt)", line):
                violation("P16 a sound disk is called damaged", self.name, line)
            if (blamed := re.search(r'signed an invalid block" block="\d+ \((\w+)', line)) and any(b.valid and h[2:10] == blamed[1] for h, b in list(self.net.signer.blocks.items())):
                violation("P12 wrong verdict", self.name, line)
        if "DATA RACE" in text:
            violation("data race", self.name)

    def settle(self, after):
        if self.expect_tip(after, self.net.args.patience):
            return True
        self.process.send_signal(signal.SIGQUIT)  # for its stacks

    def power_cut(self):
        self.disk_fails = True
        self.disk.fail()
        self.stop()
        self.news()
        self.disk.mount_again()
        self.disk_fails = False

    def start_shakily(self, r):
        """Starts it, and perhaps ends that a few times amid recovery, migration or repair."""
        while True:
            if not self.is_new() and os.path.exists(self.dir + "/state") and r.random() < 0.5:
                say(self.name, "is upgraded")
                self.program, self.lowest, self.epoch = self.net.program, None, self.epoch + 1
                counts["migrations"] += 1
            self.start()
            if r.random() < 0.45:
                return
            while self.up() and not self.get("/livez"):
                time.sleep(0.02)
            time.sleep(r.choice([0.3, 1.5, 5]) * r.random())
            if not self.up():
                violation("P48 exited", self.name, self.process.returncode, self.news()[-600:])
            self.read_log()
            r.choice([self.stop, self.power_cut])()
            counts["starts cut short"] += 1

    def spoil(self, r):
        self.damaged = self.harmed = True
        self.forget()
        for _ in range(r.choice([1, 1, 1, 3])):
            with contextlib.suppress(OSError, IndexError):
                files = [f for f in glob.glob(self.dir + "/state/*") if os.path.isfile(f)]
                kind = r.choice(sorted({os.path.splitext(f)[1] for f in files}))
                path, how = r.choice([f for f in files if os.path.splitext(f)[1] == kind]), r.choice("delete empty truncate flip flips flips zero stale stale foreign older".split())
                say(self.name, how, os.path.basename(path), "running" * self.up())
                counts["spoilt " + how] += 1
                if how == "stale":
                    shutil.copyfile(os.path.join(self.dir + ".earlier", os.path.basename(path)), path)
                elif how == "foreign":
                    shutil.copyfile(r.choice(glob.glob(r.choice(self.net.nodes).dir + "/state/*" + (kind or "manifest"))), path + ".other")
                    os.replace(path + ".other", path)
                elif how == "older":
                    for earlier in glob.glob(self.dir + ".earlier/*" + r.choice([kind, "manifest*", "[a-z]"])):
                        if os.path.isfile(earlier):
                            shutil.copyfile(earlier, os.path.join(self.dir, "state", os.path.basename(earlier)))
                else:
                    rig.spoil(path, how, r)
        self.disk_sync()

    def disk_sync(self):
        """A power cut must not take back what the rig has done."""
        shell(f"sync -f {self.disk.path}")

    def begin_anew(self):
        shutil.rmtree(self.dir)
        self.disk_sync()
        self.forget()
        self.damaged = self.harmed = False

    def holdings(self) -> dict[str, Any]:
        """The heights of its state and of its finality, as it reports them, or as its disk has them if it is stopped. One that will not say is excused nothing."""
        with contextlib.suppress(ValueError, Refused, *GONE):
            if self.up():
                s = self.started_status()
                return {"state": s["head"]["height"], "final": s["finalized"]["height"]}
            s = json.loads(self.db("stats", "--json")[1])
            return {"state": s["state"]["height"], "final": s["lastFinal"]}
        return {"state": None, "final": None}

    def save(self, r):
        """Saves its state, and has a new node start from that."""
        path = os.path.join(self.net.dir, self.name + ".state")
        held = self.holdings()
        done = subprocess.run([self.program, "snapshot", "save", "--datadir", self.dir, path], capture_output=True, text=True)
        if done.returncode:
            counts["saves refused"] += 1
            say(self.name, "refuses to save", json.dumps(refusal := held | {"error": done.stderr, "damaged": self.damaged, "has had one": self.has_saved_final, "left a file": os.path.exists(path)}))
            if not is_lawful(refusal):
                violation("P95 save failed", self.name, refusal)
            return
        counts["saves"] += 1
        self.stop()
        self.read_log()
        self.begin_anew()
        os.replace(path, path + "-used")
        self.flags |= {"snapshot": path + "-used", "checkpoint": re.search(r"--checkpoint[ =](\S+)", done.stdout + done.stderr)[1]}

    def suffer(self, fault, r):
        if fault == "pause":
            self.process.send_signal(signal.SIGSTOP)
            time.sleep(r.random() * 8)
            return self.process.send_signal(signal.SIGCONT)
        if fault == "rot":
            return self.spoil(r)
        if fault == "full":
            self.disk_fails, filler, free = True, self.disk.path + "/filler", os.statvfs(self.disk.path)
            subprocess.run(["fallocate", "-l", str(free.f_bavail * free.f_frsize - r.choice([1, 5, 40, 150]) * 10**6), filler])
            with contextlib.suppress(subprocess.TimeoutExpired):
                if self.process.wait(20) != 73:
                    violation("P11 exit code", self.name, self.process.returncode, self.news()[-600:])
                counts["stopped by a full disk"] += 1
            self.stop()
            os.remove(filler)
            self.disk_sync()
            self.disk_fails = False
        elif fault == "cut":
            self.power_cut()
        elif fault == "save" and self.is_new():
            self.save(r)
        elif fault == "term":
            if code := self.stop(signal.SIGTERM):
                violation("P48 exit code", self.name, code, self.news()[-600:])
            self.has_saved_final |= bool(self.final)
        self.stop()
        self.read_log()
        if fault == "spoil":
            self.spoil(r)
        elif fault == "copy":
            shell(f"rm -rf {self.dir}.earlier; cp -r {self.dir}/state {self.dir}.earlier")
        elif fault == "away":
            time.sleep(r.randint(10, 40))
        elif fault == "save-stopped" and self.is_new():
            self.save(r)
        elif fault == "check" and self.is_new():
            if (found := self.db("check", *["--repair"] * self.damaged))[0] and not self.harmed:
                violation("P16 db check", self.name, found)
        elif fault == "unwind" and self.is_new() and self.final:
            final = self.final
            self.forget()
            say(self.name, self.db("unwind", "--to", final + r.randint(0, 5), kill_after=r.choice([None, r.random()])))
        elif fault == "flags":
            self.lowest, self.epoch = None, self.epoch + 1
            self.flags |= {"memory": r.choice(self.net.args.memory), "state_history": r.choice(self.net.args.histories)}
        elif fault == "wipe":
            self.begin_anew()
            self.program, final = self.net.args.release or self.program, self.net.final
            self.flags |= {"snapshot": r.choice([None, self.net.first_file]), "checkpoint": None}
            if not self.flags["snapshot"] and final.height and r.random() < 0.5:
                self.flags["checkpoint"] = repr(final)
        self.start_shakily(r)

    def storm(self, faults, seed, deadline):
        r = random.Random(seed)
        while time.time() < deadline and self.settle(faults):
            time.sleep(r.random() * r.choice([2, 5, 15]))
            self.read_log()
            if not self.up():
                return violation("P48 exited", self.name, self.process.returncode)
            if self.peak() > int(self.flags["memory"][:-3]) + 256 and not self.net.args.race:
                violation("P50 memory", self.name, self.peak(), self.flags)
            say(self.name, fault := r.choice(faults), "at", self.net.tip.height, "final", self.net.final.height)
            counts[fault] += 1
            self.suffer(fault, r)

    def finish(self):
        if self.harmed and self.is_new():
            self.stop()
            self.db("check", "--repair")
            self.start()
        for _ in range(20):  # a reorg may have it refuse
            with contextlib.suppress(Refused, *GONE):
                if not self.settle("the end") or not self.is_new() or self.scan(random.Random(), 0):
                    break
        else:
            violation("P96 no last scan", self.name, self.brief())
        if code := self.stop(signal.SIGTERM):
            violation("P48 exit code", self.name, code)
        self.read_log()
        say(self.name, "ends with", subprocess.getoutput(f"du -sm {self.dir}/state {self.dir}/blocks | cut -f1 | xargs"), "MB of state and blocks")
        if self.is_new() and (found := self.db("check"))[0]:
            violation("P19 db check", self.name, found)


def main():
    p = argparse.ArgumentParser(description=__doc__)
    p.add_argument("program")
    p.add_argument("dir", nargs="?", help="for the logs and the disks; by default a new one in TMPDIR")
    p.add_argument("--release", help="nodes begin as this program, and are upgraded amid the faults")
    p.add_argument("--moved", action="store_true", help="begin from a state file")
    p.add_argument("--race", action="store_true", help="the program has the race detector, so its memory is not judged")
    p.add_argument("--launcher", default="", help="such as '../../bench/limited.sh 300', under which a state of over 550 MB is read directly")
    p.add_argument("--disks", help="a directory for the nodes' disk images, if not TMPDIR")
    p.add_argument("--pruned", type=int, help="every node's --history, so that there is no archive; it needs --moved")
    p.add_argument("--faults", default="kill,kill,cut,cut,cut,term,pause,away,flags,check,unwind,full,save,save-stopped,wipe", help="also: spoil, rot, copy")
    p.add_argument("--memory", type=lambda s: s.split(","), default="32MiB,32MiB,48MiB,128MiB")
    p.add_argument("--kinds", type=lambda s: s.split(","), default="busy,busy,busy,wide,wide,large,ground,tiny,purge,light", help="also: empty")
    p.add_argument("--histories", type=lambda s: [int(n) for n in s.split(",")], default="120,40,5,0", help="for --state-history")
    for flag, default in {"seed": 1, "seconds": 300, "nodes": 4, "keys": 100_000, "value-bytes": 400, "patience": 240, "interval": 0.1, "stall": 400, "reorgs": 0.05}.items():
        p.add_argument("--" + flag, type=type(default), default=default)
    args = p.parse_args()
    rig.isolate()
    gc.disable()
    sys.setswitchinterval(0.001)  # or the readers starve the signer
    folder = args.dir or tempfile.mkdtemp(prefix=f"store-storm-{args.seed}-")
    os.makedirs(folder, exist_ok=True)
    net = Chain(args, folder)
    try:
        say("logs are in", net.dir)
        net.running, victims = True, []
        net.runner = background(net.sign)
        for i in range(args.nodes):
            node = Victim(net, f"n{i}", memory=args.memory[i % len(args.memory)], state_history=args.histories[i % len(args.histories)], history=args.pruned or [50, "all", 300][i % 3])
            node.disk, node.launcher = net.disk(os.path.join(args.disks or net.dir, f"{os.path.basename(net.dir)}-{i}"), "5G"), args.launcher.split()
            node.dir = node.disk.path + "/node"
            victims.append(node.start().watch())
        deadline = time.time() + args.seconds
        for thread in [background(v.storm, args.faults.split(","), args.seed * 100 + i, deadline) for i, v in enumerate(victims)]:
            thread.join()
        for thread in [background(v.finish) for v in victims]:
            thread.join()
        net.source.read_log()
    finally:
        net.close()
        shell(f"rm -f {net.dir}/*.state*")
    say(dict(counts), "\nviolations:", dict(rig.violations))
    return rig.violations


if __name__ == "__main__":
    rig.run_and_exit(main)
