"""Scenarios about --forward, --trusted-proxy and --drain."""
import collections, contextlib, http.client, http.server, json, random, signal, socket, time

from rig import GONE, RPC_PORT, Node, background, counts, hexed, http_post, request
from scenarios import answer, balance, expect, files, scenario

# What a sequencer's URL may do: whether it takes the transaction, the seconds that it then waits, and its HTTP status and reply. With no status it hangs up.
WAYS = [(True, 0, 200, {"result": True})] * 20 + [(False, 0, 200, {"error": {"code": -32001, "message": "a standby"}})] * 20 + [
    (True, 0.7, 200, {"result": True}), (True, 3, 200, {"result": True}), (True, 6, 200, {"result": True}), (True, 0, None, None), (False, 0, None, None),
    (True, 0, 502, "bad gateway"), (True, 0, 200, "<html>"), (True, 0, 500, {"error": {"code": -32603, "message": "failed"}}), (False, 0, 200, {}),
    (False, 0, 200, {"error": {"code": -32000, "message": "nonce too low"}}), (False, 0, 200, {"error": {"code": -32005, "message": "full"}}),
    (False, 0, 200, {"result": None, "error": {"code": 3, "message": "no"}}), (False, 2, 503, "busy"), (False, 0, 307, ""), (False, 0, 429, "slow down"),
    (True, 0, 503, "no answer"), (True, 0, 504, {"error": {"code": 504, "message": "Gateway Timeout"}})]


def serve_inbox(ip, offered, taken):
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, log_message = "HTTP/1.1", lambda *_: None

        def handle(self):
            with contextlib.suppress(OSError, ValueError):  # the node was killed
                super().handle()

        def do_POST(self):
            transaction = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["params"]["transaction"]
            takes, seconds, status, reply = random.choice(WAYS)
            offered.append((transaction, ip))
            taken.extend([transaction] * takes)
            time.sleep(seconds)
            body, self.close_connection = json.dumps(reply).encode(), not status
            if status:
                self.wfile.write(b"HTTP/1.1 %d x\r\nLocation: http://127.50.0.9:7345\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))
    background(http.server.ThreadingHTTPServer((ip, 7345), Handler).serve_forever)
    return f"http://user:secret@{ip}:7345/secret"


def post_from(ip, node, transactions, client=None):
    """The HTTP status, and the reply to each transaction. With a client, the call claims to come through a proxy."""
    calls = [request("sendTransaction", {"transaction": t}, i) for i, t in enumerate(transactions)]
    with contextlib.closing(http.client.HTTPConnection(node.ip, RPC_PORT, 60, (ip, 0))) as c:
        c.request("POST", "/", json.dumps(calls if calls[1:] else calls[0]), {"Content-Type": "application/json"} | ({"X-Forwarded-For": client} if client else {}))
        replies = json.loads((response := c.getresponse()).read())
    return response.status, {transactions[r["id"]]: r for r in replies} if isinstance(replies, list) else dict.fromkeys(transactions, replies)


@scenario
def forwarding(net, args):
    """Transactions go, singly and in batches, to three URLs that fail in every way, through a node that is stopped, killed and paused.
    None may be taken twice or stored, and each answer must be true to what the URLs did (P92)."""
    offered, taken, repeatable, answers, deadline = [], [], [], {}, time.time() + args.seconds
    urls = [serve_inbox(ip, offered, taken) for ip in ("127.50.0.9", "127.51.0.1", "127.50.0.1", "127.50.0.2", "127.50.0.3")]
    node = Node(net, "n0", forward=",".join(urls[1:]), bootstrap=None, allow_net="127.50.0.0/16", memory="32MiB", trusted_proxy="127.60.0.0/23").start()

    def send(ip):
        while time.time() < deadline:
            sent = [hexed(b"a transaction" + random.randbytes(random.choice([16, 200, 5000]))) for _ in range(random.choice([1, 1, 12]))]
            with contextlib.suppress(*GONE):
                status, replies = post_from(ip, node, sent, random.choice([None, "127.70.0.1"]))
                answers.update(replies)
                repeatable.extend(sent * (status == 503))
            time.sleep(0.03)

    def crowd():
        """Keeps the port full, so that connections are closed to make room."""
        held = collections.deque(maxlen=400)
        while time.time() < deadline:
            with contextlib.suppress(OSError):
                held.append(socket.create_connection((node.ip, RPC_PORT), 1, (f"127.61.{random.randrange(250)}.{random.randint(1, 250)}", 0)))
                held[-1].sendall(http_post(request("status", {})))
            time.sleep(0.002)
    senders = [background(send, f"127.60.{i % 4}.1") for i in range(40)] + [background(crowd)]
    while time.time() < deadline:
        time.sleep(random.choice([1, 2, 8]))
        if (how := random.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL, signal.SIGSTOP])) == signal.SIGSTOP:
            node.process.send_signal(how)
            time.sleep(random.choice([2.5, 5.5]))
            node.process.send_signal(signal.SIGCONT)
        else:
            node.stop() if how == signal.SIGKILL else expect(node.terminate() == 0, "P48 exit code after SIGTERM")
            node.start(drain=random.choice([None, "1s"]))
    for thread in senders:
        thread.join()
    times = collections.Counter(taken)
    expect(max(times.values()) == 1 and len(set(offered)) == len(offered), "P92 a transaction was forwarded twice")
    expect({ip for _, ip in offered} == {"127.50.0.1", "127.50.0.2", "127.50.0.3"}, "P58 forwarded outside --allow-net, or after a redirect")
    for transaction, reply in answers.items():
        counts[f"answers {(code := reply.get('error', {}).get('code'))}"] += 1
        expect(code == -32006 or times[transaction] == (code is None), "P92 an answer is not true to what became of the transaction", times[transaction], reply)
        expect("secret" not in str(reply) and "127.5" not in str(reply), "P92 a caller has seen a URL", reply)
    expect(not any(map(times.get, repeatable)), "P92 a balancer was told to repeat a transaction that was taken")
    node.stop(signal.SIGTERM)
    for path in [*files(node), node.log]:
        with open(path, "rb") as f:
            lines = [line for line in f if not line.startswith(b"=== start")]
        expect(not any(word in line for line in lines for word in (b"secret", b"a transaction", b"a transaction".hex().encode())), "P92 a transaction or a password was stored", path)


@scenario
def proxied(net, args):
    """Callers send 1,000 transactions under made-up addresses. Only a trusted proxy's word may get them more than one caller's share (P59, P92)."""
    node = Node(net, "n0", forward="http://127.50.0.1:1", trusted_proxy="127.60.0.0/24")
    for ip, client, shared in [("127.60.1.1", "127.70.%d.1", True), ("127.60.0.1", "127.70.%d.1", False), ("127.60.0.1", "127.70.%d.1, 127.71.0.1, 127.60.0.2", True),
                               ("127.60.0.1", "127.70.%d.1, nonsense", True), ("127.60.0.1", "2001:db8::%d", True), ("127.60.0.1", "127.71.0.1:1%d", True)]:
        node.start().until(20, bool)
        began, replies = time.time(), [r for i in range(20) for r in post_from(ip, node, [hexed(random.randbytes(8)) for _ in range(50)], client % i)[1].values()]
        tried = sum(r["error"]["code"] == -32001 for r in replies)
        expect(200 <= tried <= 201 + 100 * (time.time() - began) if shared else tried == 1000, "P59 P92 a caller's share", ip, client, tried, replies[-1])
        node.stop()


@scenario
def drained(net, args):
    """After SIGTERM a node fails /readyz, and follows the chain and answers until --drain is over. A second signal stops it at once (P8, P48, P93)."""
    net.run(balance, 0.1, 0.05, 2)
    node = Node(net, "n0").watch()
    node.start(drain="5s").expect_tip("first")
    began, height = time.time(), net.tip.height
    node.process.terminate()
    expect(node.until(4, lambda s: node.get("/readyz") == 503 and s["head"]["height"] > height + 2), "P93 ready, or not following the chain", node.brief())
    while time.time() < began + 5:
        expect((node.get("/readyz"), node.get("/livez"), bool(answer(node))) == (503, 200, True) or time.time() > began + 5, "P93 stopped answering while it drained")
    expect(node.process.wait(30) == 0, "P48 exit code after SIGTERM")
    node.start(drain="10m").expect_tip("second")
    node.process.terminate()
    node.until(10, lambda s: node.get("/readyz") == 503)
    node.stop(signal.SIGTERM)
    node.start().expect_tip("third")
