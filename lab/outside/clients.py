"""The storm's clients. They only ask and write down; judge.py decides."""
import collections, contextlib, http.client, json, random, socket, time

import shapes
from record import short
from rig import GONE, RPC_PORT, background, hexed, http_post, request, subscription

HOT, KEYS, LARGE = [b"h%d" % i for i in range(12)], [b"k%d" % i for i in range(12000)], [b"L%d" % i for i in range(100)]
FOLLOWERS = 7
FILTERS = [{}, {"prefixes": [hexed(b"h"), hexed(b"k1")]}, {"keys": [hexed(k) for k in HOT[:3] + KEYS[:200] + LARGE[:5]]}]
PATIENCE = 25  # seconds for a reply

# Calls that must get the same error in every state.
WRONG_CALLS = [("nothing", {}, -32601), ("getHeader", {"depth": 1}, -32602), ("getHeader", {"block": -1}, -32602), ("getHeader", {"block": "0x12"}, -32602),
               ("getBlock", {"block": "pending"}, -32602), ("getBlock", {"block": "0x" + "12" * 32}, -32002), ("getHeader", {"block": 1 << 50}, -32002)]


def shorten(result, kind):
    """What is recorded of a result. As that loses its form, a field that is not as documented is named in it."""
    if misfit := shapes.misfit(result, kind):
        result["misfit"] = misfit
    for name in ("addresses", "peers", "challenge"):
        result.pop(name, None)
    if "values" in result:
        result["values"] = [short(v) for v in result["values"]]
    for write in result.get("changes") or result.get("diff") or []:
        write["value"] = short(write["value"])
    return result


class Caller:
    """One kept connection to a node. Each call goes in a batch between two statuses, which tell the judge what the node owed."""

    def __init__(self, record, name, ip):
        self.record, self.name, self.http = record, name, http.client.HTTPConnection(ip, RPC_PORT, timeout=PATIENCE)
        self.used = 0  # when it last had a reply

    def send(self, verb, path, body=None):
        began = time.time()
        try:
            self.http.request(verb, path, body and json.dumps(body), {"Content-Type": "application/json"})
            reply = (response := self.http.getresponse()).status, response.read()
            self.used = time.time()
            return reply
        except GONE as e:
            self.http.close()
            if isinstance(e, TimeoutError):
                self.record("timeout", node=self.name, t0=began, sent=body)
            elif began < self.used + 1:  # a node may close a connection that is idle
                self.record("hung-up", node=self.name, t0=self.used, why=repr(e))
            self.used = 0
            raise

    def status(self):
        result = json.loads(self.send("POST", "/", request("status", {}))[1]).get("result", {})
        return result and shorten(result, "status")

    def batched(self, calls):
        return self.send("POST", "/", calls)[1]

    def one_by_one(self, calls):
        return b"[%s]" % b",".join(self.send("POST", "/", call)[1] for call in calls)

    def pipelined(self, calls):
        """Writes every request to a new connection without waiting for a reply."""
        def write():
            with contextlib.suppress(OSError):
                s.sendall(b"".join(map(http_post, calls)))

        def read():
            f.readline()
            headers, body = http.client.parse_headers(f), b""
            size = int(headers.get("Content-Length", -1))
            while headers["Transfer-Encoding"] and (line := f.readline()).endswith(b"\n"):
                body += f.read(int(line, 16) + 2)[:-2]
                if not int(line, 16):
                    return body
            if size < 0 or len(body := f.read(size)) < size:
                raise ConnectionError("closed")
            return body
        with socket.create_connection((self.http.host, RPC_PORT), PATIENCE) as s, s.makefile("rb") as f:
            background(write)
            return b"[%s]" % b",".join(read() for _ in calls)

    def call(self, method, **params):
        return self.calls([(method, params)], self.batched)

    def calls(self, asked, carry, **notes):
        """Returns the last call's result, and the status after it. Equal replies to equal calls are recorded once."""
        began, asked = time.time(), [("status", {}), *asked, ("status", {})]
        body = carry([request(*call, id) for id, call in enumerate(asked)])
        if b'"id":null,"error":{"code":-32005' in body:  # the node has closed the connection to make room, and said so
            self.used = 0
            raise ConnectionError("over a limit")
        try:
            replies = sorted(json.loads(body), key=lambda r: r["id"]) if carry == self.batched else json.loads(body)
            assert [r.pop("id") for r in replies] == list(range(len(asked))) and all(r.pop("jsonrpc") == "2.0" and list(r) in (["result"], ["error"]) for r in replies)
        except (ValueError, TypeError, KeyError, AssertionError):
            self.record("garbled", node=self.name, t0=began, body=body[:300].decode(errors="replace"))
            raise ConnectionError("garbled")
        before, after = (r.get("result") and shorten(r["result"], "status") for r in (replies[0], replies[-1]))
        if not (before and after):
            notes["status_errors"] = [r.get("error") for r in (replies[0], replies[-1])]
            notes["batch_bytes"] = carry == self.batched and body.find(b'"id":%d,' % (len(asked) - 1))  # before the closing status
        pairs = list(zip(asked, replies))[1:-1]
        for (method, params), reply in [pair for i, pair in enumerate(pairs) if pair not in pairs[:i]]:
            if "result" in reply:
                shorten(reply["result"], method)
            self.record("call", node=self.name, t0=began, method=method, params=params, before=before, after=after, **reply, **notes)
        return reply.get("result"), after

    def ready(self):
        began, before = time.time(), self.status()
        ready, live = self.send("GET", "/readyz")[0], self.send("GET", "/livez")[0]
        self.record("ready", node=self.name, t0=began, before=before, ready=ready, live=live, after=self.status())


def some_keys(rand, count):
    return [hexed(rand.choice(rand.choices([HOT, KEYS[:300], KEYS, LARGE, [b"never"]], [45, 25, 26, 1, 3])[0])) for _ in range(count)]


def ask(caller, rand, pause, first=0):
    """A steady mix of queries at one node."""
    low, high, seen = 0, 0, collections.deque(maxlen=60)
    while True:
        time.sleep(pause)
        near = rand.choice([low, low + 1, high, max(0, high - 1), high + 1, max(0, low - 1), rand.randint(low, high), rand.randint(low, high)])
        at = rand.choice(["latest", "latest", "finalized", near, near, near, rand.choice(seen or ["latest"])])
        anywhere, dice, status = rand.choice([at, rand.randint(min(first, high), high), max(0, high - rand.randint(0, 60))]), rand.random(), None
        try:
            if dice < 0.02:
                caller.ready()
            elif dice < 0.10:
                _, status = caller.call(rand.choice(["getHeader", "getBlock"]), block=anywhere)
            elif dice < 0.101:
                _, status = caller.call(rand.choice(["submitBlock", "submitSegment", "submitCertificate"]))
            elif dice < 0.105:
                *call, code = rand.choice(WRONG_CALLS)
                _, status = caller.calls([call], caller.batched, due=code)
            else:
                more = rand.choice([{}, {}, {}, {"proof": True}, {"maxAgeMs": rand.choice([50, 500, 5000])}])
                _, status = caller.call("getState", keys=some_keys(rand, rand.choice([1, 2] if "proof" in more else [1, 4, 12])), block=at, **more)
        except GONE:
            time.sleep(0.005)
        if status:
            low, high = status["finalized"]["height"], status["head"]["height"]
            if status["head"]["hash"] not in seen:
                seen.append(status["head"]["hash"])


def roam(callers, rand):
    """A client behind a balancer, which passes the greatest height that it has seen."""
    seen = {"latest": 0, "finalized": 0}
    while True:
        time.sleep(0.02)
        at = rand.choice(["latest"] * 3 + ["finalized"])
        with contextlib.suppress(*GONE):
            answer, _ = rand.choice(callers).call("getState", keys=some_keys(rand, 3), block=at, minHeight=seen[at] + (rand.random() < 0.2), waitMs=300)
            seen[at] = answer["height"] if answer else seen[at] - (seen[at] > 0 and rand.random() < 0.2)  # a reorg may shorten the chain


def flood(callers, rand):
    """A client that never waits. All such turn on the same node for a second at a time, with bursts that repeat a few queries."""
    while True:
        caller = callers[int(time.time()) % len(callers)]
        few = [("getState", {"keys": [hexed(k) for k in rand.sample(HOT + KEYS[:30], 3)], "proof": rand.random() < 0.3}) for _ in range(4)]
        try:
            caller.calls(few * 24, rand.choice([caller.batched, caller.pipelined, caller.one_by_one]))
        except GONE:
            time.sleep(0.05)


def hear_heads(record, name, ip):
    while True:
        began, opened = time.time(), False
        with contextlib.suppress(OSError):
            for n in subscription(ip, {"topic": "heads"}):
                if "subscription" in n:
                    record("heads", node=name, t0=began, **{"result": shorten(n["result"], "heads")} if "result" in n else {"error": n["error"]})
                elif not (opened := "result" in n):  # the node is still starting
                    break
        if opened:
            record("hung-up", node=name, t0=began, why="a subscription to heads ended")
        time.sleep(0.01)


def hear_changes(record, name, ip):
    """Stays on one node, and notes only how far it has been brought."""
    while True:
        began = time.time()
        with contextlib.suppress(OSError):
            for n in subscription(ip, {"topic": "changes", "keys": ["0x00"]}):
                if "error" in n:
                    break
                record("brought", node=name, t0=began, to="subscription" in n and n["result"]["hash" if n["result"]["type"] == "apply" else "parent"])
        time.sleep(0.05)


def follow(record, id, callers, genesis, rand, ending, first=0):
    """Follows the changes from block 0, on one node after another, as docs/rpc.md says to. The last follower names no final block.
    One that is slow on purpose stops that for the last seconds, in which the node owes it the tip."""
    named = id < FOLLOWERS - 1
    applied, final, selected = [genesis], {"height": first, "hash": genesis}, FILTERS[id % len(FILTERS)]
    while True:
        caller, slow = rand.choice(callers), rand.random() < 0.2
        began, leave, after = time.time(), time.time() + 6 * rand.random(), applied[::-1][:4095] + applied[:len(applied) > 4095]
        with contextlib.suppress(*GONE):
            before = caller.status()
            with contextlib.closing(subscription(caller.http.host, {"topic": "changes", "after": after} | ({"finalized": final} if named else {}) | selected, 3)) as events:
                error = next(events).get("error")
                record("resume", node=caller.name, t0=began, follower=id, filter=selected, after=after, named=named, error=error, before=before, status=error and caller.status())
                for n in () if error else events:
                    if "error" in n:
                        record("change", node=caller.name, t0=began, follower=id, error=n["error"])
                        break
                    record("change", node=caller.name, t0=began, follower=id, result=(c := shorten(n["result"], "changes")))
                    if c["parent"] not in applied or c["finalized"]["hash"] not in applied + [c["hash"]]:
                        break
                    applied[applied.index(c["parent"]) + 1:] = [c["hash"]] * (c["type"] == "apply")
                    if c["finalized"]["hash"] in applied:
                        final = c["finalized"]
                        del applied[:applied.index(c["finalized"]["hash"])]
                    if time.time() > leave:
                        break
                    time.sleep(0.3 * (slow and not (ending and ending.is_set())))
        time.sleep(0.05)


def run(record, share, shares, nodes, genesis, args, stop, ending=None):
    """One of several processes. Nodes maps names to addresses."""
    first = getattr(args, "height", 0)

    def seeded(*words):
        return random.Random(repr((args.seed, *words)))

    def everywhere():
        return [Caller(record, *node) for node in nodes.items()]
    for name, ip in list(nodes.items())[share::shares]:
        background(ask, Caller(record, name, ip), seeded(name), 1 / args.rate, first)
        background(hear_heads, record, name, ip)
        if getattr(args, "timely", False):
            background(hear_changes, record, name, ip)
    for id in range(share, FOLLOWERS, shares):
        background(follow, record, id, everywhere(), genesis, seeded("follower", id), ending, first)
    background(roam, everywhere(), seeded("roamer", share))
    for i in range(share, args.floods, shares):
        background(flood, everywhere(), seeded("flood", i))
    stop.wait()
    record.lock.acquire()
