#!/usr/bin/env python3
"""The storm's nodes, faults and clients on the chain of a real `tessel devnet`, which is ordered to put, reorg and pause. See README.md."""
import contextlib, json, os, random, subprocess, sys, threading, time, types, urllib.parse, urllib.request

import clients, model, storm, timely
from model import fork_of
from rig import background, hexed, request, subscription, unhex, within


class Chain:
    """Learns each block from the devnet's sequencer, and records it as of the time at which it was signed. The judge replays it."""

    def __init__(self, net):
        self.storm, self.rand, self.blocks, self.lock, args = net, random.Random(net.args.seed), {}, threading.Lock(), net.args
        flags = {"dir": net.dir + "/devnet", "nodes": 1, "seed": args.seed, "history": args.history, "block_bytes": args.block_bytes,
                 "finality_lag": args.lag, "interval": f"{args.interval}s", "stream": args.stream}
        with open(net.dir + "/devnet.log", "w") as log:
            self.process = subprocess.Popen([args.program, "devnet", *storm.options(flags)], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        while not os.path.exists(path := flags["dir"] + "/devnet.json") and self.process.poll() is None:
            time.sleep(0.05)
        with open(path) as f:
            self.listed = json.load(f)
        self.tip = self.final = self.note(self.call("tessel_getBlock", block=0)["result"])
        net.record("begin", t=self.tip.time / 1000 - 1, seed=args.seed, genesis=hexed(self.tip.hash))
        self.puts, self.diffs, self.pauses = {}, {}, []

    def call(self, method, **params):
        body = json.dumps(request("", params) | {"method": method}).encode()
        with urllib.request.urlopen(urllib.request.Request(self.listed["sequencer"]["rpc"], body, {"Content-Type": "application/json"}), timeout=60) as reply:
            return json.load(reply)

    def note(self, served):
        b, header = model.Block(), served["header"]
        b.hash, b.parent, b.height, b.weight, b.time = unhex(header["hash"]), self.blocks.get(header["parent"]), header["height"], header["weight"], header["time"]
        self.blocks[header["hash"]] = b
        return b

    def witness(self, hash):
        """Records a block and those of its ancestors that are new. That cannot wait, as finality discards losing branches."""
        with self.lock:
            found, wanted, deadline = [], hash, time.time() + timely.FOLLOW
            while wanted not in self.blocks:
                if served := self.call("tessel_getBlock", block=wanted).get("result"):
                    found, wanted = [served] + found, served["header"]["parent"]
                assert served or time.time() < deadline, f"the sequencer does not serve {wanted}"
            for served in found:
                b, header = self.note(served), served["header"]
                self.diffs[b] = {unhex(w["key"]): unhex(w["value"]) for w in served["diff"]}
                diff, signed = model.encode_diff(self.diffs[b].items()), b.time / 1000
                whole = model.H(diff) == model.decode_header(unhex(header["raw"])).diff_hash and model.verifies(self.key, unhex(header["signature"]), b.hash)
                self.storm.source.expect(whole, "P1 P29 the devnet's block is not as signed", b)
                self.storm.record("block", t=signed, header=header["raw"][2:], signature=header["signature"][2:], diff=diff.hex(), flaw=None, names=0)
                self.tip = b if b.beats(self.tip) else self.tip
                if b.height - self.storm.args.lag > self.final.height:
                    self.final = b.ancestor(b.height - self.storm.args.lag)
                    self.storm.record("certificate", t=signed, hash=hexed(self.final.hash))
            return self.blocks[hash]

    def follow(self):
        with open(self.listed["genesis"]) as f:
            self.key = unhex(json.load(f)["sequencers"][0]["publicKey"])
        url = urllib.parse.urlparse(self.listed["sequencer"]["rpc"])
        next(heads := subscription(url.hostname, {"topic": "heads"}, port=url.port))
        self.witness(self.call("tessel_status")["result"]["head"]["hash"])

        def listen():
            with contextlib.suppress(OSError):
                for notice in filter(lambda notice: "result" in notice, heads):
                    self.witness(notice["result"]["hash"])
        background(listen)

    def order(self, method, **params):
        reply = self.call("dev_" + method, **params)
        assert "result" in reply, (method, params, reply)
        if method == "reorg":  # the listener must first record the blocks that are replaced, as their times date the certificates
            within(timely.FOLLOW, lambda: reply["result"]["hash"] in self.blocks)
        return self.witness(reply["result"]["hash"]) if "hash" in reply["result"] else reply["result"]

    def put(self):
        r = self.rand
        key, value = r.choice(clients.HOT + [b"\0", b"\xff" * 256]), r.choice([None, *[r.randbytes(r.choice([1, 8, 8, 8, 32, 32, 300, 65536]))] * 2])
        self.puts[self.order("put", key=hexed(key), value=hexed(value))["height"], key] = value

    def reorg(self, *depths):
        b = self.order("reorg", depth=(depth := self.rand.choice(depths)))
        replaced = any(old.height - fork_of(old, b).height == depth and b.weight > old.weight for old in list(self.blocks.values()))
        self.storm.source.expect(replaced, "P52 dev_reorg", b, depth)

    def pause(self):
        self.order("pause")
        spans, lag = [time.time()], self.storm.args.lag
        self.storm.calm.wait(self.rand.uniform(2, 12))
        if self.rand.random() < 0.5:
            spans.append(time.time())
            self.reorg(1, lag)
            spans.append(time.time())
            self.storm.calm.wait(self.rand.uniform(0, 6))
        self.pauses += zip(spans[::2], (spans + [time.time()])[1::2])
        self.order("resume")

    def run(self):
        lag = self.storm.args.lag
        while not self.storm.calm.wait(self.rand.random()):
            match self.rand.randrange(40):
                case 0 | 1 | 2:
                    self.reorg(1, 2, 3)
                case 3 | 4:
                    self.reorg(4, lag // 2, lag)
                case 5:
                    for _ in range(3):
                        self.reorg(1, lag // 2, lag)
                        time.sleep(0.1 * self.rand.random())
                case 6:
                    reply = self.call("dev_reorg", depth=lag + 2)
                    self.storm.source.expect(reply.get("error", {}).get("code") == -32000, "P52 dev_reorg below finality", reply)
                case 7:
                    self.pause()
                case _:
                    self.put()

    def check_orders(self):
        for (height, key), value in self.puts.items():
            self.storm.source.expect(any(b.height == height and diff.get(key, 0) == value for b, diff in self.diffs.items()), "P52 dev_put", height, key)
        for since, until in self.pauses:
            self.storm.source.expect(not any(since < b.time / 1000 < until - 0.001 for b in self.diffs), "P52 a block was signed during dev_pause")


class Devnet(storm.Storm):
    """The first node is spared all faults."""
    ALLOWED, TIP_LIMIT = "127.0.0.0/9", timely.CATCH_UP

    def __init__(self, args):
        self.ROLES = [("all", False, args.damage), (8, True, args.damage), (43200, True, False), (1, False, False)] * 3
        super().__init__(args)

    def new_chain(self):
        chain = Chain(self)
        self.genesis = chain.listed["genesis"]
        for node in self.nodes:
            node.parent = types.SimpleNamespace(address=lambda: chain.listed["bootstrap"][0])
        return chain

    def run(self):
        storm.nft(storm.FIREWALL)
        self.start_clients()
        self.chain.follow()
        self.source.start()
        threads = self.each(lambda node: self.chain.run() if node is self.source else node.suffer(waits=False))
        time.sleep(self.args.seconds)
        self.calm.set()
        for thread in threads:
            thread.join()
        self.calm.clear()
        time.sleep(timely.CATCH_UP + 2)
        self.chain.order("pause")
        self.chain.check_orders()
        self.finish()

    def close(self):
        super().close()
        self.chain.process.terminate()
        self.source.expect(self.chain.process.wait(60) == 0, "P52 SIGTERM")


if __name__ == "__main__":
    parser = storm.common_arguments(__doc__)
    parser.add_argument("--seconds", type=int, default=45, help="of faults")
    parser.add_argument("--history", type=int, default=40, help="blocks to sign first")
    parser.add_argument("--interval", type=float, default=0.5, help="seconds between blocks")
    parser.add_argument("--lag", type=int, default=20, help="blocks between the tip and finality")
    parser.add_argument("--block-bytes", type=int, default=4096)
    parser.add_argument("--stream", action="store_true", help="the sequencer streams its blocks; they are applied early only from about 100,000 bytes")
    parser.add_argument("--damage", action="store_true", help="also damage the files of two nodes")
    parser.set_defaults(nodes=5, timely=True)
    sys.exit(storm.run_and_judge(Devnet, parser.parse_args(), timely.Judge))
