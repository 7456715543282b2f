"""Large replies and events, which a node makes piece by piece, go to readers that dawdle or vanish while the chain reorgs and is pruned."""
import http.client, json, random, socket, subprocess, time

import model
from packages import Reader, Socket
from rig import GONE, RPC_PORT, Node, background, counts, hexed, request, say, unhex, violation
from scenarios import expect, ground, mixed, scenario

LARGE = [b"large%d" % i for i in range(150)]
TINY = [b"t%d" % i for i in range(4000)]


class Dawdler:
    """A socket's file that is read in odd sizes, with pauses of up to three seconds."""

    def __init__(self, file):
        self.file = file

    def __getattr__(self, name):
        return getattr(self.file, name)

    def read(self, size=1 << 40):
        parts = []
        while size and (part := self.file.read(min(size, random.choice([1, 700, 20000, 200000])))):
            parts.append(part)
            size -= len(part)
            time.sleep(3 * random.random() if random.random() < 0.008 else 0.002)
            if random.random() < 0.0003:
                raise ConnectionAbortedError
        return b"".join(parts)


def connect(node):
    s = socket.socket()
    s.settimeout(120)
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, random.choice([8192, 30000, 1 << 20]))
    s.bind((f"127.19.0.{random.randint(1, 3)}", 0))
    s.connect((node.ip, RPC_PORT))
    return s


def by_http(node, calls):
    with connect(node) as s:
        body, version = json.dumps(calls).encode(), random.choice([0, 1, 1, 1])
        s.sendall(b"POST / HTTP/1.%d\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s" % (version, len(body), body))
        with http.client.HTTPResponse(s) as response:
            response.fp = Dawdler(response.fp)
            response.begin()
            text = response.read()
    try:
        return json.loads(text)
    except ValueError:
        expect(version == 0, "P30 a whole reply is not JSON", len(text), text[-100:])  # in HTTP/1.0 only the JSON shows a cut
        raise http.client.IncompleteRead(b"")


def by_curl(node, calls):
    done = subprocess.run(["curl", "-s", "--noproxy", "*", "--limit-rate", "2M", "--data-binary", "@-", f"{node.ip}:{RPC_PORT}"], input=json.dumps(calls).encode(), capture_output=True)
    if done.returncode:
        raise http.client.IncompleteRead(b"")
    return json.loads(done.stdout)


def socket_to(node):
    ws = Socket(node)
    ws.file = Dawdler(ws.file)
    return ws


def by_websocket(node, calls):
    with (ws := socket_to(node)).socket, ws.file.file:
        ws.send(calls)
        return ws.receive()


def pairs(writes):
    return [(unhex(w["key"]), unhex(w["value"])) for w in writes or []]


def any_read(net):
    if random.random() < 0.5:
        return "getBlock", {"block": max(1, net.tip.height - random.randint(0, 8))}
    keys = random.sample(LARGE, random.choice([0, 1, 30])) + random.sample(TINY, random.choice([1, 300]))
    return "getState", {"keys": list(map(hexed, keys)), "proof": len(keys) < 300 and random.random() < 0.5}


def judge(net, method, params, r):
    if method == "getBlock":
        b, transactions = net.block(r["header"]), model.encode_transactions(map(unhex, r["transactions"]))
        body = model.H(model.encode_diff(pairs(r["diff"]))) + len(r["diff"]).to_bytes(4, "big") + transactions
        expect(b.height == params["block"] and model.H(raw := unhex(r["header"]["raw"])) == b.hash and model.H(body) == model.decode_header(raw).body_hash, "P29 wrong block", b)
    elif method == "getState":
        tree, keys = net.block(r).tree, list(map(unhex, params["keys"]))
        expect(r["values"] == [hexed(model.get(tree, k)) for k in keys], "P21 wrong answer")
        expect(not params["proof"] or all(model.proves(tree, k, unhex(p)) for k, p in zip(keys, r["proofs"], strict=True)), "P22 wrong proof")


def ask(net, node, first=()):
    """Makes a call in a batch of others, judges those, and returns the result of the first."""
    calls = [*first] + [any_read(net) for _ in range(random.choice([0, 0, 1, 4]) + (not first))]
    batch = random.sample([request(*call, id) for id, call in enumerate(calls)], len(calls))
    try:
        replies = random.choice([by_http, by_http, by_http, by_curl, by_websocket])(node, batch)
    except GONE as e:
        counts["cut: " + type(e).__name__] += 1
        expect(not isinstance(e, TimeoutError), "P30 P84 no reply", [method for method, _ in calls])
        return {}
    if type(replies) is dict:
        counts[f"batch refused {replies['error']['code']}"] += 1
        return {}
    expect([r["id"] for r in replies] == [call["id"] for call in batch], "P30 not a reply for each call")
    for r in replies:
        counts[calls[r["id"]][0] + (f" refused {r['error']['code']}" if "error" in r else "")] += 1
        if "error" in r:
            expect(-32005 <= r["error"]["code"] <= -32001, "P30 another code", r)
        else:
            judge(net, *calls[r["id"]], r["result"])
    return next(r for r in replies if r["id"] == 0)


def scan(net, node):
    prefix, seen = random.choice([b"", b"", b"t1", b"large1", b"k", b"g"]), []
    params = {"block": random.choice(["latest", "finalized"]), "prefix": "0x" + prefix.hex()}
    while net.running:
        limit = random.choice([1, 7, 100, 1000, 10000, 10000])
        r = ask(net, node, [("scanState", params | {"limit": limit})])
        if r.get("error", {}).get("code") in (-32002, -32004):
            return
        if page := r.get("result"):
            seen, params = seen + pairs(page["entries"]), {"cursor": page["cursor"]}
            expect(len(page["entries"]) <= limit, "P96 a page over its limit")
            if not page["cursor"]:
                counts["scans"] += 1
                return expect(sorted(seen) == sorted(e for e in model.entries(net.block(page).tree) if e[0].startswith(prefix)), "P96 wrong scan", prefix, len(seen))


def follow(net, node):
    with (ws := socket_to(node)).socket, ws.file.file:
        filters, readers = random.sample([[], [b"large1"], [b"t1", b"k"], [b"large"]], random.choice([1, 1, 2])), {}
        try:
            ws.send([request("subscribe", {"topic": "changes", "prefixes": list(map(hexed, f))}, id) for id, f in enumerate(filters)])
            readers = {r["result"]: Reader(net, prefixes=filters[r["id"]]) for r in ws.receive() if "result" in r}
            while net.running and readers and "result" in (notice := ws.receive()["params"]):
                readers[notice["subscription"]].event(notice["result"])
        except OSError as e:
            counts["subscription cut: " + type(e).__name__] += 1
        counts["subscriptions"] += 1


@scenario
def pieces(net, args):
    """Slow and vanishing readers take large blocks, answers, scans and events by HTTP, curl and WebSocket from a small pruned node, amid reorgs (P21, P29, P32, P50, P96)."""
    node, small, crowded, net.lag = Node(net, "n0", memory="32MiB", history=args.size or 12).start(), mixed(10, 3000, 0), ground(10, 200), 8

    def make():
        draw = random.random()
        return small() | (dict.fromkeys(LARGE) if draw < 0.04 else {k: random.randbytes(random.choice([4000, 65536])) for k in random.sample(LARGE, 10)} if draw < 0.6
                          else {k: random.randbytes(random.randrange(3)) or None for k in random.sample(TINY + crowded, 2000)} if draw < 0.75 else {})

    def sign():
        while time.time() < deadline + 5:
            net.reorg(random.randint(1, 6), make, random.randint(1, 2)) if random.random() < 0.15 else net.add(make(), coded=False, padding=random.choice([0, 1, 32768, 100000]))
            net.finalize()
            net.running = time.time() < deadline
            time.sleep(0.4)

    def repeat(work):
        while net.running:
            try:
                work(net, node)
            except Exception as e:
                violation("P30 a reply that cannot be read", work.__name__, repr(e))
    net.add(make())
    net.running, deadline = True, time.time() + args.seconds
    net.runner = background(sign)
    node.expect_tip("first")
    for thread in [background(repeat, work) for work in [ask] * 8 + [scan] * 8 + [follow] * 6]:
        thread.join()
    node.expect_tip("last")
    say("peak", node.peak(), "MiB")
    expect(node.peak() <= 32 + 256, "P50 memory")
    expect(counts["scans"] and counts["undo"] and counts["getBlock"], "rig: too little was answered")
