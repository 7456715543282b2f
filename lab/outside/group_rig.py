"""A group of signers: machines that each have a disk, a node and the program in member/, with clients and finality."""
import bisect, contextlib, fcntl, functools, itertools, json, os, queue, random, re, signal, socket, ssl, struct, subprocess, threading, time
from datetime import datetime

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from group_judge import KEYS, header_of
from record import Record
from rig import GONE, SUBMIT_PORT, Net, Node, Refused, background, built, counts, hexed, nft, options, say, shell, unhex, violation
from model import CHAIN_ID, Block

GROUP_PORT, PARTS, PEM = 7350, ("group", "state", "engine", "node"), serialization.Encoding.PEM
PATIENCE = 90  # seconds, after which a run is given up. The judge holds each stop of the chain to the next two.
FAILOVER = 5  # seconds of a stop that any fault or command explains
TIMERS = 20  # the same for one that the signers find only by their timers of 8 to 10 s, or after which their nodes must find peers again


class Stalled(Exception):
    pass


def move_chain(net, height):
    """Starts a new network again as a chain that has moved here, with a state, as docs/moving-a-chain.md says."""
    pairs, state, signer = {"count": str(height), "moved": "here"}, net.dir + "/first.state", net.signer
    lines = "".join(json.dumps({"key": hexed(k.encode()), "value": hexed(v.encode())}) + "\n" for k, v in pairs.items())
    subprocess.run([net.program, "snapshot", "build", "--from", "-", "--out", state], input=lines, text=True, capture_output=True, check=True)
    net.source.wipe()
    with open(net.genesis, "w") as f:
        flags = {"chain_id": CHAIN_ID, "sequencer": hexed(signer.sequencer.public), "finality": hexed(signer.finality.public), "height": height, "state": state}
        subprocess.run([net.program, "genesis", *options(flags)], stdout=f, check=True)
    net.bootstrap, net.source.flags["snapshot"] = None, state
    status = net.source.start().until(60, lambda s: s["addresses"] and s["head"]["height"] == height)
    net.bootstrap, signer.genesis.height, signer.genesis.hash = status["addresses"][0], height, unhex(status["head"]["hash"])
    return {"height": height, "hash": status["head"]["hash"], "pairs": pairs}


def new_key(net: Net, name: str) -> str:
    """Makes a key file, and returns its public key."""
    os.makedirs(os.path.dirname(path := f"{net.dir}/{name}"), exist_ok=True)
    return re.findall("0x[0-9a-f]{64}", subprocess.check_output([net.program, "keygen", path], text=True))[0]


def add_rules_key(net: Net) -> None:
    """Restarts a new network's only node with a rules key in its genesis file, as docs/keys.md says."""
    net.source.stop(signal.SIGTERM)
    with open(net.genesis) as f:
        genesis = json.load(f)
    with open(net.genesis, "w") as f:
        json.dump(genesis | {"rules": {"keys": [new_key(net, "rules.key")], "threshold": 1}}, f)
    net.source.start()


def hold_apart(round_trip: float) -> None:
    """Delays each packet between two members by half of some seconds. One that is on its way outlives its sender."""
    device, members = os.open("/dev/net/tun", os.O_RDWR), "127.192.0.0/10"
    fcntl.ioctl(device, 0x400454ca, struct.pack("16sH", b"far", 0x1001))  # TUNSETIFF, with IFF_TUN and IFF_NO_PI
    shell(f"""cd /proc/sys/net/ipv4/conf && echo 1 > far/route_localnet && echo 1 > far/accept_local && echo 0 > far/rp_filter && echo 0 > all/rp_filter &&
        ip link set far up mtu 65000 txqueuelen 10000 && ip route add {members} dev far table 7 &&
        ip rule add pref 2 lookup local && ip rule del pref 0 && ip rule add pref 1 iif lo from {members} to {members} lookup 7""")
    under_way: queue.SimpleQueue[tuple[bytes, float]] = queue.SimpleQueue()

    def take() -> None:
        while True:
            under_way.put((os.read(device, 1 << 16), time.monotonic() + round_trip / 2))

    def give() -> None:
        while True:
            packet, due = under_way.get()
            if (early := due - time.monotonic()) > 0:
                time.sleep(early)
            os.write(device, packet)
    background(take)
    background(give)


def write_key(path, seed):
    with open(os.open(path, os.O_CREAT | os.O_WRONLY, 0o600), "wb") as f:
        f.write(Ed25519PrivateKey.from_private_bytes(seed).private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
    return path


class Machine:
    def __init__(self, group, key_of=None):
        i, net = len(group.machines), group.net
        self.group, self.name, self.ip, self.process = group, f"m{i}", f"127.{200 + i}.0.1", None
        self.dir, self.address = f"{net.dir}/{self.name}", f"{self.ip}:{GROUP_PORT}"
        self.disk, self.node = net.disk(self.dir), Node(net, f"n{i}", history="all" if i % 3 == 2 else 16, snapshot=net.source.flags.get("snapshot"))
        self.node.dir, self.key = self.dir + "/node", key_of.key if key_of else self.dir + ".key"
        self.id = key_of.id if key_of else new_key(net, self.name + ".key")
        self.entry, self.clock, self.program = f"{self.id}@{self.address}", {}, None
        self.spare_ips = (f"127.{200 + i}.0.{n}" for n in itertools.cycle(range(2, 250)))
        group.machines.append(self)
        background(group.ask, self.node)

    def __repr__(self):
        return self.name

    def up(self):
        return self.process and self.process.poll() is None

    def readdress(self):
        """Stops the member, and gives it another address for its next start."""
        self.kill(node=False)
        self.ip = next(self.spare_ips)
        self.address = f"{self.ip}:{GROUP_PORT}"
        self.entry = f"{self.id}@{self.address}"

    def start(self, members=None):
        """Starts whichever of its two programs is not running."""
        g = self.group
        if not self.node.up():
            self.node.start()
        if not self.up():
            settings = {"Name": self.name, "Genesis": g.net.genesis, "SigningKey": g.signing_key, "MemberKey": self.key, "Dir": self.dir, "Node": f"http://{self.node.ip}:{SUBMIT_PORT}",
                        "Keys": g.net.dir + "/keys", "Members": [m.entry for m in members or g.members], "Stream": g.args.stream, "IntervalMs": g.args.interval_ms, "Bytes": g.args.block_bytes}
            with open(self.dir + ".log", "a") as log:
                self.process = subprocess.Popen(["env", *(f"{k}={v}" for k, v in self.clock.items()), self.program or g.program, json.dumps(settings)],
                                                stdin=subprocess.PIPE, stdout=g.record.fd, stderr=log, bufsize=0)
            g.net.processes.append(self.process)

    def kill(self, node=True):
        self.group.fault("kill")
        if process := self.process:
            self.process = None
            process.kill()
            process.wait()
        if node:
            self.node.stop()

    def signal(self, number, member=True, node=True):
        if number == signal.SIGSTOP:
            self.group.fault("pause")
        for process in [self.process] * member + [self.node.process] * node:
            if process:
                process.send_signal(number)

    def order(self, op, n=0):
        self.group.fault(op)
        if self.up():
            self.process.stdin.write(json.dumps({"Op": op, "N": n}).encode())

    def back_up(self):
        self.signal(signal.SIGSTOP)
        copy = f"rm -rf {self.dir}.old && cp -a {self.dir} {self.dir}.old && diff -rq -x '*.sock' {self.dir} {self.dir}.old"
        self.group.until("a backup", lambda: subprocess.run(copy, shell=True, capture_output=True).returncode == 0)
        self.signal(signal.SIGCONT)

    def lose(self, part, old):
        """Empties a part of the disk, or puts its backup in its place. A backup from just after a first start may lack it."""
        old = old and os.path.exists(f"{self.dir}.old/{part}")
        shell(f"rm -rf {self.dir}/{part}" + f" && cp -a {self.dir}.old/{part} {self.dir}/" * old + f" && sync -f {self.dir}")
        counts[f"{'old' if old else 'empty'} {part}"] += 1

    def command(self, *words):
        if words[0] in ("handover", "remove"):
            self.group.fault(words[0])
        return subprocess.run([self.group.net.program, "group", *words, "--dir", self.dir + "/group"], capture_output=True, text=True)

    def status(self):
        return json.loads(self.command("status", "--json").stdout or '{"problem": "it does not answer", "members": []}')

    def answers_key(self, path):
        """Whether the member's port answers the holder of a key."""
        with open(path, "rb") as f, open(certificate := path + ".crt", "wb") as out:
            key, name = serialization.load_pem_private_key(f.read(), None), x509.Name.from_rfc4514_string("CN=x")
            out.write(x509.CertificateBuilder(name, name, key.public_key(), 1, datetime(2020, 1, 1), datetime(2049, 1, 1)).sign(key, None).public_bytes(PEM))
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        tls.load_cert_chain(certificate, path)
        tls.set_alpn_protocols([f"tessel-group/{format}/calls/{hexed(self.group.net.signer.genesis.hash)}" for format in (3, 2, 1)])
        with contextlib.suppress(OSError), tls.wrap_socket(socket.create_connection((self.ip, GROUP_PORT), 10)) as s:
            s.sendall(b'{"Op": "report"}\n')
            return bool(s.recv(4096))  # even an error shows that the key was let in


class Group:
    def __init__(self, net, program, args):
        self.net, self.program, self.args, self.machines, self.path = net, program, args, [], net.dir + "/record.jsonl"
        self.record, self.finality = Record(self.path), threading.Lock()
        self.confirmed = []  # when each block was begun, by whom, its height and its hash
        self.reached = {}  # when the block that each engine or node is at was begun
        self.unwinds = []  # the outcome of each
        self.records = ["none"]  # the file of each rules record that was signed
        self.signing_key, self.finality_key = write_key(net.dir + "/signing.key", b"\1" * 32), write_key(net.dir + "/finality.key", b"\2" * 32)
        self.members = [Machine(self) for _ in range(args.signers)]
        nft("table ip cuts { chain arriving { type filter hook input priority 0; }; }")
        for work in self.follow, self.finalize, self.watch_host:
            background(work)

    def found(self):
        self.heal(wait=False)
        self.operate(self.members[0], "init")
        self.heal()
        for m in self.members:
            m.back_up()

    def fault(self, why, seconds=FAILOVER, since=None):
        """Tells the judge that the chain may stand still for some seconds from now, and since an earlier time."""
        self.record("fault", why=why, since=since or time.time(), seconds=seconds)

    @contextlib.contextmanager
    def outage(self, why, seconds=TIMERS):
        """No majority that could build is left meanwhile."""
        since = time.time()
        try:
            yield
        finally:
            self.fault(why, seconds, since)

    def watch_host(self):
        """A host that starves this thread, or takes long over a sync, is a fault too."""
        with open(self.net.dir + "/probe", "wb", buffering=0) as f:
            while self.net.nodes:
                since = time.time()
                time.sleep(0.1)
                os.pwrite(f.fileno(), b"x", 0)
                os.fsync(f.fileno())
                if (took := time.time() - since) > 0.4:
                    self.fault("a busy host", took, since)

    def follow(self):
        begun, unwinds, line = {}, set(), ""
        with open(self.path) as f:
            while True:
                line += f.readline()
                if not line.endswith("\n"):
                    time.sleep(0.02)
                    continue
                e, line = json.loads(line), ""
                if e["e"] == "begin":
                    begun[e["id"]] = e["t"]
                elif e["e"] == "unwind":
                    unwinds.add(e["id"])
                elif e.get("id") in unwinds:
                    self.unwinds.append(e["outcome"])
                elif e["e"] == "engine":
                    self.reached[e["who"]] = begun.get((e["pairs"] or {}).get("id"), 0)
                elif e["e"] == "answer":
                    self.reached[e["who"]] = begun.get(e["values"][1], 0)
                elif e.get("outcome") == "confirmed" and (found := header_of(e)):
                    bisect.insort(self.confirmed, (begun[e["id"]], e["who"], found[1].height, found[0]))  # blocks that commit together are reported in any order

    def ask(self, node):
        while node in self.net.nodes:
            with contextlib.suppress(Refused, *GONE):
                a = node.call("getState", keys=[hexed(k.encode()) for k in KEYS], block="latest")
                self.record("answer", who=node.name, hash=a["hash"], values=[v and unhex(v).decode() for v in a["values"]])
            time.sleep(0.05)

    def certify(self, height, name):
        b = Block()
        b.height, b.hash = height, unhex(name)
        self.record("certify", hash=name)
        self.net.source.certify(b)
        self.final = height

    def watch(self, m, block, folder="watcher", amid=lambda: None, seconds=10):
        """Has a real watcher certify a block at a machine, and calls amid just before it signs. Returns whether it signed, and what Certify said."""
        settings = {"Genesis": self.net.genesis, "Key": self.finality_key, "Dir": f"{self.net.dir}/{folder}", "Block": {k: block[k] for k in ("height", "hash")},
                    "Node": f"http://{m.node.ip}:{SUBMIT_PORT}", "Member": m.dir + "/group", "Seconds": seconds}
        with subprocess.Popen([built(self.net, "watcher"), json.dumps(settings)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as watcher:
            said = watcher.stdout.readline()
            if signed := said == "signing\n":
                self.record("settled", hash=block["hash"])
                self.record("certify", hash=block["hash"])
                amid()
                said = watcher.communicate("\n")[0]
        say("  the watcher at", m, "for block", block["height"], ":", said.strip()[:250])
        counts["signatures of a watcher"] += signed
        if said == "certified\n":
            self.final = max(self.final, block["height"])
        return signed, said.split(":")[0].strip()

    def sign_record(self, height: int) -> None:
        """Gives the signers a new key, and signs the next rules record, in which that signs from a height."""
        key, path = new_key(self.net, f"keys/{len(self.records)}.key"), f"{self.net.dir}/rules{len(self.records)}.json"
        with open(path, "w") as f:
            subprocess.run([self.net.program, "rules", "new", "--genesis", self.net.genesis, "--after", self.records[-1], "--number", str(len(self.records)),
                            "--sequencer", f"{height}:{key}"], stdout=f, check=True)
        subprocess.run([self.net.program, "rules", "sign", path, "--key", self.net.dir + "/rules.key"], capture_output=True, check=True)
        self.records.append(path)

    def submit_record(self, at: Machine, *flags: str) -> subprocess.CompletedProcess[str]:
        done = subprocess.run([self.net.program, "rules", "submit", self.records[-1], "--dir", at.dir + "/group", *flags], capture_output=True, text=True)
        say("  rules submit at", at, ":", (done.stdout + done.stderr).strip()[:300])
        return done

    def live_head(self, m):
        return self.until("a live node with an unfinal block", lambda: (s := m.node.status()) and s["state"] == "live" and s["head"]["height"] > self.final and s["head"])

    def certifies(self, m, folder="watcher"):
        """A real watcher must make a machine's head final, at every node. The caller holds the lock on finality."""
        self.until("a certificate", lambda: self.watch(m, self.live_head(m), folder)[1] == "certified")
        self.until("finality at every node", lambda: all((s := x.node.status()) and s["finalized"]["height"] == self.final for x in self.members))

    def unwind_to(self, height):
        """The outcome of an Unwind, at whichever member leads."""
        before, order_once = len(self.unwinds), functools.cache(lambda m: m.order("unwind-to", height))
        return self.until("an Unwind's outcome", lambda: self.unwinds[before:] or order_once(self.leader()))[0]

    def finalize(self):
        """Certifies what is 30 blocks deep at a node outside the group, whatever the group is doing."""
        self.final, source = self.net.signer.genesis.height, self.net.source
        while source in self.net.nodes:
            with self.finality, contextlib.suppress(Refused, *GONE):
                s = source.call("status")
                if s["finalized"]["height"] == self.final < (height := s["head"]["height"] - 30):
                    self.certify(height, source.call("getHeader", block=height)["hash"])
            time.sleep(1)

    def until(self, what, holds):
        began = time.time()
        while not (result := holds()):
            if time.time() > began + PATIENCE:
                violation("P91 stalled: " + what)
                for m in self.members:
                    say(m, m.status(), m.node.brief())
                raise Stalled
            time.sleep(0.1)
        counts["longest wait"] = max(counts["longest wait"], round(time.time() - began))
        return result

    def operate(self, at, *words, cut_short=False):
        """Repeats a command until it is taken, as one may meet an election. A release may find nothing to do only after a try that was cut short."""
        def taken():
            nonlocal cut_short
            done = at.command(*words)
            say("group", *words, "at", at, ":", (done.stdout + done.stderr).strip()[:200])
            cut_short = cut_short or "no answer" in done.stderr or "others may have been" in done.stderr
            done_before = words[0] == "remove" and "is not a member" in done.stderr or words[0] == "release" and cut_short and "is waiting" in done.stderr
            return done.returncode == 0 or done_before or time.sleep(1)
        self.until("tessel group " + words[0], taken)

    def goes_on(self, what, blocks=3, by=None):
        """Waits until blocks that are begun from now on are confirmed."""
        since, names = time.time(), [m.name for m in by or self.machines]
        self.until(what, lambda: sum(t > since and who in names for t, who, *_ in self.confirmed[-1000:]) >= blocks)

    def leader(self):
        return next((m for m in self.members if m.name == self.confirmed[-1][1]), self.members[0])

    def others(self, *machines):
        return [m for m in self.members if m not in machines]

    def minority(self):
        """As many members as the group can do without. More often than not the first is the leader."""
        first = self.leader() if random.random() < 0.7 else random.choice(self.members)
        return [first] + random.sample(self.others(first), len(self.members) // 2 - 1)

    def drop(self, *matches):
        self.fault("a cut")
        nft("\n".join(f"add rule ip cuts arriving {match} drop" for match in matches))

    def cut(self, these, those, how="both"):
        """Drops packets "both" ways, or those that these "send" or "receive", or only the connections that they "dial"."""
        ways = [(these, those)] * (how != "receive") + [(those, these)] * (how in ("both", "receive"))
        self.drop(*(f"ip saddr {a.ip} ip daddr {b.ip}" + f" tcp dport {GROUP_PORT}" * (how == "dial") for xs, ys in ways for a in xs for b in ys))

    def reconnect(self, *but: str) -> None:
        nft("\n".join(["flush chain ip cuts arriving", *(f"add rule ip cuts arriving {match} drop" for match in but)]))

    @contextlib.contextmanager
    def outnumbered(self, machines, heard=False):
        """Tells the judge that these hear no majority meanwhile, and whether their own packets still arrive."""
        since = time.time()
        try:
            yield
        finally:
            self.record("minority", members=[m.name for m in machines], since=since, heard=heard)

    def heal(self, wait=True):
        """Ends every fault. Each member must then vote, and its engine and its node must come to a new block."""
        self.reconnect()
        for m in self.members:
            if m.process and not m.up():
                violation("P91 a member has exited", m)
            m.signal(signal.SIGCONT)
            m.start()
        if wait:
            since = time.time()
            self.goes_on("blocks, with no fault left")
            self.until("engines and nodes at a new block", lambda: all(self.reached.get(x.name, 0) > since for m in self.members for x in (m, m.node)))
            self.until("a status with no problem", lambda: not self.members[0].status()["problem"])
