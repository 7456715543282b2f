#!/usr/bin/env python3
"""A node has many blocks of a branch that wins only by later ones, which nobody sends. Its refusal lapses (P25).
The judge must allow that, and must catch the same statuses from a node that has not refused, or whose saved blocks beat its head."""
import sys, time

import judge, liars, record, storm
from rig import hexed

RULE = "P25 live while far behind"


class Lapse(storm.Storm):
    def run(self):
        chain, node = self.chain, self.nodes[1]
        self.record("begin", seed=self.args.seed, limit=self.TIP_LIMIT, liars=1)
        storm.nft(storm.FIREWALL)
        self.start_clients()
        self.all(lambda n: (n.start(), n.opened()))
        self.prove()
        fork = chain.tip
        for _ in range(10):
            chain.extend()
            time.sleep(0.8)
        left = chain.tip
        node.reach(still=True)
        chain.overtake(fork, 1)
        node.reach(still=True)
        with node.firewall("both ways", [("apart", f"{node.ip} . {n.ip}") for n in self.nodes if n is not node]):
            chain.overtake(left, 5)
            chain.nodes, chain.source = self.nodes, self.source
            liars.Liar(chain, node, 0, "headers-only")
            deadline = time.time() + self.TIP_LIMIT
            while not (lapsed := is_lapsed(node.status())) and time.time() < deadline:
                time.sleep(0.1)
            node.expect(lapsed, "P25 a refusal did not lapse", node.status())
        self.finish()


def is_lapsed(status):
    return status and status["state"] == "live" and status["saved"]["diffs"] >= status["head"]["height"] + 9 and status["best"]["height"] > status["saved"]["diffs"]


def never_refused(events, shown):
    """The node starts again, and shows that status for 15 s on end. The call may have begun during the refusal."""
    shown = shown | {"before": shown["after"]}
    start = next(e for e in events if e["e"] == "start" and e["node"] == shown["node"])
    return [start | {"t": shown["t"]}] + [shown | {"t0": shown["t"] + i / 20, "t": shown["t"] + i / 20} for i in range(1, 300)]


def beaten_head(events, shown):
    """The head is the fork, which the saved blocks beat."""
    fork = judge.Judge(events).run().block(shown["after"]["head"]).parent
    return [shown | {"after": shown["after"] | {"head": {"height": fork.height, "hash": hexed(fork.hash)}}}]


def is_caught(events, doctor):
    """Whether the last of the events that the doctor adds to the first lapse breaks the rule."""
    place = next(i for i, e in enumerate(events) if e["e"] == "call" and e["node"] == "n1" and is_lapsed(e["after"]))
    *first, last = doctor(events, events[place])
    (so_far := judge.Judge(events)).hear(events[:place] + first)
    so_far.broken.clear()
    so_far.hear([last])
    return RULE in so_far.broken


def main():
    parser = storm.common_arguments(__doc__)
    parser.set_defaults(nodes=3)
    if storm.run_and_judge(Lapse, args := parser.parse_args()):
        return 1
    events = record.read(args.dir + "/record.jsonl")
    missed = [doctor.__name__ for doctor in (never_refused, beaten_head) if not is_caught(events, doctor)]
    print("doctored in 2 ways", *["MISSED " + name for name in missed], sep="\n")
    return bool(missed)


if __name__ == "__main__":
    sys.exit(main())
