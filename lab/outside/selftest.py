#!/usr/bin/env python3
"""Shows that the judge can fail: python3 selftest.py RECORD doctors a storm's record in one way at a time, and each rule must catch its own."""
import copy, multiprocessing, sys

import judge, record

events = record.read(sys.argv[1])
sound = judge.Judge(events).run()
blocks = list(sound.blocks.items())


def ref(wanted):
    return next({"height": b.height, "hash": h} for h, b in blocks if wanted(b))


def flipped(text):
    return text[:-1] + "01"[text[-1] == "0"]


def steady(e, state="live"):
    return e["e"] == "call" and e["node"] in ("n1", "n2") and e["before"] and e["before"] == e["after"] and e["after"]["state"] == state and e["after"]["head"]["height"]


def answer(e):
    return steady(e) and e["method"] == "getState" and "result" in e and "minHeight" not in e["params"]


def both(e, **fields):
    e["before"] |= fields
    e["after"] |= fields


def refuse(e):
    del e["result"]
    e["error"] = {"code": -32002}


def notice(e, kind, topic="change"):
    return e["e"] == topic and e.get("result", {}).get("type") == kind and e["node"] in ("source", "n1", "n2")


def drop(e):
    e["e"] = "dropped"


def damaged(e, _):
    """An event to put before a doctored one."""
    return {"e": "disk", "t": e["t"], "node": e["node"], "how": "damage", "way": "flip", "file": "blocks"}


def parent_of(r):
    return ref(lambda b: b is sound.block(r).parent)


# The rule, which events may be doctored, and how.
DOCTORINGS = [
    ("P1 unsigned", steady, lambda e: e["after"]["head"].update(hash=flipped(e["after"]["head"]["hash"]))),
    ("P1 invalid head", lambda e: steady(e) and e["t"] > events[-1]["t"] - 20, lambda e: both(e, head=ref(lambda b: not b.valid))),
    ("P7 base without a checkpoint", lambda e: steady(e) and e["node"] == "n1", lambda e: both(e, base=e["after"]["finalized"])),
    ("P9 saved below head", steady, lambda e: e["after"]["saved"].update(diffs=e["after"]["head"]["height"] - 1)),
    ("P9 saved fell", lambda e: steady(e) and e["after"]["finalized"]["height"] > 9, lambda e: e["after"]["saved"].update(headers=1)),
    ("P14 gaps are filled", lambda e: e["e"] == "reach" and e["still"], lambda e: e["status"].update(gaps=[{"first": 1, "last": 1}])),
    ("P16 sound disk called damaged", lambda e: e["e"] == "memory" and e["node"] == "n1", lambda e: e.update(e="log", line="data on disk is damaged")),
    ("P21 P34 value", lambda e: answer(e) and e["result"]["values"][0], lambda e: e["result"]["values"].__setitem__(0, None)),
    ("P21 block asked for", answer, lambda e: e["result"].update(parent_of(e["result"]))),
    ("P22 proof", lambda e: answer(e) and e["params"].get("proof") and e["result"]["values"][0], lambda e: e["result"]["proofs"].__setitem__(0, flipped(e["result"]["proofs"][0]))),
    ("P23 answer while not live", answer, lambda e: both(e, state="syncing")),
    ("P26 live node refused", answer, refuse),
    ("P27 stale", lambda e: steady(e) and not e["after"]["stale"], lambda e: both(e, stale=True)),
    ("P27 readyz", lambda e: e["e"] == "ready" and e["before"] == e["after"] and e["ready"] == 503, lambda e: e.update(ready=200)),
    ("P28 minHeight", lambda e: "minHeight" in e.get("params", {}) and "result" in e, lambda e: e["params"].update(minHeight=e["result"]["height"] + 1)),
    ("P29 diff", lambda e: e.get("method") == "getBlock" and e.get("result", {}).get("diff"), lambda e: e["result"]["diff"].pop()),
    ("P31 head", lambda e: notice(e, "head", "heads") and e["node"] == "source" and e["t"] > e["t0"] + 1, drop),
    ("P31 reorg", lambda e: notice(e, "reorg", "heads") and e["t"] > e["t0"] + 2, lambda e: e["result"]["removed"].pop()),
    ("P32 in order", lambda e: notice(e, "apply") and e["t"] > e["t0"] + 0.5, drop),
    ("P32 changes", lambda e: notice(e, "undo") and e["result"]["changes"], lambda e: e["result"]["changes"][0].update(value="0x00ff00")),
    ("P36 finalized fell", lambda e: steady(e) and e["after"]["finalized"]["height"] > 200, lambda e: both(e, finalized=ref(lambda b: b.height == 1))),
    ("P39 P41 at the best tip of a still chain", lambda e: e["e"] == "reach" and e["still"], lambda e: e["status"].update(head=parent_of(e["status"]["head"]))),
    ("P40 head fell", lambda e: steady(e) and e["after"]["finalized"]["height"] > 200, lambda e: both(e, head=ref(lambda b: b.height == 100))),
    ("P48 exit code after SIGTERM", lambda e: e["e"] == "exit" and e["code"] == 0, lambda e: e.update(code=1)),
    ("P48 stopped by itself", lambda e: e["e"] == "signal" and e["signal"] == "TERM", drop),
    ("P50 memory", lambda e: e["e"] == "memory", lambda e: e.update(peak=2 << 30)),
    ("P58 dial outside --allow-net", lambda e: e["e"] == "end", lambda e: e.update(forbidden=1)),
    ("P12 valid block called invalid", lambda e: e["e"] == "memory" and e["node"] == "n1",
     lambda e: e.update(e="log", line=f'msg="the sequencer signed an invalid block" block=1:{ref(lambda b: b.height == 1)["hash"][2:10]} reason=x')),
    ("P25 P26 refuses at the tip for a header that nobody supplies", lambda e: e["e"] == "reach" and e["still"] and e["node"] == "source",
     lambda e: damaged(e, e["status"].update(state="syncing", stale=False, reason="fetching block 9, which it may have reached before it lost data"))),
    ("P39 P41 at the best tip of a still chain", lambda e: e["e"] == "reach" and e["still"] and e["node"] == "source",  # its disk is sound
     lambda e: e["status"].update(state="syncing", reason="it has lost data and the record of its former head; if the chain has stopped, see `tessel db unwind`")),
    ("P40 P72 live below its former head after damage", lambda e: steady(e) and e["after"]["finalized"]["height"] > 200, lambda e: damaged(e, both(e, head=ref(lambda b: b.height == 100)))),
    ("P57 submission refused", lambda e: e["e"] == "submitted" and not e["reply"] and sound.block(e["hash"]).height < 100, lambda e: e.update(reply="rejected")),
    ("P57 ruled-out block accepted", lambda e: e["e"] == "submitted" and "ruled out" in e["reply"], lambda e: e.update(reply="")),
    ("P67 confirmed block lost", lambda e: e["e"] == "call" and e["node"] == "source" and e["after"] and e["t"] > events[-1]["t"] - 5, lambda e: e["after"]["best"].update(weight=1)),
    ("P67 confirmed certificate lost", lambda e: e["e"] == "call" and e["node"] == "source" and e["after"] and e["t"] > events[-1]["t"] - 5, lambda e: e["after"]["certified"].update(height=1)),
    ("P73 a lower block named as final", lambda e: notice(e, "apply") and e["result"]["finalized"]["height"] > 200, lambda e: e["result"].update(finalized=ref(lambda b: b.height == 1))),
    ("P74 status refused", lambda e: steady(e) and e["t"] > events[-1]["t"] - 5, lambda e: e.update(before=None)),
]


def caught(index):
    rule, fits, doctor = DOCTORINGS[index]
    places, doctored = [i for i, e in enumerate(events) if fits(e)], list(events)
    if not places:
        return False
    i = places[len(places) // 2]
    extra = doctor(event := copy.deepcopy(events[i]))
    doctored[i:i + 1] = [extra, event] if isinstance(extra, dict) and "how" in extra else [event]
    return len(judge.Judge(doctored).run().broken.get(rule, [])) > len(sound.broken.get(rule, []))


with multiprocessing.get_context("fork").Pool(3) as pool:
    results = pool.map(caught, range(len(DOCTORINGS)))
for (rule, *_), ok in zip(DOCTORINGS, results):
    print("caught" if ok else "MISSED", rule)
sys.exit(not all(results))
