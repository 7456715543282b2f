#!/usr/bin/env python3
"""Each block comes just after its certificate, so nodes refuse for a moment between two statuses that are live (P23). They are probed without a pause.
The judge must allow those refusals. Whether a probe meets one is chance, so records/ keeps a run in which some did."""
import contextlib, sys, threading, time

import clients, storm
from rig import GONE, background, hexed


class Links(storm.Storm):
    def probe(self, node, done):
        caller = clients.Caller(self.record, node.name, node.ip)
        while not done.is_set():
            with contextlib.suppress(*GONE):
                caller.ready()
                caller.calls([("getState", {"keys": [hexed(b"h0")], "block": "latest"})], caller.one_by_one)

    def run(self):
        chain, done = self.chain, threading.Event()
        self.record("begin", seed=self.args.seed, limit=self.TIP_LIMIT, liars=0)
        storm.nft(storm.FIREWALL)
        self.all(lambda n: (n.start(), n.opened()))
        self.prove()
        probes = [background(self.probe, node, done) for node in self.nodes]
        for _ in range(self.args.blocks):
            chain.sign(chain.tip, writes={b"h0": chain.rand.randbytes(8)}, coded=False, meanwhile=lambda: chain.finalize(chain.signed[-1]))
            time.sleep(0.02)
        done.set()
        for thread in probes:
            thread.join()
        self.all(lambda node: node.reach(still=True))
        self.record("end", tip=hexed(chain.tip.hash), forbidden=0)


if __name__ == "__main__":
    parser = storm.common_arguments(__doc__)
    parser.add_argument("--blocks", type=int, default=250)
    parser.set_defaults(nodes=3)
    sys.exit(storm.run_and_judge(Links, parser.parse_args()))
