"""Scenarios about hostile callers, the tools, and the example programs."""
import base64, contextlib, glob, http.client, http.server, json, os, random, re, resource, signal, socket, sqlite3, struct, subprocess, threading, time, urllib.request

import model
from liars import full, joined, stays_at_tip
from peer import BULK, PAYLOADS, varint
from rig import GONE, RPC_PORT, Node, Refused, background, built, counts, hexed, http_post, request, say, subscription, unhex, violation
from scenarios import ALONE, answer, at, balance, expect, files, history, mixed, scenario, tick


def websocket(*calls):
    frames = [struct.pack(">BBH", 0x81, 0xfe, len(text)) + bytes(4) + text for text in (json.dumps(call).ljust(128).encode() for call in calls)]
    return b"GET / HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: " + base64.b64encode(bytes(16)) + b"\r\n\r\n" + b"".join(frames)


@scenario
def hostile_callers(net, args):
    """Ten loads from crowds that never read. The node must stay at the tip and in its memory, and serve an honest caller within 12 s (P50, P54, P59, P84)."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    history(net, full, 25)
    net.run(full, 2)
    node = Node(net, "n0", memory="256MiB", metrics="127.102.0.1:7343")
    node.launcher = ["prlimit", "--nofile=2048"]
    node.start().expect_tip("first")
    large, genesis = [hexed(b"L%d" % i) for i in range(15)], hexed(net.signer.genesis.hash)
    loads = {
        "idle": (3000, b""),
        "stalled uploads": (200, http_post(b" " * 100000, 1200000)),
        "brackets": (1000, http_post(b"[" * 10000)),
        "unread blocks": (200, http_post([request("getBlock", {"block": i + 1}, i) for i in range(20)])),
        "unread proofs": (200, http_post([request("getState", {"keys": large * 4, "proof": True, "block": 1}, i) for i in range(10)])),
        "waiters": (200, http_post([request("getState", {"keys": large * 60, "minHeight": 1 << 40, "waitMs": 30000}, i) for i in range(20)])),
        "unknown hashes": (200, websocket(request("subscribe", {"topic": "changes", "after": [hexed(random.randbytes(32)) for _ in range(900)]}))),
        "unread changes": (200, websocket(request("subscribe", {"topic": "changes", "after": [genesis]}))),
        "idle subscriptions": (200, websocket(*[request("subscribe", {"topic": "changes", "keys": [hexed(b"%030d" % k) for k in range(900)]}, i) for i in range(8)])),
        "garbage": (500, random.randbytes(5000)),
    }
    honest = {"getState": lambda: node.judge_state([b"balance"], proof=True), "getBlock": lambda: node.judge_block(3),
              "subscribe": lambda: next(subscription(node.ip, {"topic": "changes"}, 12))["result"]}
    for name, (count, data) in loads.items():
        crowd = []
        for i in range(count):
            with contextlib.suppress(OSError):
                crowd.append(s := socket.socket())
                s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                s.bind((f"127.7.{i % 200}.1", 0))
                s.settimeout(2)
                s.connect((node.ip, 7343 if name == "idle" and i % 2 else RPC_PORT))
                s.setblocking(False)
                s.send(data)
        watcher = background(stays_at_tip, net, node, 5, "P59 callers kept it from the tip: " + name)
        for call, work in honest.items():
            began, error = time.time(), None
            while time.time() < began + 12:
                try:
                    work()
                    break
                except (Refused, KeyError, *GONE) as e:
                    error = e
                    time.sleep(0.1)
            expect(time.time() < began + 12, "P59 P84 an honest caller was kept out", name, call, error)
            counts["longest wait, ms"] = max(counts["longest wait, ms"], int(1000 * (time.time() - began)))
        watcher.join()
        if not expect(node.up(), "P48 P54 callers stopped the node", name, node.news()[-300:]):
            return
        expect(node.peak() <= 256 + 256, "P50 memory", name, node.peak())
        say(name, "peak", node.peak(), "MiB")
        for s in crowd:
            s.close()
    expect(os.path.getsize(node.log) < 200_000, "P54 callers filled the log")


@scenario
def crowds(net, args):
    """100 peers and 3,000 subscribers each leave a message unfinished. A node with little --memory must stay within its bound (P50, P54)."""
    history(net, full, 6)
    net.run(balance, 2)
    node = Node(net, "n0", memory="32MiB", submit=None).start()
    node.expect_tip("first")
    crowd_around(net, node)


def crowd_around(net, node):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    key, crowd = hexed(b"balance"), []
    for i in range(100):
        with contextlib.suppress(OSError):
            (peer := joined(net, node, i, hello={12: True})) and peer.stream(BULK, varint(1000000) + bytes([PAYLOADS]) + bytes(950000))
    for i in range(3000):
        with contextlib.suppress(OSError):
            crowd.append(socket.create_connection((node.ip, RPC_PORT), 3, (f"127.7.{i % 200}.1", 0)))
            crowd[-1].sendall(websocket(request("getState", {"keys": [key], "proof": True}), request("subscribe", {"topic": "changes", "keys": [key]})))
    time.sleep(3)
    for s in crowd:
        with contextlib.suppress(OSError):
            s.sendall(struct.pack(">BBH", 0x81, 0xfe, 13000) + bytes(4) + b" " * 12990)
    time.sleep(10)
    say("peak", node.peak(), "MiB, with", node.brief()["peers"])
    expect(node.peak() <= 32 + 256, "P50 memory", node.peak())


@scenario
def evicted_uploads(net, args):
    """Beside 100 peers' unfinished messages, crowds begin large uploads all at once, and so evict each other. The node must stay within its bound. This is B966 (P50, P54)."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    history(net, full, 6)
    net.run(full, 2)
    node, peers = Node(net, "n0", memory="32MiB", metrics="127.102.0.1:7343").start(), []
    node.expect_tip("first")
    for i in range(100):
        with contextlib.suppress(OSError):
            peers.append(joined(net, node, i, hello={12: True}))
            peers[-1] and peers[-1].stream(BULK, varint(1000000) + bytes([PAYLOADS]) + bytes(950000))
    for _ in range(4):
        with contextlib.ExitStack() as stack:
            crowd = [stack.enter_context(socket.create_connection((node.ip, port), 10, (f"127.7.{i}.1", 0))) for port in (RPC_PORT, 7343) for i in range(190)]
            for data, pause in [(http_post(b" " * 100000, 1200000), 0.5), (b" " * 1000000, 2)]:
                for s in crowd:
                    with contextlib.suppress(OSError):
                        s.setblocking(False)
                        s.send(data)
                time.sleep(pause)
    say("peak", node.peak(), "MiB")
    expect(node.peak() <= 32 + 256, "P50 memory", node.peak())


@scenario
def starved_collector(net, args):
    """A node has 32 threads (or --size) on three cores. Beside 100 peers' unfinished messages, callers upload large queries again and again. It must stay within its bound. This is B976 (P50)."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-3:])
    history(net, full, 6)
    net.run(full, 2)
    node, peers = Node(net, "n0", memory="32MiB", metrics="127.102.0.1:7343"), []
    node.launcher = ["env", f"GOMAXPROCS={args.size or 32}"]
    node.start().expect_tip("first")
    for i in range(100):
        with contextlib.suppress(OSError):
            peers.append(joined(net, node, i, hello={12: True}))
            peers[-1] and peers[-1].stream(BULK, varint(1000000) + bytes([PAYLOADS]) + bytes(950000))
    query = request("getState", {"keys": [hexed(b"%0256d" % i) for i in range(1000)], "proof": True, "minHeight": 1 << 40, "waitMs": 30000})
    loads = {"padded": json.dumps(query).encode().ljust(900000), "one long key": request("getState", {"keys": ["0x" + "ab" * 450000]})}
    for name, body in loads.items():
        upload, crowd, deadline = memoryview(http_post(body)), {}, time.monotonic() + 15
        while time.monotonic() < deadline:
            for i in range(300):
                try:
                    if i not in crowd:
                        crowd[i] = [socket.create_connection((node.ip, RPC_PORT if i % 4 else 7343), 2, (f"127.7.{i // 2}.1", 0)), upload]
                        crowd[i][0].setblocking(False)
                    s, rest = crowd[i]
                    if rest:
                        crowd[i][1] = rest[s.send(rest):]
                    else:
                        s.recv(1)
                        crowd.pop(i)[0].close()
                except BlockingIOError:
                    pass
                except OSError:
                    i in crowd and crowd.pop(i)[0].close()
            time.sleep(0.02)
        say(name, "peak", node.peak(), "MiB")
        expect(node.peak() <= 32 + 256, "P50 memory", name, node.peak())
        for s, _ in crowd.values():
            s.close()


@scenario
def deep_reads(net, args):
    """200 callers ask for large values far below the head, which makes much garbage. The node must stay within its bound. This is B932, and needs many cores to show (P50, P54)."""
    history(net, full, 55)
    net.run(full, 2)
    budget, large = args.size or 256, [hexed(b"L%d" % i) for i in range(15)]
    node = Node(net, "n0", memory=f"{budget}MiB").start()
    node.expect_tip("first")
    for name, params in {"proofs": {"keys": large * 4, "proof": True, "block": 1}, "values": {"keys": large * 10, "block": 1}}.items():
        with contextlib.ExitStack() as crowd:
            for i in range(200):
                s = crowd.enter_context(socket.create_connection((node.ip, RPC_PORT), 10, (f"127.7.{i}.1", 0)))
                s.setblocking(False)
                s.send(3 * http_post([request("getState", params, i) for i in range(10)]))
            time.sleep(8)
        say(name, "peak", node.peak(), "MiB")
        expect(node.peak() <= budget + 256, "P50 memory", name, node.peak())


def serve_rpc(reply_to):
    """Serves JSON-RPC where tessel_get asks."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: application/json\r\n\r\n" + json.dumps(reply_to(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))).encode())
    background(http.server.HTTPServer(("127.0.0.1", 7000), Handler).serve_forever)


def tessel_get(net, key, block):
    return subprocess.run([net.program, "get", key, "--rpc", "127.0.0.1:7000", "--genesis", net.genesis, "--block", block], capture_output=True, text=True, timeout=30)


@scenario
def lying_rpc(net, args):
    """`tessel get` asks a node that alters its answers in one way at a time. It must believe only the true one (P62)."""
    history(net, balance, 10)
    old, key = net.tip.parent, hexed(b"balance")
    absent, earlier = (net.source.call("getState", keys=[k], proof=True, block=b) for k, b in [(hexed(b"absent"), "latest"), (key, old.height)])
    zero = {"height": 0, "hash": hexed(net.signer.genesis.hash), "stateRoot": hexed(model.ZERO), "stale": False, "values": [None], "proofs": ["0x"]}
    lies = {
        "none": {}, "another value": {"values": ["0x01"]}, "absent": {"values": [None]}, "no proofs": {"proofs": []}, "no values": {"values": [], "proofs": []},
        "another key's absence": {"values": [None], "proofs": absent["proofs"]}, "an empty proof": {"values": [None], "proofs": ["0x"]}, "block 0": zero,
        "an empty root": {"values": [None], "proofs": ["0x"], "stateRoot": hexed(model.ZERO)}, "an older proof": {k: earlier[k] for k in ("values", "proofs", "stateRoot")},
        "another block than was asked for": earlier, "an unsigned header": {}, "another block's header": {k: earlier[k] for k in ("values", "proofs", "stateRoot")},
    }

    def reply_to(call):
        if lie == "another block's header" and call["method"] == "tessel_getHeader":
            call["params"] = {"block": old.height}
        reply = json.loads(net.source.post("/", json.dumps(call)))
        if call["method"] == "tessel_getState":
            reply["result"] |= lies[lie]
        elif lie == "an unsigned header" and "signature" in reply.get("result", {}):
            reply["result"]["signature"] = hexed(net.signer.finality.sign(unhex(reply["result"]["hash"])))
        return reply

    serve_rpc(reply_to)
    for lie in lies:
        for block in ["10", hexed(net.tip.hash)] + ["latest", "finalized"][:2 * (lie == "block 0") or lie != "another block than was asked for"]:
            done = tessel_get(net, key, block)
            expect(done.returncode == (lie != "none"), "P62 tessel get", lie, block, done.returncode, done.stdout, done.stderr)


@scenario
def operator(net, args):
    """Settings, keys, signals, a log that nobody reads, and what `tessel doctor` names (P48, P49, P51, P64, P86)."""
    history(net, balance, 20)
    net.run(balance, 0.3)

    def run(*words, **variables):
        return subprocess.run([net.program, *words], capture_output=True, text=True, timeout=30, env=os.environ | variables)
    with open(config := net.dir + "/tessel.toml", "w") as f:
        f.write('history = "11"\n')
    for want, words, variables in [(11, [], {}), (22, [], {"TESSEL_HISTORY": "22"}), (33, ["--history=33"], {"TESSEL_HISTORY": "22"})]:
        expect(re.search(f'^history = "?{want}', run("config", "--config", config, *words, **variables).stdout, re.M), "P49 precedence of settings", want)
    expect((done := run("node", TESSEL_HISTROY="all")).returncode == 78 and "TESSEL_HISTORY" in done.stderr, "P49 a misspelt variable", done)
    with open(config, "a") as f:
        f.write("colour = 1\n")
    expect(run("node", "--config", config).returncode == 78, "P49 an unknown key in the file")
    made = run("keygen", key := net.dir + "/key").returncode, open(key).read()
    expect(made[0] == 0 and run("keygen", key).returncode and open(key).read() == made[1] and not os.stat(key).st_mode & 0o077, "P64 keygen")

    with open(other := net.dir + "/other.json", "w") as f:
        json.dump(net.signer.genesis_file | {"chainId": 8}, f)
    ailing = {"no-bootstrap": {"bootstrap": None}, "nothing-to-dial": {"allow_net": "127.99.0.0/16"}, "no-peers": {"bootstrap": net.bootstrap.replace("/7340/", "/9/")},
              "wrong-genesis": {"genesis": other}, "no-holder": {"checkpoint": "10000:0x" + "01" * 32}, "never-fresh": {"max_head_age": "1us"}, "halted": {"checkpoint": "5:0x" + "01" * 32}}
    nodes = {finding: Node(net, finding, **flags) for finding, flags in ailing.items()}
    nodes["halted"].start(checkpoint=None).expect_tip("first")
    net.finalize(15)
    nodes["halted"].until(10, lambda s: s["finalized"]["height"])
    nodes["halted"].stop()
    for node in nodes.values():
        node.start()

    node = Node(net, "n0")
    node.process = subprocess.Popen(node.command(log_level="debug"), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    open(node.log, "w").close()
    with open(f"/proc/{node.process.pid}/fd/2", "wb", buffering=0, opener=lambda path, flags: os.open(path, os.O_WRONLY | os.O_NONBLOCK)) as pipe:
        while pipe.write(b"\n"):  # until it is full
            pass
    node.expect_tip("P86 with a log that nobody reads")
    node.process.stdout.close()
    node.process.send_signal(signal.SIGHUP)
    stays_at_tip(net, node, 3, "P48 SIGHUP, or a closed log, stopped it")
    expect(not os.stat(node.dir + "/node.key").st_mode & 0o077, "P56 others can read node.key")
    expect(node.stop(signal.SIGINT) == 0, "P48 exit code after Ctrl-C", node.process.returncode)
    expect((done := node.tool("doctor")).returncode == 1, "P51 a node that is down", done.stdout)

    deadline = time.time() + 60
    for finding, node in nodes.items():
        while f'"{finding}"' not in (done := node.tool("doctor", "--json")).stdout and time.time() < deadline:
            time.sleep(1)
        expect(f'"{finding}"' in done.stdout and done.returncode == 1, "P51 doctor", finding, done.returncode, done.stdout)


@scenario
def devnet(net, args):
    """Puts land where they are said to, reorgs keep to finality, a killed node stays down and can be started again, and SIGTERM stops all (P52)."""
    process = net.launch("devnet", net.program, "devnet", "--nodes=2", "--dir", net.dir + "/devnet", "--interval=200ms", "--finality-lag=10", "--block-bytes=2000")
    while not os.path.exists(path := net.dir + "/devnet/devnet.json") and process.poll() is None:
        time.sleep(0.1)
    sequencer, (first, second) = (listed := json.load(open(path)))["sequencer"], listed["nodes"]

    def call(node, method, **params):
        for _ in range(200):
            with contextlib.suppress(OSError):
                body = json.dumps(request("", params) | {"method": method}).encode()
                reply = json.load(urllib.request.urlopen(urllib.request.Request(node["rpc"], body, {"Content-Type": "application/json"})))
                if reply.get("error", {}).get("code") not in (-32001, -32002):
                    return reply.get("result")
            time.sleep(0.1)
    for i in range(15):
        height = call(sequencer, "dev_put", key="0x6b", value=hexed(b"%d" % i))["height"]
        expect({"key": "0x6b", "value": hexed(b"%d" % i)} in call(first, "tessel_getBlock", block=height)["diff"], "P52 dev_put", i, height)
    expect(call(sequencer, "dev_reorg", depth=3) and not call(sequencer, "dev_reorg", depth=12), "P52 dev_reorg")
    os.kill(second["pid"], signal.SIGKILL)
    time.sleep(3)
    again = net.launch("again", *second["command"])
    expect(call(second, "tessel_getState", keys=["0x6b"]) and again.poll() is None, "P52 a killed node did not stay down, or does not start again")
    process.terminate()
    expect(process.wait(30) == 0 and not os.path.exists(f"/proc/{first['pid']}"), "P52 SIGTERM")


@scenario
def follower(net, args):
    """examples/mirror follows three nodes with client.Follower, while they and it are killed amid reorgs. Its database must always be a signed state (P63)."""
    program, make = built(net, "mirror"), mixed(10, 2000, 0.005)
    nodes, deadline, net.lag = [Node(net, f"n{i}", history="all").start() for i in range(3)], time.time() + args.seconds, 15
    net.run(make, 0.1, 0.15, 12)
    nodes[0].expect_tip("first")
    start = lambda: net.launch("mirror", program, "-db", net.dir + "/mirror.db", *[f"{n.ip}:{RPC_PORT}" for n in nodes])

    def mirrored():
        with contextlib.closing(sqlite3.connect(net.dir + "/mirror.db")) as db:
            b = net.signer.blocks[hexed(db.execute("select hash from blocks order by height desc").fetchone()[0])]
            expect(dict(db.execute("select key, value from state")) == dict(model.entries(b.tree)), "P63 the mirror is not the signed state", b)
            return b
    process = start()
    time.sleep(3)
    while time.time() < deadline:
        for node in (down := random.sample(nodes, random.randint(1, 3))):
            node.wipe() if random.random() < 0.2 else node.stop()
        time.sleep(random.random())
        for node in down:
            node.start()
        time.sleep(2 * random.random())
        counts["kills"] += len(down)
        expect(process.poll() is None, "P63 the follower gave up", open(net.dir + "/mirror.log").read()[-300:])
        if random.random() < 0.4:
            process.kill()
            process.wait()
            mirrored()
            process = start()
    time.sleep(3)
    nodes[0].expect_tip("last")  # a node that has started answers only once a new block has brought its proof
    net.pause()
    time.sleep(12)
    process.kill()
    process.wait()
    expect(mirrored() is net.tip, "P63 the mirror is not at the tip")


@scenario
def embedded(net, args):
    """examples/embed has a rule that refuses a key. It must follow no branch that writes that, in catch-up or at the tip (P65)."""
    program = built(net, "embed")
    history(net, balance, 100)
    good = net.tip

    def tempt():
        bad = net.add({b"reserved": b"1", b"balance": b"forbidden"}, good, weight=net.tip.weight - good.weight + 1)
        net.add({b"balance": b"forbidden"}, bad)
    tempt()
    process = net.launch("embed", program, net.genesis, net.bootstrap, "balance")
    for i in range(20):
        time.sleep(0.5)
        tempt()
        time.sleep(0.2)
        good = net.add({b"balance": b"allowed %d" % i}, good, weight=net.tip.weight - good.weight + 1)
    time.sleep(5)
    process.terminate()
    code, said = process.wait(30), open(net.dir + "/embed.log").read()
    expect(code == 0 and "forbidden" not in said and "allowed 19" in said, "P65 the embedder's rule", code, said[-400:])
