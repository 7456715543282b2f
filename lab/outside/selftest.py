#!/usr/bin/env python3
"""Shows that the judge can fail: python3 selftest.py RECORD doctors a storm's record in one way at a time, and each rule must catch its own."""
import copy, multiprocessing, re, sys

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


def before(e, kind, **fields):
    """Another event to put before one."""
    return {"e": kind, "t": e["t"], "node": e["node"], **fields}


def instead(kind, **fields):
    """Any event of a sound node can be replaced by one that its record should not have."""
    return lambda e: e["e"] == "memory" and e["node"] == "n1", lambda e: e.update(e=kind, t0=e["t"], **fields)


def last(e):
    return e["t"] > end["t"] - 5 and e["t"] < end["t"]


def restarted(e, **flags):
    return before(e, "start", flags=sound.lives[e["node"]][-1].flags | flags) | {"t": e["t0"]}


def refused(e, code):
    e.pop("result", None)
    e["error"] = {"code": code}


def first_after_resuming(e):
    return id(e) in resumed and e.get("result", {}).get("type") == "apply" and e["result"]["hash"] not in resumed[id(e)]


def await_a_block(e):
    """The node is damaged, and at a tip that was signed since its start."""
    e["status"].update(state="syncing", reason="it has lost data and the record of its former head; if the chain has stopped, see `tessel db unwind`")
    return [before(e, "calm"), before(e, "disk", how="damage", way="flip", file="blocks.stamp0")]


end, resumed, resuming = next(e for e in events if e["e"] == "end"), {}, {}
for e in events:
    if e["e"] == "change" and e["follower"] in resuming:
        resumed[id(e)] = resuming.pop(e["follower"])
    elif e["e"] == "resume":
        resuming[e["follower"]] = e["after"]
tip, low = sound.block(end["tip"]), lambda: ref(lambda b: b.height == 1)
last_head = [e for e in events if e["e"] == "heads" and e["node"] == "source" and e["t"] < end["t"]][-1]
last_change = [e for e in events if e["e"] == "change" and "result" in e and e["t"] < end["t"] and e["result"]["hash"] == end["tip"]][-1]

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
    ("P1 invalid block served", lambda e: answer(e) and last(e), lambda e: e["result"].update(ref(lambda b: not b.valid))),
    ("P2 live below the checkpoint", lambda e: steady(e) and last(e), lambda e: both(e, head=low()) or restarted(e, checkpoint=repr(tip.ancestor(9)))),
    ("P7 base is final", lambda e: steady(e) and last(e), lambda e: both(e, base=e["after"]["head"])),
    ("P7 base below the checkpoint", lambda e: steady(e) and last(e), lambda e: [before(e, "disk", how="empty"), restarted(e, checkpoint=repr(tip.ancestor(9)))]),
    ("P8 head fell at a restart", lambda e: steady(e) and last(e), lambda e: both(e, head=low()) or restarted(e)),
    ("P8 finalized fell at a restart", lambda e: steady(e) and last(e), lambda e: both(e, finalized=low()) or restarted(e)),
    ("P16 db check", lambda e: e["e"] == "db" and e["node"] == "n1" and e["words"][0] == "check", lambda e: e.update(code=1)),
    ("P17 P29 retained block refused", lambda e: steady(e) and e["node"] == "n1" and e["method"] != "getState", lambda e: e.update(method="getBlock", params={"block": "latest"}) or refused(e, -32004)),
    ("P19 db tool crashed", *instead("db", words=["import"], code=2, output="")),
    ("P21 root", answer, lambda e: e["result"].update(stateRoot=flipped(e["result"]["stateRoot"]))),
    ("P24 live without a fresh head", lambda e: steady(e) and last(e), lambda e: restarted(e, allow_stale_start=False)),
    ("P25 live while far behind", lambda e: steady(e) and last(e), lambda e: both(e, head=low())),
    ("P27 livez", lambda e: e["e"] == "ready", lambda e: e.update(live=503)),
    ("P27 maxAgeMs", lambda e: answer(e) and last(e), lambda e: e["params"].update(maxAgeMs=1)),
    ("P29 block asked for", lambda e: steady(e) and e["method"] == "getHeader" and "result" in e, lambda e: e["params"].update(block=e["result"]["height"] + 1)),
    ("P29 header", lambda e: e.get("method") == "getHeader" and "result" in e, lambda e: e["result"].update(raw=flipped(e["result"]["raw"]))),
    ("P29 removed block refused", lambda e: steady(e) and e["node"] == "n1" and last(e),  # it has shown a head, and is now below that
     lambda e: e.update(method="getHeader", params={"block": e["after"]["head"]["hash"]}) or both(e, head=parent_of(e["after"]["head"])) or refused(e, -32002)),
    ("P30 code while not live", answer, lambda e: both(e, state="syncing") or refused(e, -32002)),
    ("P30 error code", answer, lambda e: refused(e, -32603)),
    ("P30 garbled reply", *instead("garbled", code=200, body="")),
    ("P31 P40 subscriber went backwards", lambda e: e is last_head, lambda e: e["result"].update(low())),
    ("P31 subscriber at the tip in the end", lambda e: e is last_head, drop),
    ("P32 finalized", lambda e: e is last_change, lambda e: e["result"].update(finalized=ref(lambda b: b is tip))),
    ("P32 final block undone", lambda e: notice(e, "apply") and e["result"]["finalized"]["height"] > 200 and e["follower"] < 6, lambda e: e["result"].update(low(), type="undo")),
    ("P33 resumed with nothing missed", first_after_resuming, lambda e: e["result"].update(type="undo")),
    ("P33 resumption refused", lambda e: e["e"] == "resume" and e["node"] == "source" and e["before"] and last(e), lambda e: e.update(error={"code": -32004}, status=e["before"])),
    ("P33 follower at the tip in the end", lambda e: e is last_change, drop),
    ("P35 head contains finalized", lambda e: steady(e) and last(e), lambda e: both(e, head=low())),
    ("P36 finalized is final", lambda e: steady(e) and last(e), lambda e: both(e, finalized=e["after"]["head"])),
    ("P36 finality reaches every node", lambda e: e["e"] == "reach" and e["still"], lambda e: e["status"].update(finalized=parent_of(e["status"]["finalized"]))),
    ("P38 halted without cause", lambda e: steady(e) and last(e), lambda e: both(e, state="halted")),
    ("P41 live at the tip after a fault", lambda e: e["e"] == "reach" and e["node"] == "source", lambda e: e.update(still=False) or e["status"].update(head=low())),
    ("P48 crash", *instead("log", line="panic: x")),
    ("P48 hang", *instead("hang", doing="stopping")),
    ("P48 no reply", lambda e: steady(e) and last(e), lambda e: e.update(e="timeout", sent="")),
    ("P55 honest ban", *instead("log", line="banned a peer address=127.101.0.1")),
    ("P56 submission on the public port", answer, lambda e: e.update(method="submitBlock")),
    ("P57 certificate refused", lambda e: e["e"] == "certified", lambda e: e.update(reply="rejected")),
    ("P57 P74 submission put off by a running node", lambda e: e["e"] == "call" and e["node"] == "source" and last(e), lambda e: e.update(e="unready", reply="")),
    ("P80 a block signed since the start did not end the wait", lambda e: e["e"] == "reach" and e["node"] == "source" and e["goal"] == end["tip"], await_a_block),
]


def caught(index):
    rule, fits, doctor = DOCTORINGS[index]
    places, doctored = [i for i, e in enumerate(events) if fits(e)], list(events)
    if not places:
        print("no place for", rule, flush=True)
        return False
    i = places[len(places) // 2]
    extra = doctor(event := copy.deepcopy(events[i]))
    doctored[i:i + 1] = (extra if isinstance(extra, list) else [extra] * (isinstance(extra, dict) and "e" in extra)) + [event]
    return len(judge.Judge(doctored).run().broken.get(rule, [])) > len(sound.broken.get(rule, []))


with multiprocessing.get_context("fork").Pool(3) as pool:
    results = pool.map(caught, range(len(DOCTORINGS)))
for (rule, *_), ok in zip(DOCTORINGS, results):
    print("caught" if ok else "MISSED", rule)
with open(judge.__file__) as f:
    untried = set(re.findall(r'"(P\d+ [^"]+)"', f.read())) - {rule for rule, *_ in DOCTORINGS}
for rule in sorted(untried):
    print("MISSED", rule, "as nothing doctors it")
sys.exit(bool(untried) or not all(results))
