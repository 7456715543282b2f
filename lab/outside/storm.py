#!/usr/bin/env python3
"""Real nodes fail in every way under load, while the signer reorgs and signs bad blocks. All is recorded, and then judged. See README.md."""
import argparse, contextlib, glob, http.client, itertools, json, multiprocessing, os, random, re, shutil, signal, subprocess, sys, threading, time

import clients, judge, liars, model
from record import Record
from rig import GONE, PEER_PORT, RPC_PORT, SUBMIT_PORT, Disk, HighWaterMark, background, certificate_call, hexed, isolate, nft, options, say, shell, spoil

FORBIDDEN = "127.250.0.1"
DECOY = f"/ip4/{FORBIDDEN}/udp/{PEER_PORT}/quic-v1/p2p/{model.peer_id(bytes(32))}"  # a bootstrap that nobody may dial
START_LIMIT, STOP_LIMIT, TIP_LIMIT, PROOF_LIMIT = 30, 20, 90, 30  # seconds to open the port, to obey SIGTERM, to be live at the tip, and to get a proof there

# Clients call from 127.0.0.1, and are never cut off. Packets vanish on arrival, but for "refused", where the sender gets EPERM.
FIREWALL = """table ip storm {
    set deaf { type ipv4_addr; }; set mute { type ipv4_addr; }; set no_udp { type ipv4_addr; }; set refused { type ipv4_addr; }
    set apart { type ipv4_addr . ipv4_addr; }; set strangers { type ipv4_addr . ipv4_addr; }; counter forbidden { }
    chain arriving { type filter hook input priority 0; ip saddr 127.0.0.1 accept; ip daddr 127.0.0.1 accept
        ip daddr @deaf drop; ip saddr @mute drop; ip saddr . ip daddr @apart drop; ip daddr . ip saddr @apart drop
        ip saddr . ip daddr @strangers drop; ip daddr . ip saddr @strangers drop
        ip protocol udp ip saddr @no_udp drop; ip protocol udp ip daddr @no_udp drop; }
    chain leaving { type filter hook output priority 0; ip daddr %s counter name forbidden; ip daddr != 127.0.0.1 ip saddr @refused drop; }
}
""" % FORBIDDEN
# A file is lengthened, overwritten by a sibling or swapped with one, or is taken from a later disk that was abandoned, or from another node.
MIX_UPS = ["lengthen", "sibling", "swap", "abandoned", "foreign"]
CUTS = {"both ways": ["deaf", "mute"], "inbound": ["deaf"], "outbound": ["mute"], "udp": ["no_udp"], "firewall": ["refused"]}


class Node:
    """A node's process and disk. One thread at a time gives it orders."""

    def __init__(self, storm, name, index, history, from_checkpoint=False, fragile=False):
        self.storm, self.name, self.ip, self.history, self.from_checkpoint, self.fragile = storm, name, f"127.{100 + index}.0.1", history, from_checkpoint, fragile
        self.disk, self.dir, self.log = f"{storm.dir}/{name}", f"{storm.dir}/{name}/data", f"{storm.dir}/{name}.log"
        self.rand, self.caller = random.Random(repr((storm.args.seed, name))), clients.Caller(storm.record, name, self.ip)
        self.process, self.reader, self.life, self.checkpoint, self.parent, self.stuck = None, None, 0, None, None, False
        os.mkdir(self.disk)
        self.image, self.proved_life = storm.args.power_cuts and Disk(self.disk), None

    def record(self, e, **fields):
        self.storm.record(e, node=self.name, **fields)

    def expect(self, holds, rule, *detail):
        self.record("check", holds=bool(holds), rule=rule, detail=[] if holds else list(map(str, detail)))
        return holds

    def address(self):
        return f"/ip4/{self.ip}/udp/{PEER_PORT}/quic-v1/p2p/{model.peer_id(model.H(self.name.encode()))}"

    def up(self):
        return self.process is not None and self.process.poll() is None

    def start(self):
        if self.up():
            return
        self.reap()
        r = self.rand
        flags = {"history": self.history, "memory": r.choice(["32MiB", "64MiB", "1GiB"]), "checkpoint": self.checkpoint and repr(self.checkpoint),
                 "allow_stale_start": self is self.storm.source or r.random() < 0.3, "max_head_age": r.choice(["60s", "3s"]),
                 "no_udp": self is not self.storm.source and r.random() < 0.05, "no_datagrams": r.random() < 0.05} | self.storm.FLAGS
        if self.storm.args.height and not self.from_checkpoint and (self.history == "all" or r.random() < 0.5):
            flags["snapshot"] = self.storm.dir + "/first.state"
        if self.storm.args.caps and self is not self.storm.source:
            flags["upload_limit"] = r.choice([None, "2MB", "8MB"])
        fixed = {"genesis": self.storm.genesis, "datadir": self.dir, "listen": f"/ip4/{self.ip}/udp/{PEER_PORT}/quic-v1", "allow_net": self.storm.ALLOWED,
                 "rpc": f"{self.ip}:{RPC_PORT}", "submit": f"{self.ip}:{SUBMIT_PORT}", "bootstrap": self.parent and f"{self.parent.address()},{DECOY}"}
        if any(node.parent is self for node in self.storm.nodes):  # others have been given its id
            os.makedirs(self.dir, exist_ok=True)
            with open(self.dir + "/node.key", "w") as f:
                print(hexed(model.H(self.name.encode())), file=f, flush=True)
                os.fsync(f.fileno())
        self.life, self.flags, self.began = self.life + 1, flags, time.time()
        self.record("start", flags=flags)
        self.process = subprocess.Popen([self.storm.args.program, "node", *options(fixed | flags)], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.reader = background(self.read_log, self.process, flags)

    def read_log(self, process, flags):
        with open(self.log, "a", buffering=1) as log, process.stdout:
            print("=== start", flags, file=log)
            line = ""
            for line in (raw.decode(errors="replace") for raw in process.stdout):
                log.write(line)
                if re.search(r"level=(WARN|ERROR)|banned|^panic:|^fatal error:|^WARNING: DATA RACE", line):
                    self.record("log", line=line.strip())
            self.record("exit", code=process.wait(), last=line.strip())
            print("=== exit", process.returncode, file=log)

    def reap(self):
        if self.reader:
            self.reader.join()

    def signal(self, name):
        if self.up():
            with contextlib.suppress(OSError, TypeError), open(f"/proc/{self.process.pid}/status") as f:
                self.record("memory", peak=int(re.search(r"VmHWM:\s*(\d+)", f.read())[1]) << 10)
            self.record("signal", signal=name)
            self.process.send_signal(getattr(signal, "SIG" + name))

    def hung(self, doing):
        self.record("hang", doing=doing)
        self.signal("QUIT")  # for its stacks
        time.sleep(1)
        self.stop("KILL")

    def stop(self, how=None):
        self.signal(how or self.rand.choice(["KILL", "KILL", "TERM"]))
        try:
            self.process.wait(STOP_LIMIT)
        except subprocess.TimeoutExpired:
            self.hung("stopping")
        self.reap()

    def status(self):
        with contextlib.suppress(*GONE):
            if (s := self.caller.call("status")[1]) and s["state"] == "live" and not s["stale"]:
                self.proved_life = self.life
            return s

    def opened(self):
        deadline = time.time() + START_LIMIT
        while self.up() and not self.status():
            if time.time() > deadline:
                self.hung("starting")
            time.sleep(0.02)
        return self.up()

    def reach(self, still=False):
        """Waits until the node is at the present tip or a better one. While the chain is still, that is the tip with its finality and no gaps."""
        began, chain, s = time.time(), self.storm.chain, None
        goal, asked = chain.tip, began
        self.start()
        while not self.stuck and self.opened():
            asked = time.time()
            if (s := self.status()) and (head := chain.blocks.get(s["head"]["hash"])):
                settled = head is goal and s["finalized"]["hash"] == hexed(chain.final.hash) and not s.get("gaps")
                if (settled if still else judge.reaches(head, goal, chain.final)) and (s["state"] == "live" or self.storm.calm.is_set() and judge.awaits_proof(s)):
                    break
            self.stuck = time.time() > began + self.storm.TIP_LIMIT  # it is then left as it is, for whoever looks into that
            time.sleep(0.1)
        if s or not self.stuck:
            self.record("reach", t0=began, asked=asked, goal=hexed(goal.hash), still=still, status=s)

    def insist(self, method, **params):
        """Calls until there is a result."""
        deadline = time.time() + self.storm.TIP_LIMIT
        while not self.stuck:
            with contextlib.suppress(*GONE):
                if self.caller.call(method, **params)[0]:
                    return
            self.stuck = not self.expect(time.time() < deadline, "P14 P26 refuses for good", method, params.get("block"))
            time.sleep(0.05)

    def submit(self, path, data, patience=30):
        with contextlib.closing(http.client.HTTPConnection(self.ip, SUBMIT_PORT, timeout=patience)) as c:
            c.request("POST", path, data, {"Content-Type": "application/json"})
            return c.getresponse().read().decode()

    def offer(self, path, data):
        """Submits to a node that may be down."""
        with contextlib.suppress(*GONE):
            self.submit(path, data, 30 if self is self.storm.source else 0.3)

    def db(self, *words, kill_after=None):
        limit = ["timeout", "--signal=KILL", str(kill_after)] * bool(kill_after)
        done = subprocess.run([*limit, self.storm.args.program, "db", *words, "--genesis", self.storm.genesis, "--datadir", self.dir], capture_output=True, text=True, timeout=120)
        self.record("db", words=words, code=done.returncode, output=(done.stdout + done.stderr)[-600:])
        return done.returncode

    def rest(self, most):
        self.storm.calm.wait(most * self.rand.random())

    # The faults.

    def crash(self):
        self.stop()
        self.rest(self.rand.choice([0, 1, 8]))

    def stutter(self):
        """Is ended again and again while it starts and recovers."""
        for _ in range(self.rand.randint(2, 8)):
            self.stop()
            self.start()
            time.sleep(self.rand.choice([0.05, 0.15, 0.4, 1]) * self.rand.random())

    def freeze(self):
        self.signal("STOP")
        self.rest(self.rand.choice([0.2, 0.2, 3, 3, 12, 12] + [45] * (self is not self.storm.source)))
        if self.rand.random() < 0.4:  # as good as an atomic snapshot of its disk
            time.sleep(0.3)
            self.copy()
        if self.rand.random() < 0.25:
            return self.stop("KILL")
        self.signal("CONT")
        time.sleep(0.1)

    def power_cut(self):
        """Drops all that ext4 has not been told to sync."""
        self.signal("STOP")
        self.record("cut", how="power")
        time.sleep(0.02)
        self.image.fail()
        self.stop("KILL")
        self.image.mount_again()

    def hang_up(self):
        if self.opened():
            self.signal("HUP")

    @contextlib.contextmanager
    def firewall(self, how, elements):
        self.record("cut", how=how)
        nft("\n".join(f"add element ip storm {name} {{ {value} }}" for name, value in elements))
        yield
        self.record("mending")  # packets pass before nft has returned
        nft("\n".join(f"delete element ip storm {name} {{ {value} }}" for name, value in elements))
        self.record("mend")

    def cut(self):
        how = self.rand.choice(list(CUTS))
        with self.firewall(how, [(name, self.ip) for name in CUTS[how]]):
            if self.rand.random() < 0.3:
                self.stop()
                self.start()
            self.rest(self.rand.choice([2, 8] + [35] * (self is not self.storm.source)))

    def away(self):
        """Returns when n2, the only node that it can reach, has pruned its next block. With a checkpoint it skips ahead."""
        self.stop()
        self.storm.calm.wait(10)
        self.checkpoint = self.from_checkpoint and self.storm.chain.final
        with self.firewall("all but a pruned node", [("apart", f"{self.ip} . {n.ip}") for n in self.storm.nodes if n.name not in ("n2", self.name)]):
            self.start()
            self.storm.calm.wait(30)
            self.rest(self.rand.choice([4, 10]))
            if self.rand.random() < 0.6:  # about when it skips
                self.stutter()
                self.rest(3)

    def empty(self):
        self.stop()
        self.record("disk", how="empty")
        shutil.rmtree(self.dir, ignore_errors=True)
        self.checkpoint = self.from_checkpoint and self.some_checkpoint()

    def some_checkpoint(self):
        final = self.storm.chain.final
        older = final.ancestor(self.storm.args.height + max(1, int((final.height - self.storm.args.height) * self.rand.random())))
        return self.rand.choice([final, final, older, older, None])

    def other_checkpoint(self):
        """A true one, above or below the one that the directory was begun with, or none."""
        self.stop()
        self.checkpoint = self.from_checkpoint and self.some_checkpoint()

    def copy(self):
        self.record("disk", how="copy")
        shutil.rmtree(self.dir + ".old", ignore_errors=True)
        os.makedirs(self.dir, exist_ok=True)
        shutil.copytree(self.dir, self.dir + ".old", ignore=shutil.ignore_patterns("*.sock"))

    def old(self):
        self.stop()
        if not os.path.exists(self.dir + ".old"):
            return self.copy()
        self.record("disk", how="old")
        shutil.rmtree(self.dir + ".left", ignore_errors=True)
        if self.storm.args.mix_ups and os.path.exists(self.dir):
            os.rename(self.dir, self.dir + ".left")
        shutil.rmtree(self.dir, ignore_errors=True)
        os.rename(self.dir + ".old", self.dir)

    def harm(self, ways):
        r, kinds = self.rand, {}
        for path in sorted(glob.glob(self.dir + "/**", recursive=True)):
            if os.path.isfile(path) and not path.endswith("LOCK"):
                kinds.setdefault(re.sub(r"/[0-9a-f]+\.", "/N.", path[len(self.dir):]), []).append(path)
        how, dice = r.choice(ways + MIX_UPS * self.storm.args.mix_ups), random.Random(r.random())
        if not kinds:
            return
        paths = kinds[dice.choice(list(kinds) + [k for k in kinds if re.search("log|tree|undo", k)] * 2)]
        path = dice.choice([dice.choice(paths), max(paths, key=lambda p: (os.path.exists(p) and os.path.getsize(p) > 2000, p))])
        sibling = dice.choice([p for paths in kinds.values() for p in paths if os.path.dirname(p) == os.path.dirname(path)]) if how in ("sibling", "swap") else ""
        if sibling == path or how == "foreign" and path.endswith("node.key"):  # two nodes with one id are an operator's mistake
            return
        self.record("disk", how="damage", way=how, file=path[len(self.dir) + 1:], other=sibling[len(self.dir) + 1:] * (how == "swap"), running=self.up())
        with contextlib.suppress(FileNotFoundError):
            if how == "swap":
                for a, b in (path, self.disk + "/swapped"), (sibling, path), (self.disk + "/swapped", sibling):
                    os.rename(a, b)
            elif how in ("stale", "abandoned", "foreign", "sibling"):
                shutil.copyfile(sibling or self.other_copy(how) + path[len(self.dir):], path)
            else:
                spoil(path, how, dice)

    def other_copy(self, how):
        return {"stale": self.dir + ".old", "abandoned": self.dir + ".left", "foreign": self.storm.nodes[0].dir}[how]

    def damage(self):
        self.stop()
        for _ in range(self.rand.randint(1, self.storm.args.harms)):
            self.harm(["flip", "flips", "zero", "truncate", "empty", "delete", "stale"])

    def lose_folder(self):
        self.stop()
        folder = self.rand.choice(["state", "blocks"])
        self.record("disk", how="damage", way="lose or restore", file=folder)
        shutil.rmtree(f"{self.dir}/{folder}", ignore_errors=True)
        other = self.other_copy(self.rand.choice(["stale", "abandoned", "foreign"]) if self.storm.args.mix_ups else "stale")
        with contextlib.suppress(FileNotFoundError, shutil.Error):
            shutil.copytree(f"{other}/{folder}", f"{self.dir}/{folder}")

    def torn_copy(self):
        """Comes back on a copy that was made file by file while it ran."""
        def slowly(source, target):
            time.sleep(0.1)
            shutil.copyfile(source, target)
        if self.opened():
            with contextlib.suppress(shutil.Error):
                shutil.copytree(self.dir, self.dir + ".torn", ignore=shutil.ignore_patterns("*.sock"), copy_function=slowly)
            self.stop()
            self.record("disk", how="torn")
            shutil.rmtree(self.dir)
            os.rename(self.dir + ".torn", self.dir)

    def repair(self):
        self.stop()
        if os.path.exists(self.dir + "/blocks/FORMAT"):
            self.db("check", *["--repair"] * (self.rand.random() < 0.7))

    def damage_running(self):
        self.harm(["flips", "flips", "zero", "truncate", "delete", "delete"])
        self.rest(4)

    def other_history(self):
        self.stop()
        self.history = self.rand.choice([1, 10, 40, "all"])

    def export(self):
        self.stop()
        if os.path.exists(self.dir + "/blocks/FORMAT") and self.db("export", file := f"{self.dir}.{self.life}.blocks", kill_after=self.rand.choice([None, None, 0.1])) == 0:
            os.rename(shutil.move(file, self.storm.dir), self.storm.dir + "/export")

    def take_export(self):
        """The latest that any node has made. It may begin above the head, or end on a branch that has lost since."""
        self.stop()
        if os.path.exists(self.storm.dir + "/export"):
            self.db("import", self.storm.dir + "/export", kill_after=self.rand.choice([None, None, 0.1, 0.4]))

    def suffer(self, waits=True):
        """Without waits it is never long away, and is not given time to reach the tip between faults."""
        faults = {self.crash: 5, self.stutter: 4, self.freeze: 3, self.cut: 4, self.hang_up: 0.3, self.power_cut: 8 * self.storm.args.power_cuts}
        if self is not self.storm.source:
            faults |= {self.empty: 1.5, self.old: 2, self.repair: 0.7, self.away: (0.3 * self.fragile + self.from_checkpoint) * waits, self.other_checkpoint: 1.5 * self.from_checkpoint}
        if self.fragile:
            faults |= {self.damage: 8, self.damage_running: 6, self.lose_folder: 2, self.torn_copy: 1}
        if self.storm.args.odd and self is not self.storm.source:
            faults |= {self.other_history: 4, self.export: 3, self.take_export: 4}
        faults = {fault: weight * (10 if fault.__name__ in self.storm.args.favour else 1) for fault, weight in faults.items()}
        self.start()
        while not self.stuck and not self.storm.calm.wait((45 if self is self.storm.source else self.rand.choice([0.5, 2, 5])) * self.rand.random()):
            fault = self.rand.choices(list(faults), list(faults.values()))[0]
            fault()
            if self.storm.args.power_cuts and fault not in (self.crash, self.stutter, self.cut, self.power_cut):
                shell(f"sync -f {self.disk}")  # what the rig itself has written
            self.start()
            if self is self.storm.source:
                self.storm.chain.certify()
            if self.rand.random() < 0.4 and waits:
                self.reach()


class Chain:
    """The sequencer and the finality key. Everything is handed to the source, whose disk alone is never harmed."""

    def __init__(self, storm):
        self.storm, self.signer, self.rand = storm, model.Signer(), random.Random(storm.args.seed)
        self.tip = self.final = self.signer.move(storm.args.height, storm.first_state) if storm.args.height else self.signer.genesis
        self.signed, self.left, self.silent_until = [], [], 0
        self.blocks, self.mark = self.signer.blocks, HighWaterMark(self.signer, self.hand_over)

    def writes(self):
        r = self.rand
        keys = r.sample(clients.HOT, r.randint(0, 6)) + r.sample(clients.KEYS[:300], r.choice([0, 5, 20])) + r.sample(clients.KEYS, r.choice([0, 0, 30, 30, 30, 30, 100, 100, 700]))
        diff = {k: r.randbytes(r.choice([0, 1, 32, 32, 200, 1500])) or None for k in keys}
        return diff | {k: r.randbytes(r.choice([0, 65536])) or None for k in r.sample(clients.LARGE, r.choice([0] * 20 + [1, 8]))}

    def hand_over(self, path, data):
        """Submits until the source replies. What it has once confirmed is never submitted again (P67)."""
        source, deadline = self.storm.source, time.time() + TIP_LIMIT
        while True:
            began = time.time()
            try:
                reply = source.submit(path, data)
                if '"result"' in reply or not re.search(r'"code": ?-32001|has stopped', reply):
                    return reply
                source.record("unready", t0=began, reply=reply)
                raise ConnectionError(reply)
            except GONE:
                if time.time() > deadline:
                    raise
                time.sleep(0.05)

    def certify(self):
        if (b := self.final) is not self.signer.genesis:
            self.storm.record("certifying", hash=hexed(b.hash))
            reply = self.hand_over("/", certificate_call(self.signer.certificate(b)))
            self.storm.record("certified", hash=hexed(b.hash), reply=reply)

    def seal(self, parent, writes, weight=1, **how):
        b, status = self.mark.seal(self.final, parent, writes, weight, **how)
        diff = b.bytes[len(b.bytes) - model.decode_header(b.bytes[:246]).diff_size:]
        self.storm.record("block", header=b.bytes[:246].hex(), signature=b.bytes[246:310].hex(), diff=diff.hex(), flaw=how.get("flaw"), names=status and status["certified"]["height"])
        self.signed.append(b)
        return b

    def submit(self, b):
        began = time.time()
        self.storm.record("submitted", reply=self.hand_over("/block", b.bytes), hash=hexed(b.hash), t0=began)

    def sign(self, parent, weight=1, flaw=None, coded=True, streamed=None, meanwhile=None, writes=None):
        b = self.seal(parent, self.writes() if writes is None else writes, weight, flaw=flaw, coded=coded and self.rand.random() < 0.95, runs=streamed)
        for segment in b.segments:
            self.hand_over("/segment", segment)
        if meanwhile:
            meanwhile()
        self.submit(b)
        if self.allowed(b) and b.beats(self.tip):
            self.left += [self.tip] * (parent is not self.tip)
            self.tip = b
        b.segments = None
        return b

    def allowed(self, b):
        return b.valid and b.ancestor(self.final.height) is self.final

    def finalize(self, b):
        if b.height > self.final.height:
            self.final = b
            self.storm.record("certificate", hash=hexed(b.hash))
            if time.time() > self.silent_until:
                self.certify()
            self.left = [b for b in self.left if self.allowed(b)]
            if not self.allowed(self.tip):
                self.tip = max(filter(self.allowed, self.signed[-2000:]), key=lambda b: (b.weight, [-x for x in b.hash]))

    def overtake(self, b, length, margin=1):
        old = self.tip
        for left in range(length, 0, -1):
            b = self.sign(b, 1 if left > 1 else max(1, old.weight - b.weight + margin))
        return b

    def below_tip(self, depth):
        return self.tip.ancestor(max(self.final.height, self.tip.height - depth))

    # What the signer does.

    def extend(self):
        self.sign(self.tip)

    def reorg(self):
        depth = self.rand.choice([1, 1, 2, 3, 8, 20])
        self.overtake(self.below_tip(depth), self.rand.choice([1, depth, depth + 1]))

    def reorg_to_finality(self):
        self.overtake(self.final, self.rand.choice([1, 5, self.tip.height - self.final.height + 1]))

    def flip_back(self):
        if self.left:
            self.overtake(self.left.pop(), 1)

    def tie(self):
        self.overtake(self.below_tip(self.rand.choice([1, 2])), 1, margin=0)

    def invalid(self):
        """Heavier than the valid chain will be for a while. Its children have the right roots."""
        b = self.sign(self.below_tip(self.rand.choice([0, 0, 1, 5])), self.rand.choice([1, 30]), self.rand.choice(["root", "root", "root", "count", "twice"]))
        for _ in range(self.rand.choice([0, 1, 5])):
            b = self.sign(b)

    def fork_below_finality(self):
        """Also goes straight to some nodes, which may not have the certificate yet."""
        b = self.overtake(self.final.parent, 1, margin=20)
        for node in self.rand.sample(self.storm.nodes, 3):
            node.offer("/block", b.bytes)

    def finalize_lighter_branch(self):
        if self.left:
            self.finalize(self.left.pop())

    def other_writes(self):
        return model.runs_of((self.writes() | {k: b"never signed" for k in clients.HOT + clients.KEYS[:300]}).items())

    def abandon_attempt(self):
        for segment in self.signer.segments(self.tip, self.other_writes()):
            self.hand_over("/segment", segment)
        time.sleep(0.3 * self.rand.random())

    def stream_other_writes(self):
        self.sign(self.tip, streamed=self.other_writes(), meanwhile=lambda: time.sleep(0.15))

    def reorg_under_open_block(self):
        self.sign(self.tip, self.rand.choice([1, 3]), meanwhile=self.reorg)

    def withhold_certificates(self):
        """Blocks still become final, and so fit to be checkpoints."""
        self.silent_until = time.time() + self.rand.choice([2, 8])

    def burst(self):
        for _ in range(self.rand.choice([5, 70])):
            self.extend()

    def halt(self):
        self.storm.calm.wait(self.rand.choice([1, 4, 7]))

    def twin(self):
        """A rival of the tip with the same body, diff and root."""
        if (b := self.tip) is not self.final:
            self.sign(b.parent, b.weight - b.parent.weight + self.rand.choice([0, 1]), writes=dict(model.decode_diff(b.bytes[346:])))

    def empty_blocks(self):
        for _ in range(self.rand.choice([1, 10])):
            self.sign(self.tip, writes={})

    def delete_everything(self):
        self.sign(self.tip, writes={key: None for key, _ in model.entries(self.tip.tree)})

    def vast_weight(self):
        self.sign(self.below_tip(self.rand.choice([0, 3])), 1 << 54)

    def finalize_tip(self):
        self.finalize(self.tip)

    def certificate_first(self):
        """It may rule out the tip, for a block that no node has yet."""
        self.sign(self.below_tip(self.rand.choice([0, 1, 5])), meanwhile=lambda: (self.finalize(self.signed[-1]), time.sleep(0.5 * self.rand.random())))

    def certify_elsewhere(self):
        b = self.final.ancestor(self.rand.choice([self.final.height, self.rand.randint(self.storm.args.height + 1, self.final.height)]))
        (node := self.rand.choice(self.storm.nodes[1:])).offer("/", certificate_call(self.signer.certificate(b)))
        mistake = model.Block()
        mistake.height, mistake.hash = b.height + len(self.signed) % (self.tip.height + 2 - b.height), os.urandom(32)
        for block in b, mistake:
            background(self.certify_unforced, node, block, block is b)

    def certify_unforced(self, node, block, right):
        """A node that is amid a fault may refuse any certificate, but must never take one that names no block."""
        with contextlib.suppress(*GONE):
            taken = '"result"' in (reply := node.submit("/", certificate_call(self.signer.certificate(block), force=False)))
            node.expect(right or not taken, "P89 a mistaken certificate was taken", block.height, reply)

    def run(self):
        moves = {self.extend: 100, self.reorg: 5, self.reorg_to_finality: 1.2, self.flip_back: 3, self.tie: 1.5, self.invalid: 2,
                 self.fork_below_finality: 1, self.finalize_lighter_branch: 0.6, self.withhold_certificates: 0.6, self.burst: 0.5, self.halt: 0.6,
                 self.abandon_attempt: 2, self.stream_other_writes: 2, self.reorg_under_open_block: 1}
        if self.storm.args.no_forks:
            moves = {move: moves[move] for move in (self.extend, self.withhold_certificates, self.burst, self.halt)}
        if self.storm.args.odd:
            moves |= {self.twin: 6, self.empty_blocks: 4, self.delete_everything: 3, self.vast_weight: 0.5, self.finalize_tip: 2, self.certificate_first: 2, self.certify_elsewhere: 5}
        moves = {move: weight * (10 if move.__name__ in self.storm.args.favour else 1) for move, weight in moves.items()}
        while not self.storm.calm.wait(self.storm.args.interval):
            move = self.rand.choices(list(moves), list(moves.values()))[0]
            self.storm.record("move", move=move.__name__)
            move()
            if self.rand.random() < 0.3:
                self.finalize(self.tip.ancestor(max(0, self.tip.height - self.storm.args.lag)))
        self.certify()


class Storm:
    ALLOWED, TIP_LIMIT, FLAGS = "127.96.0.0/11", TIP_LIMIT, {}  # the flags override those that a node draws at each start
    # history, starts from a checkpoint, has its files damaged
    ROLES = [("all", False, False), (10, False, False), (40, True, False), ("all", False, True), (10, False, True), (40, True, True),
             ("all", True, False), ("all", True, True), (1, True, False)]

    def __init__(self, args):
        os.makedirs(args.dir)
        self.args, self.dir, self.calm = args, args.dir, threading.Event()
        self.record, self.genesis = Record(args.dir + "/record.jsonl"), args.dir + "/genesis.json"
        self.source, rand = Node(self, "source", 0, "all"), random.Random(args.seed)
        self.first_state = {k: rand.randbytes(rand.choice([1, 32, 200, 1500])) for k in clients.HOT + clients.KEYS[::2]}
        self.nodes = [self.source] + [Node(self, f"n{i + 1}", i + 1, *role) for i, role in enumerate(self.ROLES[:args.nodes - 1])]
        for i, node in enumerate(self.nodes[1:], 1):
            node.parent = self.nodes[(0 if i == 1 else 1 if i <= 4 else 4) * args.tree]
        self.ending, self.stop_clients, self.chain = multiprocessing.Event(), multiprocessing.Event(), self.new_chain()

    def new_chain(self, kind=Chain):
        with open(self.genesis, "w") as f:
            json.dump((chain := kind(self)).signer.genesis_file, f)
        return chain

    def move(self) -> dict[str, object]:
        """Builds the first state's file, and returns what the judge must know of it."""
        lines = "".join(json.dumps({"key": hexed(k), "value": hexed(v)}) + "\n" for k, v in self.first_state.items())
        subprocess.run([self.args.program, "snapshot", "build", "--from", "-", "--out", self.dir + "/first.state"], input=lines, text=True, check=True)
        return {"height": self.args.height, "state": model.encode_diff(self.first_state.items()).hex()}

    def start_clients(self):
        for share in range(2):
            addresses, genesis = {n.name: n.ip for n in self.nodes}, hexed(self.chain.tip.ancestor(0).hash)
            multiprocessing.get_context("fork").Process(target=clients.run, daemon=True, args=(self.record, share, 2, addresses, genesis, self.args, self.stop_clients, self.ending)).start()

    def each(self, work):
        def guarded(node):
            try:
                work(node)
            except Exception as e:
                node.record("rig-failed", why=repr(e))
                raise
        return [background(guarded, node) for node in self.nodes]

    def all(self, work):
        for thread in self.each(work):
            thread.join()

    def run(self):
        args, chain, rand = self.args, self.chain, random.Random(self.args.seed)
        self.record("begin", seed=args.seed, limit=TIP_LIMIT, liars=args.liars, **self.move() if args.height else {})
        nft(FIREWALL)
        if args.tree:
            strangers = [f"{a.ip} . {b.ip}" for a in self.nodes for b in self.nodes if a.ip < b.ip and b.parent is not a]
            nft(f"add element ip storm strangers {{ {', '.join(strangers)} }}")
        self.start_clients()
        self.source.start()
        self.source.opened()
        for _ in range(args.history):
            chain.sign(chain.tip, coded=False)
        chain.finalize(chain.tip.ancestor(args.height + max(1, args.history - args.lag)))
        for node in self.nodes:
            node.checkpoint = node.from_checkpoint and node.some_checkpoint()

        if args.liars:  # they sign no branches of their own
            chain.nodes, chain.source, ways = self.nodes, self.source, [way for way in liars.Liar.SIGNED + liars.Liar.UNSIGNED if "branch" not in way]
            for i, node in enumerate(self.nodes[1:] * args.liars):
                liars.Liar(chain, node, i, ways[i % len(ways)])

        left = args.seconds
        while left > 0 and not any(node.stuck for node in self.nodes):
            left -= (seconds := min(left, args.round or rand.choices([3, 6, 12, 50], [4, 4, 3, 1])[0]))
            self.round(seconds)
        self.calm.clear()  # from here on, nothing excuses a node that is not live
        self.record("wind")
        for move in [chain.extend] * 10 + [chain.invalid, chain.fork_below_finality, chain.reorg, chain.extend] * 2 * args.selftest:  # the self-test needs each
            move()
            time.sleep(0.2)
        self.finish()

    def finish(self):
        self.all(lambda node: node.reach(still=True))
        self.all(self.read_every_key)
        self.all(self.read_final_blocks)
        self.ending.set()
        time.sleep(8)  # for the followers
        self.record("end", tip=hexed(self.chain.tip.hash), forbidden=int(re.search(r"packets (\d+)", nft("list counter ip storm forbidden"))[1]))
        self.stop_clients.set()
        self.all(self.check_disk)

    def rest(self):
        self.record("calm")
        self.calm.set()

    def round(self, seconds):
        """Faults and blocks end together, so that no later block or certificate can help a node that has lost its way."""
        say(f"{seconds} s of faults, from block {self.chain.tip.height}")
        self.calm.clear()
        self.record("wind")
        threads = [background(self.chain.run)] + self.each(Node.suffer)
        time.sleep(seconds)
        self.rest()
        for thread in threads:
            thread.join()
        self.all(lambda node: node.reach(still=True))
        self.prove()

    def prove(self):
        """Signs blocks, and no certificate, until every node has been live and not stale since its start."""
        self.calm.clear()
        self.record("wind")
        waiting, deadline = [node for node in self.nodes if not node.stuck], time.time() + PROOF_LIMIT
        for blocks in itertools.count():
            for node in list(waiting):
                if (s := node.status()) and node.proved_life == node.life or time.time() > deadline:
                    node.record("proof-due", status=s, blocks=blocks)
                    waiting.remove(node)
            if not waiting:
                return
            self.chain.sign(self.chain.tip, writes={}, coded=False)
            time.sleep(0.2)

    def read_final_blocks(self, node):
        """The judge knows which a sound node must hold. A damaged archive may find its damage only now, and then has time to repair it."""
        read = node.insist if node.fragile and node.history == "all" and not self.args.odd else node.caller.call
        if s := node.status():
            lowest = 0 if node.history == "all" else s["head"]["height"] - node.history
            for height in range(max(lowest, s["base"]["height"]) + 1, s["finalized"]["height"] + 1):
                with contextlib.suppress(*GONE):
                    read("getBlock", block=height)

    def read_every_key(self, node):
        keys = [hexed(k) for k in clients.HOT + clients.KEYS]
        for some in [keys[i:i + 500] for i in range(0, len(keys), 500)] + [[hexed(k)] for k in clients.LARGE]:
            with contextlib.suppress(*GONE):
                node.caller.call("getState", keys=some)

    def check_disk(self, node):
        node.stop("TERM")
        node.db("check")

    def close(self):
        self.calm.set()
        for node in self.nodes:
            node.start = lambda: None
            if node.up():
                node.stop("KILL")
            if not self.args.keep:
                shell(f"if [ -f {node.disk}.img ]; then umount -l {node.disk}; fi; rm -rf {node.disk} {node.disk}.img")


def common_arguments(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("program", type=os.path.abspath, help="the tessel binary")
    parser.add_argument("dir", type=os.path.abspath, help="a new folder for the record and the logs, with a short path")
    parser.add_argument("--seed", type=int, default=1, help="fixes the signer's moves, the faults and the queries, but not their timing")
    parser.add_argument("--nodes", type=int, default=9, choices=range(3, 11), metavar="3..10", help="with the signer's own")
    parser.add_argument("--favour", nargs="*", default=[], metavar="NAME", help="faults and moves to make ten times as likely, such as away or flip_back")
    parser.add_argument("--rate", type=int, default=60, help="calls a second to each node, at most")
    parser.add_argument("--power-cuts", action="store_true", help="give each node an ext4 image that loses power; needs root")
    parser.add_argument("--harms", type=int, default=1, help="the most files of a stopped node to damage at once")
    parser.add_argument("--keep", action="store_true", help="keep the data directories")
    parser.add_argument("--mix-ups", action="store_true", help="damaged files may also be lengthened, swapped, or taken from another disk")
    parser.add_argument("--floods", type=int, default=0, help="further clients, which send batches and pipelined queries as fast as they can")
    parser.set_defaults(tree=False, odd=False, height=0, caps=False)
    return parser


def run_and_judge(kind, args, judge_kind=judge.Judge):
    """Returns whether a promise was broken."""
    isolate()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    storm = kind(args)
    try:
        storm.run()
    finally:
        storm.close()
        shell(f"rm -f {args.dir}/export")
    return judge.main(args.dir + "/record.jsonl", judge_kind)


def main():
    parser = common_arguments(__doc__)
    parser.add_argument("--seconds", type=int, default=120, help="of faults")
    parser.add_argument("--round", type=int, help="seconds of faults between two standstills; by default 3 to 50")
    parser.add_argument("--history", type=int, default=400, help="blocks to sign first")
    parser.add_argument("--interval", type=float, default=0.2, help="seconds between the signer's moves")
    parser.add_argument("--lag", type=int, default=25, help="blocks between the tip and finality")
    parser.add_argument("--no-forks", action="store_true", help="one chain, so that nothing excuses a saved height that falls")
    parser.add_argument("--tree", action="store_true", help="each node can reach only one supplier, an archive that suffers too")
    parser.add_argument("--liars", type=int, default=0, help="how many lying peers dial each node but the signer's")
    parser.add_argument("--odd", action="store_true", help="also twins, empty states, vast weights and early certificates; and exports, imports and changes of --history")
    parser.add_argument("--height", type=int, default=0, help="of the first block, for a chain that has moved here with a state")
    parser.add_argument("--caps", action="store_true", help="most nodes have an --upload-limit")
    parser.add_argument("--selftest", action="store_true", help="then run selftest.py on the record")
    broken = run_and_judge(Storm, args := parser.parse_args())
    sys.stdout.flush()
    return broken or args.selftest and subprocess.run([sys.executable, "-B", os.path.dirname(judge.__file__) + "/selftest.py", args.dir + "/record.jsonl"]).returncode


if __name__ == "__main__":
    sys.exit(main())
