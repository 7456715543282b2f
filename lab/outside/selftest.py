#!/usr/bin/env python3
"""Shows that the judge can fail: python3 selftest.py RECORD doctors a storm's record in one way at a time, and each rule must catch its own."""
import collections, copy, json, multiprocessing, os, re, sys

import judge, model, record, shapes, timely
from rig import RECORDS, hexed, unhex

events = record.read(sys.argv[1])
sound = judge.Judge(events).run()
blocks = list(sound.blocks.items())


def ref(wanted):
    return next({"height": b.height, "hash": h} for h, b in blocks if wanted(b))


def flipped(text):
    return text[:-1] + "01"[text[-1] == "0"]


def life_of(e):
    """The process that replied, unless the node was started again meanwhile."""
    life = [life for life in sound.lives[e["node"]] if life.began <= e["t"]][-1]
    return life.began <= e["t0"] and life


def repeats(e):
    """Before the call, the same process has been live at the same head, which finality never rules out. So no rule has an excuse."""
    head, floor = sound.block(e["after"]["head"]), (life := life_of(e)) and life.disk.floor(e["t0"])
    return floor and floor.t > life.began and floor.live is head and floor.final.height and model.compatible(head, sound.final)


def steady(e):
    return (e["e"] == "call" and "due" not in e and not e["method"].startswith("submit") and e["node"] in ("n1", "n2")
            and e["before"] and e["before"] == e["after"] and e["after"]["state"] == "live" and id(e) in repeated)


def surely_fresh(e):
    life = life_of(e)
    return life.proved and life.proved < e["t0"] and e["t"] - sound.block(e["after"]["head"]).time / 1000 < life.max_age - 0.01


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


def knows_finality(e):
    return e["t"] > told_final.get(e["follower"], e["t"])


def refused_resumption(e, code):
    """A call becomes a follower's attempt to resume at the node's head. Whether a true one falls there is chance."""
    e.update(e="resume", follower=0, filter={}, named=True, after=[e["before"]["head"]["hash"]], error={"code": code}, status=e["before"])


def refused_at_block_0(e):
    """Only a node with a checkpoint may do that."""
    e["before"].update(state="syncing", head=(first := ref(lambda b: b.height == 0)), finalized=first)
    refused_resumption(e, -32001)


def waiting(e, *harmed, **flags):
    """The node has just started on a still chain, and says that it waits for a proof."""
    e["status"].update(state="syncing", reason="waiting for a block signed since this node started")
    return [before(e, "calm"), *[before(e, "disk", how="damage", way="flip", file=file) for file in harmed], restarted(e, **flags)]


def long_after(e, seconds):
    """The event comes that much later than the blocks around it."""
    e.update(t=e["t"] + seconds, t0=e["t0"] + seconds)


TOO_LARGE, TOO_LONG = "over a limit: the batch's reply is too large", "over a limit: the node is busy, and the request has waited too long for its turn"


def closed_by(e, code, message, after_bytes, seconds=0):
    """The status that ends a batch is refused."""
    e.update(after=None, t=e["t0"] + seconds, status_errors=[None, {"code": code, "message": message}], batch_bytes=after_bytes)


def out_of_time(e, seconds, **fields):
    e.pop("result")
    e.update(t=e["t0"] + seconds, error={"code": -32005, "message": TOO_LONG}, **fields)


def at_source_in_the_end(e):
    return e["e"] == "call" and e["node"] == "source" and last(e) and e["before"] and e["before"]["head"]["hash"] == end["tip"]


def undoing(e, seconds, reached):
    """Long after the last block, a subscriber that had reached a block has been back at block 1 for some seconds."""
    steps = [(0, False), (e["t"], reached["hash"]), (e["t0"] + 30 - seconds, low()["hash"])]
    long_after(e, 30)
    return [before(e, "brought", t0=e["t"], to=to) | {"t": t} for t, to in steps]


def imported(e, *seen):
    """On an empty disk the node starts with a checkpoint, may be seen, is stopped for an import, and starts again."""
    start = restarted(e, checkpoint=repr(tip.ancestor(9)))
    return [before(e, "disk", how="empty"), start, *seen, before(e, "db", words=["import"], code=0, output=""), start]


def on_fetched_state(e):
    return e | {side: e[side] | {"base": ref(lambda b: b is tip.ancestor(9))} for side in ("before", "after")}


def linking(e, code, certificate=True, first=None, second=None):
    """The call, or with 503 a probe, is refused at the tip's parent. The tip is final by then, and its header comes meanwhile.
    first and second make the two statuses show something else, as functions of the head and the tip."""
    head, top = parent_of(e["after"]["head"]), e["after"]["head"]
    both(e, head=head, best=top, stale=False, saved=dict.fromkeys(e["after"]["saved"], head["height"]))
    e["before"] |= {"best": head}
    e["after"] |= {"certified": top} if certificate else {}
    for status, shows in (e["before"], first), (e["after"], second):
        status |= shows(head, top) if shows else {}
    e.update(e="ready", live=200, ready=code) if code == 503 else e["params"].update(block="latest") or refused(e, code)
    return [before(e, "certificate", hash=end["tip"])] * certificate


def with_header(head, top):
    return {"best": top, "saved": {"headers": top["height"], "bodies": head["height"], "diffs": head["height"]}}


NOT_LINKING = [
    {"certificate": False},
    {"second": lambda head, top: {"certified": low()}},  # only the header has come
    {"first": lambda head, top: {"certified": top}},  # it had the certificate, and was live
    {"first": with_header, "second": with_header},  # it had the header
    {"second": lambda head, top: {"best": head, "certified": head}},  # only a certificate for the head has come
]


def unreadable(e, cut, message="not live: the disk has stopped answering reads"):
    """After a cut, a call is refused as by a node whose disk fails."""
    e.pop("result", None)
    e["error"] = {"code": -32001, "message": message}
    return before(e, "cut", how=cut)


def model_is_as_published():
    with open(os.path.dirname(os.path.abspath(__file__)) + "/../../docs/protocol/vectors.json") as f:
        segments, signer = json.load(f)["segments"], model.Signer()
    for v in segments:
        chunks = model.chunks_of(signer.segment(signer.genesis, v["attempt"], v["index"], v["time"], unhex(v["writes"]), unhex(v["transactions"])))
        yield all(hexed(chunks[int(stripe)]) == chunk for stripe, chunk in v["chunks"].items())
    for count, root in (2, "9f784e75a33c5312"), (1000, "7977fcfa44d7891d"):
        yield model.root_of(model.updated(None, {b"key%d" % i: b"value%d" % i for i in range(count)})).hex().startswith(root)


assert all(model_is_as_published()), "the model's chunks or roots are not the published ones"
end, resumed, resuming = next(e for e in events if e["e"] == "end"), {}, {}
for e in events:
    if e["e"] == "change" and e["follower"] in resuming:
        resumed[id(e)] = resuming.pop(e["follower"])
    elif e["e"] == "resume":
        resuming[e["follower"]] = e["after"]
told_final = {e["follower"]: e["t"] for e in reversed(events) if e["e"] == "change" and "result" in e and e["result"]["finalized"]["height"] > 1}  # when first
subscriptions = collections.defaultdict(list)
for e in events:
    if e["e"] in ("change", "heads") and "result" in e:
        subscriptions[e["t0"]].append(id(e))
inner = {event for ids in subscriptions.values() for event in ids[1:-1]}  # neither the first of its subscription nor the last
repeated = {id(e) for e in events if e["e"] == "call" and e["after"] and repeats(e)}
tip, low = sound.block(end["tip"]), lambda: ref(lambda b: b.height == 1)
last_head = [e for e in events if e["e"] == "heads" and e["node"] == "source" and e["t"] < end["t"]][-1]
arrivals = [e for e in events if e["e"] == "change" and "result" in e and e["t"] < end["t"] and e["result"]["hash"] == end["tip"]]
last_change = [e for e in arrivals if sum(other["follower"] == e["follower"] for other in arrivals) == 1][-1]  # one that resumes on a node that lags gets the tip twice

# The rule, which events may be doctored, and how.
DOCTORINGS = [
    ("P1 unsigned", steady, lambda e: e["after"]["head"].update(hash=flipped(e["after"]["head"]["hash"]))),
    ("P1 invalid head", lambda e: steady(e) and last(e), lambda e: both(e, head=ref(lambda b: not b.valid))),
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
    ("P27 stale", lambda e: steady(e) and surely_fresh(e), lambda e: both(e, stale=True)),
    ("P27 readyz", lambda e: e["e"] == "ready" and e["before"] and e["before"] == e["after"] and e["ready"] == 503 and life_of(e), lambda e: e.update(ready=200)),
    ("P28 minHeight", lambda e: "minHeight" in e.get("params", {}) and "result" in e, lambda e: e["params"].update(minHeight=e["result"]["height"] + 1)),
    ("P29 diff", lambda e: e.get("method") == "getBlock" and e.get("result", {}).get("diff"), lambda e: e["result"]["diff"].pop()),
    ("P31 head", lambda e: notice(e, "head", "heads") and e["node"] == "source" and id(e) in inner, drop),
    ("P31 reorg", lambda e: notice(e, "reorg", "heads") and id(e) in inner, lambda e: e["result"]["removed"].pop()),
    ("P32 in order", lambda e: notice(e, "apply") and id(e) in inner, drop),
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
    ("P39 P41 at the best tip of a still chain", lambda e: e["e"] == "reach" and e["still"] and e["node"] == "source", lambda e: waiting(e, RECORDS[0], "state/manifest")),
    ("P40 P72 live below its former head after damage", lambda e: steady(e) and e["after"]["finalized"]["height"] > 200, lambda e: damaged(e, both(e, head=ref(lambda b: b.height == 100)))),
    ("P57 submission refused", lambda e: e["e"] == "submitted" and not e["reply"] and sound.block(e["hash"]).height < 100, lambda e: e.update(reply="rejected")),
    ("P57 ruled-out block accepted", lambda e: e["e"] == "submitted" and "ruled out" in e["reply"], lambda e: e.update(reply="")),
    ("P67 confirmed block lost", lambda e: e["e"] == "call" and e["node"] == "source" and e["after"] and last(e), lambda e: e["after"]["best"].update(weight=1)),
    ("P67 confirmed certificate lost", lambda e: e["e"] == "call" and e["node"] == "source" and e["after"] and last(e), lambda e: e["after"]["certified"].update(height=1)),
    ("P73 a lower block named as final", lambda e: notice(e, "apply") and e["follower"] < 6 and knows_finality(e), lambda e: e["result"].update(finalized=ref(lambda b: b.height == 1))),
    ("P74 status refused", lambda e: steady(e) and last(e), lambda e: e.update(before=None)),
    ("P74 status refused", lambda e: steady(e) and last(e), lambda e: closed_by(e, -32001, TOO_LARGE, 17 << 20, 3)),
    ("P74 status refused", lambda e: steady(e) and last(e), lambda e: closed_by(e, -32005, TOO_LARGE, (16 << 20) - 1, 3)),
    ("P74 status refused", lambda e: steady(e) and last(e), lambda e: closed_by(e, -32005, TOO_LONG, 17 << 20, 1.9)),
    ("P74 status refused", lambda e: steady(e) and last(e), lambda e: closed_by(e, -32005, "over a limit", 17 << 20, 3)),
    ("P74 status refused", lambda e: steady(e) and last(e), lambda e: closed_by(e, -32005, TOO_LARGE, 17 << 20) or e.update(before=None)),
    ("P56 submission on the public port", answer, lambda e: out_of_time(e, 2.1, method="submitBlock")),
    ("P30 code of a wrong call", answer, lambda e: out_of_time(e, 2.1, due=-32601)),
    ("P74 status refused", lambda e: steady(e) and last(e), lambda e: closed_by(e, -32005, TOO_LONG, False, 3)),  # a burst of single calls
    ("P30 code of a wrong call", answer, lambda e: out_of_time(e, 1.9, due=-32602)),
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
    ("P24 live without a proof", lambda e: steady(e) and last(e), lambda e: restarted(e, allow_stale_start=False)),
    ("P25 live while far behind", lambda e: steady(e) and last(e), lambda e: both(e, head=low())),
    ("P27 livez", lambda e: e["e"] == "ready", lambda e: e.update(live=503)),
    ("P27 maxAgeMs", lambda e: answer(e) and last(e), lambda e: e["params"].update(maxAgeMs=1)),
    ("P29 block asked for", lambda e: steady(e) and e["method"] == "getHeader" and "result" in e, lambda e: e["params"].update(block=e["result"]["height"] + 1)),
    ("P29 header", lambda e: e.get("method") == "getHeader" and "result" in e, lambda e: e["result"].update(raw=flipped(e["result"]["raw"]))),
    ("P29 removed block refused", lambda e: steady(e) and e["node"] == "n1" and last(e),  # it has shown a head, and is now below that
     lambda e: e.update(method="getHeader", params={"block": e["after"]["head"]["hash"]}) or both(e, head=parent_of(e["after"]["head"])) or refused(e, -32002)),
    ("P30 code while not live", answer, lambda e: both(e, state="syncing") or refused(e, -32002)),
    ("P30 error code", answer, lambda e: refused(e, -32603)),
    ("P30 garbled reply", *instead("garbled", body="")),
    ("P31 P40 subscriber went backwards", lambda e: e is last_head, lambda e: e["result"].update(low())),
    ("P31 subscriber at the tip in the end", lambda e: e is last_head, drop),
    ("P32 finalized", lambda e: e is last_change, lambda e: e["result"].update(finalized=ref(lambda b: b is tip))),
    ("P32 final block undone", lambda e: notice(e, "apply") and knows_finality(e) and e["follower"] < 6, lambda e: e["result"].update(low(), type="undo")),
    ("P33 resumed with nothing missed", first_after_resuming, lambda e: e["result"].update(type="undo")),
    ("P33 resumption refused", at_source_in_the_end, lambda e: refused_resumption(e, -32004)),
    ("P33 resumption refused", at_source_in_the_end, refused_at_block_0),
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
    ("P80 P88 new blocks did not end the wait for a proof", lambda e: e["e"] == "proof-due", lambda e: before(e, "start", flags=sound.lives[e["node"]][-1].flags)),
    ("P24 live without a proof", lambda e: steady(e) and last(e), lambda e: both(e, stale=False) or restarted(e, allow_stale_start=True)),
    ("P24 live without a proof", lambda e: steady(e) and last(e), lambda e: both(e, stale=False, head=low())),
    ("P24 live without a proof", lambda e: steady(e) and last(e), lambda e: both(e, stale=False, finalized=low())),
    ("P24 answer without a proof", lambda e: answer(e) and last(e), lambda e: e["result"].update(stale=False) or restarted(e, allow_stale_start=True)),
    ("P72 a certificate was taken back", lambda e: steady(e) and last(e), lambda e: both(e, certified=low()) or [damaged(e, None), restarted(e)]),
    ("P8 an announced head was lost at a restart", lambda e: steady(e) and last(e), lambda e: both(e, head=low()) or restarted(e)),
    ("P32 final block undone", lambda e: id(e) in resumed and "result" in e and knows_finality(e) and e["follower"] == 6, lambda e: e["result"].update(low(), type="undo")),
    ("P30 shape", steady, lambda e: e["after"].update(misfit=shapes.misfit(e["after"] | {"addresses": ["a"], "peers": {"inbound": 0, "outbound": "0"}}, "status"))),
    ("P30 code of a wrong call", answer, lambda e: e.update(due=-32602)),
    ("P30 not yet, or no longer", lambda e: answer(e) and last(e), lambda e: e["params"].update(block="latest") or refused(e, -32004)),
    ("P28 did not wait for minHeight", answer, lambda e: e["params"].update(block="latest", minHeight=1 << 40, waitMs=60000) or refused(e, -32002)),
    ("P29 transactions", lambda e: e.get("method") == "getBlock" and "result" in e, lambda e: e["result"]["transactions"].append("0x01")),
    ("P7 base below the checkpoint", lambda e: steady(e) and last(e), lambda e: imported(e, on_fetched_state(e))),
    ("P7 base below the checkpoint", lambda e: steady(e) and last(e), lambda e: both(e, base=low()) or imported(e)),
    ("P26 live node refused", lambda e: answer(e) and last(e), lambda e: linking(e, -32002)),
    *[(rule, lambda e: answer(e) and last(e), lambda e, code=code, how=how: linking(e, code, **how))
      for rule, code in [("P26 live node refused", -32001), ("P27 readyz", 503)] for how in NOT_LINKING],
    ("P26 live node refused", lambda e: answer(e) and last(e), lambda e: unreadable(e, "inbound")),
    ("P26 live node refused", lambda e: answer(e) and last(e), lambda e: unreadable(e, "power", "not live")),
    ("P33 resumption refused", at_source_in_the_end, lambda e: refused_resumption(e, -32001) or unreadable(e, "inbound")),
    ("P16 sound disk called damaged", lambda e: steady(e) and last(e), lambda e: e.update(e="log", line="damaged") or before(e, "cut", how="inbound")),
    ("P29 header", lambda e: e is last_head, lambda e: e["result"].update(signature=flipped(e["result"]["signature"]))),
]

# The same for the rules of timely.py.
TIMELY_DOCTORINGS = [
    ("P26 P31 a running node hung up", lambda e: steady(e) and last(e), lambda e: e.update(e="hung-up", why="")),
    ("P48 P59 slow reply", lambda e: steady(e) and last(e), lambda e: e.update(t=e["t"] + 11)),
    ("P26 refuses without need", lambda e: steady(e) and last(e), lambda e: long_after(e, 1) or both(e, state="syncing")),
    ("P25 a refusal did not lapse", lambda e: steady(e) and last(e), lambda e: [before(e, "cut", how="inbound"), long_after(e, 14), both(e, state="syncing", reason="")][:1]),
    ("P41 not live long after its last fault", lambda e: steady(e) and last(e),  # whose last fault came before every block
     lambda e: long_after(e, 30) or both(e, state="syncing") or before(e, "mend", t0=e["t"]) | {"t": 0}),
    ("P42 behind the tip", lambda e: steady(e) and last(e), lambda e: long_after(e, 30) or both(e, head=parent_of(e["after"]["head"]))),
    ("P36 finality is stuck", lambda e: steady(e) and last(e), lambda e: long_after(e, 30) or both(e, finalized=low())),
    ("P31 a subscriber has not heard of a head", lambda e: e["e"] == "call" and e["node"] == "source" and last(e),
     lambda e: long_after(e, 30) or last_head | {"result": last_head["result"] | low()}),
    ("P32 a subscriber has not got a block", lambda e: e["e"] == "call" and e["node"] == "source" and last(e),
     lambda e: long_after(e, 30) or before(e, "brought", t0=e["t"], to=False) | {"t": 0}),
    ("P32 a subscriber has not got a block", at_source_in_the_end, lambda e: undoing(e, 10.1, e["before"]["head"])),
    ("P32 a subscriber has not got a block", at_source_in_the_end, lambda e: undoing(e, 0.1, parent_of(e["before"]["head"]))),
]

# What looks like a breach of a rule and is none. These must not be caught.
LAWFUL = [
    ("P74 status refused", lambda e: steady(e) and last(e), lambda e: closed_by(e, -32005, TOO_LARGE, 16 << 20)),
    ("P74 status refused", lambda e: steady(e) and last(e), lambda e: closed_by(e, -32005, TOO_LONG, 1000, 2.1)),
    ("P30 code of a wrong call", answer, lambda e: out_of_time(e, 2.1, due=-32602)),
    ("P32 a subscriber has not got a block", at_source_in_the_end, lambda e: undoing(e, 0.1, e["before"]["head"])),
    ("P7 base below the checkpoint", lambda e: steady(e) and last(e), imported),
    ("P26 live node refused", lambda e: answer(e) and last(e), lambda e: linking(e, -32001)),
    ("P27 readyz", lambda e: answer(e) and last(e), lambda e: linking(e, 503)),
    ("P27 readyz", lambda e: answer(e) and last(e), lambda e: linking(e, 503, second=lambda head, top: {"best": head})),
    ("P26 live node refused", lambda e: answer(e) and last(e), lambda e: unreadable(e, "power")),
    ("P33 resumption refused", at_source_in_the_end, lambda e: refused_resumption(e, -32001) or unreadable(e, "power")),
    ("P16 sound disk called damaged", lambda e: steady(e) and last(e), lambda e: e.update(e="log", line="damaged") or before(e, "cut", how="power")),
]


CAUGHT, PASSED = 0, 2  # exit codes; an exception gives 1


def catches(so_far, rule, event, doctor):
    """Whether a judge that has come as far as an event breaks the rule anew, once that is doctored. Runs in a process of its own."""
    extra = doctor(doctored := copy.deepcopy(events[event]))
    inserted = (extra if isinstance(extra, list) else [extra] * (isinstance(extra, dict) and "e" in extra)) + [doctored]
    due = len(so_far.broken.get(rule, []))
    so_far.hear(inserted)
    if len(so_far.broken.get(rule, [])) == due and type(so_far) is judge.Judge:  # it may show only later
        so_far.hear(events[event + 1:])
        due = len(sound.broken.get(rule, []))
    sys.exit(CAUGHT if len(so_far.broken.get(rule, [])) > due else PASSED)


def misjudged(kind, doctorings, breaches):
    placed = [([i for i, e in enumerate(events) if fits(e)], rule, doctor) for rule, fits, doctor in doctorings]
    yield from (rule + ", for which the record has no place" for places, rule, _ in placed if not places)
    so_far, heard = kind(events), 0
    for place, rule, doctor in sorted(((places[len(places) // 2], *case) for places, *case in placed if places), key=lambda case: case[0]):
        so_far.hear(events[heard:place])
        heard, process = place, multiprocessing.get_context("fork").Process(target=catches, args=(so_far, rule, place, doctor))
        process.start()
        process.join()
        yield from [rule + ", which was not broken" * (not breaches)] * (process.exitcode != (CAUGHT if breaches else PASSED))


def missed(kind, doctorings):
    yield from misjudged(kind, doctorings, breaches=True)
    with open(sys.modules[kind.__module__].__file__) as f:
        yield from (rule + ", as nothing doctors it" for rule in set(re.findall(r'"(P\d+ [^"]+)"', f.read())) - {rule for rule, *_ in doctorings})


misses = [*missed(judge.Judge, DOCTORINGS), *missed(timely.Judge, TIMELY_DOCTORINGS), *misjudged(timely.Judge, LAWFUL, breaches=False)]
print(f"doctored in {len(DOCTORINGS + TIMELY_DOCTORINGS)} ways", *["MISSED " + miss for miss in misses], sep="\n")
sys.exit(bool(misses))
