"""A network of every kind of node goes through faults that last longer than any of its timeouts."""
import contextlib, random, signal, time

from rig import PEER_PORT, Node, built, counts, nft, say, violations
from scenarios import expect, mixed, scenario


@contextlib.contextmanager
def dropping(*matches):
    nft("table ip weather { chain in { type filter hook input priority 0\n" + "".join(f"{match} drop\n" for match in matches) + "}\n}")
    yield
    nft("delete table ip weather")


def ips(nodes):
    return "{ " + ", ".join(n.ip for n in nodes) + " }"


def partition(some, others):
    return dropping(f"ip saddr {ips(some)} ip daddr {ips(others)}", f"ip saddr {ips(others)} ip daddr {ips(some)}")


def deafness(some, others):
    return dropping(f"ip saddr {ips(others)} ip daddr {ips(some)}")


def no_udp(some, _):
    return dropping(f"ip daddr {ips(some)} ip protocol udp", f"ip saddr {ips(some)} ip protocol udp")


def loss(some, _):
    return dropping(f"ip daddr {ips(some)} udp dport {PEER_PORT} numgen random mod 100 < 40")


@contextlib.contextmanager
def pause(some, _):
    for n in some:
        n.process.send_signal(signal.SIGSTOP)
    yield
    for n in some:
        n.process.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def outage(some, _):
    for n in some:
        n.stop()
    yield
    for n in some:
        start(n)


def start(node):
    """Only tessel-clock heeds these variables. Its clock jumps, and later jumps back."""
    soon = int(time.time()) + random.randint(0, 40)
    node.launcher = ["env", f"WRONG_FROM={soon}", f"WRONG_UNTIL={soon + 60}", f"WRONG_BY={random.choice([-1, 1]) * random.choice([90, 7200, 400 * 86400])}"]
    return node.start()


@scenario
def weather(net, args):
    """Released, TCP-only and wrongly dated nodes, among others, are paused, parted and killed for up to 70 s. All must then keep up. Needs tessel-old (P41, P45, P55, P70)."""
    kinds = [("tessel", {})] * 3 + [("tessel-clock", {})] * 2 + [("tessel", {"no_udp": True})] * 2 + [("tessel", {"no_datagrams": True}), ("tessel", {"max_peers": 8})] + [("tessel-old", {})] * 2
    nodes = [Node(net, f"n{i}", memory="128MiB", **flags) for i, (_, flags) in enumerate(kinds)]
    net.run(mixed(), 0.3, 0.05)
    for node, (program, _) in zip(nodes, kinds):
        node.program = built(net, program)
        start(node)
    deadline, what = time.time() + args.seconds, "the start"
    while not violations:
        began = time.time()
        for n in nodes:
            n.expect_tip(what, max(5, began + 90 - time.time()))
        back, lags = time.time() - began, []
        for _ in range(20):
            time.sleep(0.3)
            lags += [(net.tip.height - s["head"]["height"], n.name) for n in nodes if (s := n.status())]
        say(f"after {what}, all were at the tip in {back:.1f} s; the worst lag was then", max(lags))
        for n in nodes:
            expect("banned a peer" not in (log := n.news()), "P55 an honest peer is banned", n.name, log[-600:])
        if time.time() > deadline:
            break
        fault, seconds = random.choice([partition, deafness, no_udp, loss, pause, pause, outage]), random.choice([2, 8, 20, 35, 70])
        some = random.sample(nodes, random.choice([1, 3, 6, len(nodes)]))
        counts[fault.__name__] += 1
        what = f"{fault.__name__} of {' '.join(n.name for n in some)} for {seconds} s"
        with fault(some, [n for n in net.nodes if n not in some]):
            time.sleep(seconds)
