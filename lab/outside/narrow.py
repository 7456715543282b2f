#!/usr/bin/env python3
"""Real nodes on narrow links, under query load. The record goes to judge.py, and then P42 and P47 are read strictly. See README.md."""
import argparse, bisect, collections, json, multiprocessing, os, random, re, signal, statistics, subprocess, sys, threading, time

import clients, judge, model, record, storm
from rig import PEER_PORT, RPC_PORT, SUBMIT_PORT, background, hexed, isolate, options, say

ALLOWED, MAC = "11.0.0.0/8", "02:00:00:00:00:01"  # not a private range, which would be one group; no packet can leave the rig's namespaces
NEAR = 5  # seconds for which a node at the tip may lack a block

# Rates are in Mbit/s, and 0 is unshaped. A queue is in ms. The chain has `rate`, in clumps of blocks 120 ms apart, and one block in `interval` s on average.
# The nodes' links are cut for `outage` s after `before` s, or else they start cold, on a chain that has run for `before` s.
COMMON = dict(nodes=24, rate=0.5, interval=0.25, clump=1, down=[8.1], up=1.4, queue=870, source=15, nat=0.0, site=0, site_link=0, site_queue=130,
              before=30, outage=0, full=0, reorg=0, seconds=180, calls=5)
CASES = {
    "control": dict(down=[100], up=100, queue=50, source=100, outage=30),
    "uplinks": dict(),
    "clumps": dict(nodes=39, rate=0.52, interval=0.673, clump=4, source=4, nat=0.57),  # world 9171, smaller
    "site": dict(nodes=24, site=16, rate=1, site_link=5.5, down=[50], up=20, queue=50, source=50, outage=30),
    "herd": dict(nodes=80, rate=0.1, interval=1, down=[1, 2, 3, 4], up=1, queue=200, source=0, before=10, full=12, reorg=30, seconds=300, calls=1),
}


def batch(tool, namespace, lines):
    subprocess.run([tool, *["-n", namespace] * bool(namespace), "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def inside(namespace, *command):
    return ["nsenter", f"--net=/run/netns/{namespace}"] * bool(namespace) + list(command)


def router(name):
    if name:
        batch("ip", None, [f"netns add {name}"])
    subprocess.run(inside(name, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"), check=True)


def wire(upper, lower, name, routed, default=True):
    """Joins two namespaces. Neighbours are fixed, since the kernel's table of them is small and is shared by all namespaces."""
    def end(device, to):
        return [f"link set dev {device} up", f"neigh add 169.254.0.1 lladdr {MAC} dev {device} nud permanent"] + [f"route add {t} via 169.254.0.1 dev {device} onlink" for t in to]
    batch("ip", upper, [f"link add name d-{name} address {MAC} type veth peer name u-{name} address {MAC} netns {lower}"] + end("d-" + name, routed))
    batch("ip", lower, ["link set dev lo up"] + end("u-" + name, ["default" if default else "172.16.0.1"]))


def shape(upper, lower, name, down, up, queue):
    for namespace, device, rate in (upper, "d-" + name, down), (lower, "u-" + name, up):
        if rate:
            batch("tc", namespace, [f"qdisc add dev {device} root tbf rate {int(rate * 1e6)}bit burst {max(3200, int(rate * 250))} latency {queue}ms"])


def sent_bytes():
    """What has left by each of the rig's own devices, and what has come in."""
    with open("/proc/net/dev") as f:
        return {w[0]: (int(w[9]), int(w[1])) for w in (line.replace(":", " ").split() for line in f) if w[0].startswith("d-")}


def processor_ticks():
    with open("/proc/stat") as f:
        rows = [list(map(int, w[1:9])) for w in map(str.split, f) if w[0][:3] == "cpu" and w[0][3:].isdigit() and int(w[0][3:]) in os.sched_getaffinity(0)]
    return sum(map(sum, rows)), sum(r[3] + r[4] for r in rows)


class Node(storm.Node):
    """It sits behind a router of its own, so that its sockets do not feel the link's queue. Clients reach it by another wire, which is never shaped or cut."""

    def __init__(self, net, name, index, down, up, queue, site=None, nat=False):
        super().__init__(net, name, index, "all" if index == 1 else 43200)
        self.ip, self.public, self.site, self.down = f"172.17.{index}.1", f"11.{index}.0.1", site, down
        self.own, self.caller, modem = "192.168.1.2" if nat else self.public, clients.Caller(net.record, name, self.ip), "r" + name
        router(modem)
        batch("ip", None, [f"netns add {name}"] + [f"route add {self.public} via 169.254.0.1 dev d-{site} onlink"] * bool(site))
        wire(site, modem, name, [self.public])
        wire(modem, name, "lan", [self.own])
        wire(None, name, "c" + name, [self.ip], default=False)
        batch("ip", name, [f"addr add {self.own}/32 dev u-lan", f"addr add {self.ip}/32 dev u-c{name}"])
        shape(site, modem, name, down, up, queue)
        if nat:
            batch("ip", modem, [f"addr add {self.public}/32 dev u-{name}"])
            subprocess.run(inside(modem, "nft", "-f", "-"), text=True, check=True, input=f"""table ip home {{
                chain leaving {{ type nat hook postrouting priority 100; oifname "u-{name}" masquerade; }}
                chain unasked {{ type filter hook input priority 0; policy drop; }}
                }}
                """)

    def address(self):
        return super().address().replace(self.ip, self.public)

    def start(self):
        if self.up():
            return
        self.reap()
        self.flags = {"history": self.history, "memory": "1GiB", "checkpoint": None, "allow_stale_start": not self.parent, "max_head_age": "60s"}
        fixed = {"genesis": self.storm.genesis, "datadir": self.dir, "listen": f"/ip4/{self.own}/udp/{PEER_PORT}/quic-v1", "allow_net": ALLOWED,
                 "rpc": f"{self.ip}:{RPC_PORT}", "submit": f"{self.ip}:{SUBMIT_PORT}", "bootstrap": self.parent and self.parent.address()}
        os.makedirs(self.dir, exist_ok=True)
        with open(self.dir + "/node.key", "w") as f:
            print(hexed(model.H(self.name.encode())), file=f)
        self.life, self.began = self.life + 1, time.time()
        self.record("start", flags=self.flags)
        self.process = subprocess.Popen(inside(self.name, self.storm.args.program, "node", *options(fixed | self.flags)),
                                        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.reader = background(self.read_log, self.process, self.flags)

    def watch(self):
        while not self.storm.calm.wait(1):
            self.status()


class Chain(storm.Chain):
    """Its values are random, so that nothing compresses."""

    def writes(self):
        r, size = self.rand, self.size
        diff = {k: r.randbytes(32) for k in r.sample(clients.HOT, 3)}
        keys, most = (clients.LARGE, 65000) if size > 500_000 else (clients.KEYS[:300], 1500)
        count = -(-size // most)
        return diff | {k: r.randbytes(max(1, (size - 466) // count - 10)) for k in r.sample(keys, count)}  # 466 bytes are the header, body and hot keys

    def run(self, stop):
        a, began, count = self.storm.args, time.time(), 0
        self.size = int(a.rate * a.interval * 1e6 / 8)
        while not stop.wait(max(0, began + count // a.clump * a.clump * a.interval + count % a.clump * 0.12 - time.time())):
            count += 1
            if self.reorg_at and time.time() > self.reorg_at:
                self.reorg_at = None
                self.overtake(self.below_tip(20), 21)
            self.extend()
            if count % 8 == 0:
                self.finalize(self.tip.ancestor(max(0, self.tip.height - 100)))


class Narrow(storm.Storm):
    def __init__(self, args):
        os.makedirs(args.dir)
        self.args, self.dir, self.calm, rand = args, args.dir, threading.Event(), random.Random(args.seed)
        self.record, self.genesis = record.Record(args.dir + "/record.jsonl"), args.dir + "/genesis.json"
        storm.shell("mount -t tmpfs none /run && ip addr add 172.16.0.1/32 dev lo")  # this mount namespace is the rig's own
        router(None)
        storm.nft("""table ip storm { set cut { type ifname; }; counter forbidden { }
            chain arriving { type filter hook prerouting priority 0; ip daddr != { %s, 172.16.0.0/12 } counter name forbidden; }
            chain passing { type filter hook forward priority 0; iifname @cut drop; oifname @cut drop; }
            }
            """ % ALLOWED)
        if args.site:
            router("site")
            wire(None, "site", "site", [])
            shape(None, "site", "site", args.site_link, args.site_link, args.site_queue)
        self.source = Node(self, "source", 1, args.source, args.source, 330)
        natted = rand.sample(range(args.nodes), round(args.nat * args.nodes))
        self.others = [Node(self, f"n{i + 1}", i + 2, args.down[i % len(args.down)], args.up, args.queue, "site" if i < args.site else None, i in natted) for i in range(args.nodes)]
        self.nodes, self.chain = [self.source] + self.others, Chain(self)
        self.chain.reorg_at = None
        for node in self.others:
            node.parent = self.source
        with open(self.genesis, "w") as f:
            json.dump(self.chain.signer.genesis_file, f)

    def start_others(self):
        for node in self.others:
            node.start()

    def produce(self):
        stop = threading.Event()
        thread = background(self.chain.run, stop)
        return lambda: (stop.set(), thread.join())

    def gauge(self):
        while True:
            self.record("gauge", ticks=processor_ticks(), links=sent_bytes())
            time.sleep(5)

    def run(self):
        args, chain, stop_clients = self.args, self.chain, multiprocessing.Event()
        self.record("begin", args=vars(args), limit=storm.TIP_LIMIT)
        args.rate_of_calls = argparse.Namespace(seed=args.seed, rate=args.calls, floods=0)
        multiprocessing.get_context("fork").Process(target=clients.run, daemon=True, args=(
            self.record, 0, 1, {n.name: n.ip for n in self.nodes}, hexed(chain.tip.hash), args.rate_of_calls, stop_clients)).start()
        background(self.gauge)
        self.source.start()
        self.source.opened()
        pause = self.produce()
        if args.outage or args.full:
            self.start_others()
        self.each(Node.watch)
        time.sleep(args.before)
        if args.outage:
            say("the links are cut, at block", chain.tip.height)
            links = ", ".join(['"d-site"'] if args.site else [f'"d-{n.name}"' for n in self.others])
            with self.source.firewall("site" if args.site else "every link", [("cut", links)]):
                time.sleep(args.outage)
        if args.full:
            self.all(lambda node: node.parent and node.stop("TERM"))
            pause()
            chain.size = 1_040_000
            for _ in range(args.full):
                chain.extend()
            pause = self.produce()
        self.start_others()
        say("the nodes return, at block", chain.tip.height)
        self.record("return")
        chain.reorg_at = args.reorg and time.time() + args.reorg
        time.sleep(args.seconds)
        self.record("calm")
        self.calm.set()
        pause()
        chain.certify()
        say("the chain stops, at block", chain.tip.height)
        self.all(lambda node: node.reach(still=True))
        time.sleep(8)  # for the followers
        self.record("end", tip=hexed(chain.tip.hash), forbidden=int(re.search(r"packets (\d+)", storm.nft("list counter ip storm forbidden"))[1]))
        stop_clients.set()
        self.all(lambda node: node.up() and node.stop("TERM"))


def strictly(path):
    """A node's lag is the age of the oldest block that beats its head. Every case gives every node a link with 1.5 times the chain's rate."""
    events = record.read(path)
    args, (back, calm) = events[0]["args"], (next(e["t"] for e in events if e["e"] == kind) for kind in ("return", "calm"))
    weights, tips, size, since = {}, [], 0, calm - (calm - back) / 3
    for e in (e for e in events if e["e"] == "block"):
        raw = bytes.fromhex(e["header"])
        weights[hexed(model.H(raw))] = weight = model.HEADER.unpack(raw)[6]
        size += (len(e["diff"]) // 2 + 346) * (since < e["t"] < calm)
        tips += [(weight, e["t"])] * (not tips or weight > tips[-1][0])
    samples = collections.defaultdict(dict)  # a node's first status in each second
    for e in (e for e in events if e["e"] == "call" and e["after"] and e["node"] != "source" and e["t"] < calm):
        better = bisect.bisect_right(tips, weights.get(e["after"]["head"]["hash"], 0), key=lambda tip: tip[0])
        lag = max(0, e["t0"] - tips[better][1]) if better < len(tips) else 0
        samples[e["node"]].setdefault(int((e["t"] - back) // 1), (lag, e["after"]["state"] == "live"))
    names, gauges = [f"n{i + 1}" for i in range(args["nodes"])], [e for e in events if e["e"] == "gauge"]
    groups = {"site": names[:args["site"]], "others": names[args["site"]:]}

    def busy(a, b):
        return 1 - (b["ticks"][1] - a["ticks"][1]) / (b["ticks"][0] - a["ticks"][0])

    def describe(first, last):
        within = [g for g in gauges if first - 2.5 <= g["t"] - back <= last + 2.5]
        for group, members in groups.items():
            if (seen := [s for n in members for t, s in samples[n].items() if first <= t < last]) and len(within) > 1:
                a, b, links = within[0], within[-1], ["d-site"] if group == "site" else ["d-" + n for n in members]
                down, up = (statistics.mean(b["links"][l][i] - a["links"][l][i] for l in links) * 8e-6 / (b["t"] - a["t"]) for i in (0, 1))
                print(f"{first:4.0f} to {last:3.0f} s, {group:6}: lag median {statistics.median(s[0] for s in seen):5.1f} s, worst {max(s[0] for s in seen):5.1f} s;",
                      f"live {statistics.mean(s[1] for s in seen):4.0%}; a link carries {down:.2f} down and {up:.2f} up; processors {busy(a, b):.0%} busy")
    for first in range(-(args["outage"] + 15) if args["outage"] else 0, args["seconds"], 15):
        describe(first, first + 15)
    print(f"the last third, with a chain of {size * 8e-6 / (calm - since):.2f} Mbit/s:")
    describe(since - back, calm - back)
    good = {n: {t: lag <= NEAR and live for t, (lag, live) in samples[n].items() if t >= 0} for n in names}
    late = {n: [ok for t, ok in good[n].items() if t >= since - back] for n in names}
    slipped, never = [n for n in names if not late[n] or not all(late[n])], [n for n in names if not any(good[n].values())]
    arrivals = sorted(min(t for t, ok in good[n].items() if ok) for n in names if n not in never)
    ends = [e for e in events if e["e"] == "reach"]
    there = [e["t"] - e["t0"] for e in ends if e["status"] and e["status"]["head"]["hash"] == e["goal"]]
    peak = max(busy(a, b) for a, b in zip(gauges, gauges[1:]) if b["t"] > since and a["t"] < calm)
    print(f"P42 {'BROKEN' if slipped else 'held'}: in the last third {len(slipped)} of {len(names)} nodes were at some time not live or over {NEAR} s behind,",
          f"and {sum(not any(oks) for oks in late.values())} all the time", *slipped[:12])
    print(f"P47 {'BROKEN' if never or len(there) <= len(names) else 'held'}: {len(arrivals)} of {len(names)} were live at the tip at some time while the chain ran",
          f"(half of those by {arrivals[len(arrivals) // 2]} s, the last by {arrivals[-1]} s);" if arrivals else ";",
          f"{len(there) - 1} had the tip within {max(there, default=0):.0f} s of its stop")
    print(f"the processors were at most {peak:.0%} busy in the last third" + ": SATURATED, so the run proves nothing about links" * (peak > 0.9))
    return bool(slipped or never or len(there) <= len(names))


def main():
    if len(sys.argv) == 2 and sys.argv[1].endswith(".jsonl"):
        return judge.main(sys.argv[1]) | strictly(sys.argv[1])
    parser = argparse.ArgumentParser(description=__doc__ + " Given only a record, it judges that again.")
    parser.add_argument("program", type=os.path.abspath, help="the tessel binary")
    parser.add_argument("case", choices=CASES)
    parser.add_argument("dir", type=os.path.abspath, help="a new folder for the record and the logs, with a short path")
    parser.add_argument("--seed", type=int, default=1)
    for name, value in COMMON.items():
        parser.add_argument("--" + name.replace("_", "-"), nargs="+" if name == "down" else None,
                            type=float if name in ("rate", "interval", "down", "up", "source", "nat", "site_link") else int)
    parser.set_defaults(power_cuts=False, keep=False, height=0, **COMMON | CASES[parser.parse_args().case])
    args = parser.parse_args()
    isolate()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    net = Narrow(args)
    try:
        net.run()
    finally:
        net.close()
    return judge.main(args.dir + "/record.jsonl") | strictly(args.dir + "/record.jsonl")


if __name__ == "__main__":
    sys.exit(main())
