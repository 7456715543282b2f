"""Real nodes, a signer that feeds one of them, and clients that judge every reply of the others against model.py."""
import base64, collections, contextlib, fcntl, http.client, json, os, random, re, shutil, signal, socket, struct, subprocess, sys, threading, time, traceback
from collections.abc import Iterator

import model

PEER_PORT, RPC_PORT, SUBMIT_PORT = 7340, 7341, 7342
RECORDS = "blocks.record0", "blocks.record1"  # the two copies of the record of a node's head, certificate and halt
GONE = (OSError, http.client.HTTPException)
NOT_LIVE, UNKNOWN, PRUNED = -32001, -32002, -32004
counts, violations, began = collections.Counter(), collections.Counter(), time.time()


def say(*words):
    print(f"{time.time() - began:6.1f}", *words, flush=True)


def violation(kind, *detail):
    violations[kind] += 1
    if violations[kind] <= 12:
        say("VIOLATION", kind, *[str(d)[:700] for d in detail])


def hexed(data):
    return data and "0x" + data.hex()


def unhex(text):
    return text and bytes.fromhex(text[2:])


def isolate():
    """Starts this program again in network and mount namespaces of its own, where only loopback exists."""
    if not os.environ.get("CHECK_ISOLATED"):
        user = ["--map-root-user"] * (os.getuid() != 0)
        os.execvpe("unshare", ["unshare", "--net", "--mount", *user, sys.executable, "-B", *sys.argv], os.environ | {"CHECK_ISOLATED": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_and_exit(main):
    """Exits without Python's own shutdown, which can crash while background threads are inside native code, such as a cipher."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    try:
        failed = main()
    except BaseException:
        traceback.print_exc()
        failed = True
    sys.stdout.flush()
    os._exit(bool(failed))


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def within(seconds, holds):
    """Waits until something holds, and returns what it last gave."""
    deadline = time.time() + seconds
    while not (result := holds()) and time.time() < deadline:
        time.sleep(0.02)
    return result


ENTRIES = "state/*.[ev]*"  # the files that hold keys and values: N.extents and N.values


def spoil(path, how, rand=random):
    """Damages a file: "delete", "empty", "truncate", "lengthen", "flip" (one bit), "flips" (40) or "zero" (4 KiB)."""
    size = os.path.getsize(path)
    if how == "delete":
        return os.remove(path)
    with open(path, "r+b") as f:
        if how in ("empty", "truncate", "lengthen"):
            return f.truncate(0 if how == "empty" else int(rand.random() * size) + size * (how == "lengthen"))
        for _ in range({"flip": 1, "flips": 40, "zero": 1}[how] if size else 0):
            f.seek(at := int(rand.random() * size))
            new = bytes(min(4096, size - at)) if how == "zero" else bytes([(f.read(1) or b"\0")[0] ^ 1 << rand.randrange(8)])
            f.seek(at)
            f.write(new)


def shell(command):
    subprocess.run(command, shell=True, check=True)


def nft(script):
    return subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True, stdout=subprocess.PIPE).stdout


class Disk:
    """An ext4 image that can fail, and then loses all that it was not told to sync."""

    def __init__(self, path, size="2G"):
        self.path = path
        shell(f"mkdir -p {path} && truncate -s {size} {path}.img && mkfs.ext4 -q {path}.img && mount -o loop,discard {path}.img {path}")

    def fail(self):
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, fd := os.open(self.path, os.O_RDONLY))
            fcntl.ioctl(fd, 0x8004587d, struct.pack("I", 2))  # FS_IOC_SHUTDOWN, without flushing the journal

    @contextlib.contextmanager
    def hung(self) -> Iterator[None]:
        """Every write waits meanwhile. No signal ends such a write, so a process that outlives this one thaws the disk."""
        script = 'mountpoint -q "$0" && fsfreeze --freeze "$0" && trap "" PIPE && { echo frozen; read -r _; fsfreeze --unfreeze "$0"; }'
        with subprocess.Popen(["sh", "-c", script, self.path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True) as keeper:
            assert keeper.stdout and keeper.stdout.readline(), self.path + " could not be frozen"
            yield

    def mount_again(self):
        shell(f"umount -l {self.path} && while losetup -j {self.path}.img | grep -q .; do sleep 0.1; done && mount -o loop,discard {self.path}.img {self.path}")

    def remove(self):
        shell(f"umount -l {self.path}; rm {self.path}.img")


def built(net, name):
    """Another program, which build.py has put beside the node's."""
    if not os.path.exists(program := os.path.join(folder := os.path.dirname(net.program), name)):
        sys.exit(f"{program} is missing: run build.py {folder} {name}")
    return program


def options(flags):
    return ["--" + k.replace("_", "-") + ("" if v is True else f"={v}") for k, v in flags.items() if v]


def request(method, params, id=1):
    return {"jsonrpc": "2.0", "id": id, "method": "tessel_" + method, "params": params}


def http_post(body, length=None):
    body = body if isinstance(body, bytes) else json.dumps(body).encode()
    return b"POST / HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (length or len(body), body)


def subscription(ip, params, silence=None, port=RPC_PORT):
    """Yields the reply to tessel_subscribe, and then each notification's params. Raises OSError when the connection ends or falls silent."""
    with socket.create_connection((ip, port), silence) as s, s.makefile("rb") as f:
        def read(size):
            if len(data := f.read(size)) < size:
                raise ConnectionError("closed")
            return data
        s.sendall(f"GET / HTTP/1.1\r\nHost: {ip}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
                  f"Sec-WebSocket-Key: {base64.b64encode(bytes(16)).decode()}\r\n\r\n".encode())
        while f.readline().strip():
            pass
        ask, message = json.dumps(request("subscribe", params)).ljust(1 << 7).encode(), b""
        s.sendall((struct.pack(">BBH", 0x81, 0xfe, len(ask)) if len(ask) < 1 << 16 else struct.pack(">BBQ", 0x81, 0xff, len(ask))) + bytes(4) + ask)
        while True:
            kind, size = read(2)
            data = read(size if size < 126 else int.from_bytes(read(2 if size == 126 else 8), "big"))
            if kind == 0x89:
                s.sendall(bytes([0x8a, 0x80 | len(data)]) + bytes(4) + data)
            elif kind == 0x88:
                raise ConnectionError("closed")
            elif kind & 15 < 2:
                message += data
                if kind & 0x80:
                    whole, message = json.loads(message), b""
                    yield whole.get("params", whole)


class HighWaterMark:
    """The signer's part in freshness. A block carries its node's challenge only if it beats all that the signer has released, except invalid or ruled-out ones.
    A block that a scenario signs without this stands for one of another holder of the key."""

    def __init__(self, signer, submit):
        self.signer, self.submit, self.tips = signer, submit, set()

    def seal(self, final, parent, writes, weight=1, **how):
        """Returns the block, and the status whose challenge it carries, if it carries one."""
        self.tips, status = {b for b in self.tips if model.descends(b, final)}, {}
        if all(parent.weight + weight > b.weight for b in self.tips):
            status = json.loads(self.submit("/", json.dumps(request("status", {})))).get("result", {})
        b = self.signer.seal(parent, writes, weight, challenge=unhex(status.get("challenge", "0x")), **how)
        if b.valid:
            self.tips = self.tips - {parent} | {b}
        return b, status if "challenge" in status else None


def certificate_call(certificate, force=True):
    """With force a node takes the certificate as it would a peer's, whatever its block."""
    return json.dumps(request("submitCertificate", {"certificate": hexed(certificate)} | ({"force": True} if force else {})))


class Refused(Exception):
    def __init__(self, error):
        super().__init__(error)
        self.code = error["code"]


class Node:
    def __init__(self, net, name, **flags):
        self.net, self.name, self.flags, self.process, self.local = net, name, flags, None, threading.local()
        self.dir, self.log = os.path.join(net.dir, name), os.path.join(net.dir, name + ".log")
        net.nodes.append(self)
        self.ip, self.life, self.log_read = f"127.{100 + len(net.nodes)}.0.1", 0, 0
        self.judging = threading.Lock()  # or a status that is being judged could bring back what has just been forgotten
        self.may_skip, self.answered, self.launcher, self.program = False, (None, 0), [], net.program
        self.forgive(False)

    def forgive(self, damaged=True):
        """Forget what the node has reported. While it counts as damaged it may go backwards, but never answer wrongly."""
        with self.judging:
            self.head = self.final = self.base = self.saved = None
            self.damaged = damaged

    def command(self, **flags):
        flags = {"genesis": self.net.genesis, "datadir": self.dir, "listen": f"/ip4/{self.ip}/udp/{PEER_PORT}/quic-v1", "allow_net": "127.0.0.0/8",
                 "rpc": f"{self.ip}:{RPC_PORT}", "submit": f"{self.ip}:{SUBMIT_PORT}", "bootstrap": self.net.bootstrap} | self.flags | flags
        return self.launcher + [self.program, "node"] + options(flags)

    def start(self, **flags):
        with open(self.log, "a") as log:
            print("=== start", self.flags | flags, file=log, flush=True)
            self.life, self.log_began = self.life + 1, log.tell()
            self.process = subprocess.Popen(self.command(**flags), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        counts["starts"] += 1
        return self

    def stop(self, how=signal.SIGKILL):
        if self.up():
            self.process.send_signal(how)
            try:
                self.process.wait(30)
            except subprocess.TimeoutExpired:
                violation("ignores-sigterm", self.name)
                self.process.kill()
                self.process.wait()
        with self.judging:
            self.life += 1
        return self.process and self.process.returncode

    def terminate(self):
        """Returns the exit code after SIGTERM. That counts as 0 if the signal came before the program could have set its handler:
        it had logged nothing, and had used under 0.2 s of processor time."""
        young = self.up() and self.processor_time() < 0.2
        code = self.stop(signal.SIGTERM)
        return 0 if code == -signal.SIGTERM and young and os.path.getsize(self.log) == self.log_began else code

    def processor_time(self):
        with open(f"/proc/{self.process.pid}/stat") as f:
            return sum(map(int, f.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    def up(self):
        return self.process is not None and self.process.poll() is None

    def wipe(self):
        self.stop()
        shutil.rmtree(self.dir, ignore_errors=True)
        self.forgive(False)

    def news(self):
        """What the node has logged since the last call."""
        with open(self.log, errors="replace") as log:
            log.seek(self.log_read)
            text, self.log_read = log.read(), log.tell()
        if crash := re.search(r"^(panic:|fatal error:).*(\n.*){0,8}", text, re.M):
            violation("crash", self.name, crash[0])
        return text

    def db(self, *words, kill_after=None):
        p = subprocess.Popen([self.net.program, "db", *map(str, words), "--genesis", self.flags.get("genesis", self.net.genesis), "--datadir", self.dir],
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            p.wait(kill_after or 120)
        p.kill()
        output = p.communicate()[0]
        if "goroutine " in output:
            violation("db-crash", words, output)
        return p.returncode, output.strip()

    def tool(self, *words):
        return subprocess.run([self.net.program, *words, "--datadir", self.dir], capture_output=True, text=True, timeout=60)

    def peak(self):
        """The most memory that the process has had, in MiB."""
        with open(f"/proc/{self.process.pid}/status") as f:
            return int(re.search(r"VmHWM:\s*(\d+)", f.read())[1]) >> 10

    def submit(self, path, body):
        """Hands over a block or a segment, or makes a call, on the signer's port."""
        with contextlib.closing(http.client.HTTPConnection(self.ip, SUBMIT_PORT, timeout=90)) as c:
            c.request("POST", path, body, {"Content-Type": "application/json"})
            return c.getresponse().read()

    def certify(self, block, force=True):
        reply = json.loads(self.submit("/", certificate_call(self.net.signer.certificate(block), force)))
        if "error" in reply:
            raise Refused(reply["error"])

    def post(self, path, body):
        if getattr(self.local, "life", None) != self.life or time.time() - self.local.used > 5:
            self.local.life, self.local.http = self.life, http.client.HTTPConnection(self.ip, RPC_PORT, timeout=60)
        self.local.used = time.time()
        try:
            self.local.http.request("POST", path, body, {"Content-Type": "application/json"})
            return self.local.http.getresponse().read()
        except GONE:
            self.local.life = None
            raise

    def get(self, path):
        """The HTTP status, or None if there is no reply."""
        with contextlib.suppress(*GONE), contextlib.closing(http.client.HTTPConnection(self.ip, RPC_PORT, timeout=3)) as c:
            c.request("GET", path)
            return c.getresponse().status

    def call(self, method, **params):
        reply = json.loads(self.post("/", json.dumps(request(method, params))))
        if "error" in reply:
            raise Refused(reply["error"])
        return reply["result"]

    def status(self):
        with contextlib.suppress(*GONE):
            return self.started_status()

    def started_status(self):
        """A node may refuse a status only until its process has answered one (P74). Until then it counts as down."""
        life, began = self.life, time.time()
        try:
            s = self.call("status")
        except Refused as e:
            if e.code != NOT_LIVE or self.answered[0] == life == self.life and self.answered[1] < began:
                violation("P74 status refused", self.name, e)
            raise ConnectionError("starting")
        if self.answered[0] != life == self.life:
            self.answered = life, time.time()
        return s

    def brief(self):
        s = self.status() or {}
        return {k: v["height"] if k in ("head", "finalized", "base") else v for k, v in s.items() if k not in ("addresses", "stale")}

    def until(self, seconds, holds):
        deadline = time.time() + seconds
        while time.time() < deadline and self.up():
            if (s := self.status()) and holds(s):
                return s
            time.sleep(0.02)

    def caught_up(self, seconds=60, live=True):
        goal = self.net.tip
        return self.until(seconds, lambda s: (s["state"] == "live" or not live) and not goal.beats(self.net.block(s["head"])))

    def expect_tip(self, what, seconds=60):
        if ok := self.caught_up(seconds):
            return ok
        violation("stuck" if self.up() else "down", self.name, what, f"tip {self.net.tip.height}", self.brief(), self.news()[-400:])

    def judge_status(self):
        """Only one thread calls this, so replies are in order."""
        life, s = self.life, self.started_status()
        head, final = self.net.block(s["head"]), self.net.block(s["finalized"])
        counts["statuses"] += 1
        if not head.valid or self.net.final_at.get(final.height) is not final:
            violation("bad-head", self.name, s)
        with self.judging:
            if life == self.life and not self.damaged:
                self.judge_progress(s, head, final)
        return s

    def judge_progress(self, s, head, final):
        if s["state"] == "halted" and "no space" not in s["reason"]:
            violation("halted", self.name, s)
        if self.head and self.head.beats(head) and self.net.may_be_final(self.head):
            violation("head-fell", self.name, self.head, s)
        if self.final and final.height < self.final.height:
            violation("finality-fell", self.name, self.final, s)
        if self.head and self.head.height > self.base["height"] and s["base"] != self.base and not (self.may_skip and s["base"]["height"] > self.head.height):
            violation("base-moved", self.name, self.base, s)
        if min(s["saved"].values()) < head.height:
            violation("saved-below-head", self.name, s)
        if self.saved and self.net.may_be_final(self.head) and any(s["saved"][k] < v for k, v in self.saved.items()):
            violation("saved-fell", self.name, self.saved, s)
        self.head, self.final, self.base = head, final, s["base"]
        open_forks = [fork for fork in self.net.dead_forks if fork >= final.height]  # the node's own finality rules out the rest
        self.saved = {k: min(v, self.net.final.height - self.net.lag, *open_forks) if self.net.forks else v for k, v in s["saved"].items()}  # no reorg can lower these

    def judge_state(self, keys, at="latest", proof=False):
        a = self.call("getState", keys=[hexed(k) for k in keys], block=at, proof=proof)
        b = self.net.block(a)
        if not b.valid or a["stateRoot"] != hexed(b.root) or at not in ("latest", "finalized", b.height, a["hash"]):
            violation("wrong-block", self.name, at, a)
        if (tree := b.tree) is False:
            return
        counts["answers"] += 1
        counts["values"] += len(keys)
        counts["proofs"] += len(keys) * proof
        for i, key in enumerate(keys):
            if unhex(a["values"][i]) != model.get(tree, key):
                violation("wrong-value", self.name, f"at {b.height} proof={proof} key {key.hex()[:40]}: got", str(a["values"][i])[:40], "for", str(hexed(model.get(tree, key)))[:40])
            elif proof and not model.proves(tree, key, unhex(a["proofs"][i]) or b""):
                violation("wrong-proof", self.name, b, key)

    def judge_block(self, at):
        r = self.call("getBlock", block=at)
        b = self.net.block(r["header"])
        counts["blocks"] += 1
        if not b.valid or b.height != at or model.H(model.encode_diff((unhex(w["key"]), unhex(w["value"])) for w in r["diff"] or [])) != b.diff_hash:
            violation("wrong-payload", self.name, at)

    def judge_all(self, block, proof=False, also=()):
        keys = [k for k, _ in model.entries(block.tree)] + list(also)
        for i in range(0, len(keys), 50):
            self.judge_state(keys[i:i + 50], hexed(block.hash), proof)

    def query(self):
        rand = random.Random()
        while self in self.net.nodes:
            time.sleep(0.004)
            try:
                life, s = self.life, self.judge_status()
                low, high = s["finalized"]["height"], s["head"]["height"]
                at = rand.choice([rand.randint(low, high)] * 4 + [max(low, high - rand.randint(0, 3)), "latest", "finalized", s["head"]["hash"]])
                keys = [self.net.some_key(rand) for _ in range(rand.choice([1, 1, 4, 16]))]
                try:
                    self.judge_state(keys, at, rand.random() < 0.4)
                except Refused as e:
                    t = self.started_status()
                    counts["refusals"] += 1
                    kept = type(at) is int and s["state"] == t["state"] == "live" and s["head"] == t["head"] and t["finalized"]["height"] <= at
                    if e.code not in (NOT_LIVE, UNKNOWN, PRUNED) or e.code != NOT_LIVE and kept and life == self.life and not self.damaged:
                        violation(f"refused{e.code}", self.name, at, e, s)
                if rand.random() < 0.03 and high:
                    with contextlib.suppress(Refused):
                        self.judge_block(rand.randint(1, high))
            except GONE:
                time.sleep(0.01)

    def subscribe(self):
        while self in self.net.nodes:
            with contextlib.suppress(OSError):
                last = None
                for n in subscription(self.ip, {"topic": "heads"}):
                    if "subscription" in n and "result" in n:
                        if not last:
                            self.subscribed_at = os.path.getsize(self.log)
                        last = self.judge_notice(last, n["result"])
                    elif "error" in n:
                        break
            time.sleep(0.05)

    def judge_notice(self, last, n):
        b = self.net.block(n)
        counts["notices"] += 1
        if last and n["type"] == "reorg":
            removed, added = ([self.net.block(r) for r in n[side]] for side in ("removed", "added"))
            linked = all(y.parent is x for line in (removed, added) for x, y in zip(line, line[1:]))
            if not linked or removed[-1] is not last or (added[-1] if added else removed[0].parent) is not b or added and added[0].parent is not removed[0].parent:
                violation("notice-reorg", self.name, last, b, removed[0], removed[-1])
        elif last and not (b.parent is last or b.height > last.height and b.ancestor(last.height) is last and (b.height > last.height + 64 or self.took_as_base(b))):
            violation("notice-head" + "-after-damage" * self.damaged, self.name, f"{n['type']} {b} followed {last}")
        return b

    def took_as_base(self, b):
        """Whether the node has fetched the state anew at that block, which it reports as one step. The log follows the notice."""
        with open(self.log, errors="replace") as log:
            since = log.read().rfind("=== start", 0, self.subscribed_at)
            time.sleep(0.5)
            log.seek(0)
            return f'"the state is complete" at="{b.height} ({b.hash[:4].hex()})" base={b.height}\n' in log.read()[since:]

    def watch(self):
        background(self.query)
        background(self.subscribe)
        return self


class Net:
    """The signer, and the archive that it hands its blocks to, which no fault touches."""

    def __init__(self, program, folder, lag=60):
        os.makedirs(folder)
        self.program, self.dir, self.lag, self.signer, self.nodes, self.bootstrap = program, folder, lag, model.Signer(), [], None
        self.tip = self.final = self.signer.genesis
        self.mark = HighWaterMark(self.signer, lambda *call: self.source.submit(*call))
        self.dead_forks = []  # the heights at which lost branches leave the chain, if a liar or an export still offers them
        self.forks, self.keep, self.disks, self.processes = True, False, [], []
        self.final_at, self.keys, self.genesis, self.lock = {0: self.tip}, [b"absent"], os.path.join(folder, "genesis.json"), threading.RLock()
        with open(self.genesis, "w") as f:
            json.dump(self.signer.genesis_file, f)
        self.source = Node(self, "source", history="all", allow_stale_start=True).start()
        self.bootstrap = self.source.until(60, lambda s: s["addresses"])["addresses"][0]

    def block(self, ref):
        return self.signer.blocks[ref["hash"]]

    def may_be_final(self, b):
        b = b.ancestor(self.final.height)
        return self.final_at[b.height] is b

    def some_key(self, rand):
        recent = self.tip.ancestor(max(0, self.tip.height - rand.randint(0, 30))).keys
        return rand.choice(recent if recent and rand.random() < 0.5 else self.keys)

    def add(self, writes, parent=None, keep=False, **how):
        with self.lock:
            b, _ = self.mark.seal(self.final, parent or self.tip, writes, **how)
            self.keys += b.keys[:20]
            b.submitted = time.time()
            if b.valid and b.beats(self.tip):
                self.tip = b
            for path, data in [("/segment", s) for s in b.segments] + [("/block", b.bytes)]:
                b.submitted = time.time()  # a starved rig may take seconds over all the parts, but a source that stalls on one is late
                if refusal := self.source.submit(path, data):
                    violation("submit-refused", b, refusal)
            b.bytes, b.segments = (keep or self.keep) and b.bytes, None
            counts["signed"] += 1
            return b

    def reorg(self, depth, make, length=None):
        with self.lock:
            old, length = self.tip, length or depth + 1
            b = old.ancestor(max(self.final.height, old.height - depth))
            for left in range(length, 0, -1):
                b = self.add(make(), b, weight=1 if left > 1 else max(1, old.weight - b.weight + 1))
            counts["reorgs"] += 1

    def finalize(self, height=None, remember=1500):
        with self.lock:
            b = top = self.tip.ancestor(max(0, self.tip.height - self.lag) if height is None else height)
            if b.height > self.final.height:
                while b.height not in self.final_at:
                    self.final_at[b.height], b = b, b.parent
                for h in range(max(1, b.height - remember), top.height - remember):
                    self.final_at[h].tree, self.final_at[h].keys = False, []
                self.final = top
                self.source.certify(top)

    def run(self, make, interval, reorg_share=0.0, depth=20):
        def work():
            while self.running:
                if random.random() < reorg_share:
                    d = random.choice([1, 2, 3, random.randint(1, depth)])
                    self.reorg(d, make, random.choice([1, d, d + 1]))
                else:
                    self.add(make())
                if self.lag and random.random() < 0.3:
                    self.finalize()
                time.sleep(interval)
        self.running = True
        self.runner = background(work)

    def pause(self):
        self.running = False
        if runner := getattr(self, "runner", None):
            runner.join()

    def disk(self, path, size="2G"):
        self.disks.append(Disk(path, size))
        return self.disks[-1]

    def launch(self, name, *command):
        """Starts a program that is not a node. It is killed at the end."""
        with open(os.path.join(self.dir, name + ".log"), "a") as log:
            self.processes.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        return self.processes[-1]

    def close(self):
        self.pause()
        for process in self.processes:
            process.kill()
        nodes, self.nodes = self.nodes, []
        for n in nodes:
            n.stop()
            if n.process:
                n.news()
            shutil.rmtree(n.dir, ignore_errors=True)
        for disk in self.disks:
            disk.remove()
