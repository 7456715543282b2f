#!/usr/bin/env python3
"""Judges a storm's record against PROMISES.md: python3 judge.py RECORD. It needs nothing but the record."""
import bisect, collections, copy, re, sys

import model, record
from model import compatible, descends, fork_of
from rig import NOT_LIVE, PRUNED, RECORDS, UNKNOWN, hexed, unhex

TOO_OLD, OVER_LIMIT, NO_METHOD = -32003, -32005, -32601
BATCH_BYTES, REQUEST_SECONDS = 16 << 20, 2  # "Limits" in docs/rpc.md
REFUSAL_SECONDS = 9.5  # the 10 s of P25, less what can hide between statuses

# What a node has shown on one disk, and so must not fall below. Live is the best head at which it has been live.
Floor = collections.namedtuple("Floor", "t head final saved live")


def reaches(head, goal, final):
    return compatible(head, final) and (not goal.beats(head) or not compatible(goal, final) and descends(head, final))


def awaits_proof(s):
    """A node that has no proof of freshness must say that it waits for a new block, or for one that beats a header which may be invalid (P80)."""
    return s["state"] == "syncing" and bool(re.search("signed since this node started|or a better one, to prove", s.get("reason", "")))


def passed_a_limit(e, error, after_bytes=0):
    """Whether a call was refused for a limit of its whole request, which any call can meet, and the record shows that the request did pass it."""
    if error.get("code") != OVER_LIMIT:
        return False
    if "the batch's reply is too large" in error.get("message", ""):
        return after_bytes >= BATCH_BYTES
    return bool(re.search("its share of the node's time|too long for its turn", error.get("message", ""))) and e["t"] - e["t0"] >= REQUEST_SECONDS


def latest(timed, before):
    i = bisect.bisect_left(timed, before, key=lambda pair: pair[0])
    return timed[i - 1][1] if i else None


class Disk:
    def __init__(self):
        self.damage, self.checkpoints, self.floors = [], [], []
        self.announced = None  # the last head of which a subscriber was told, and the life that told it
        self.history, self.pruned = "all", 0  # its last --history, and the highest block that an earlier one may have pruned
        self.harmed = {}  # when each copy of the record was harmed, if the node has not written it again since
        self.answered_final = 0  # the highest height that it has shown as finalized while live
        self.begun_by_import = False  # which knows of no checkpoint that a node was killed too soon to save (P81)

    def may_lack_record(self):
        return len(self.harmed) == len(RECORDS)

    def floor(self, before):
        i = bisect.bisect_left(self.floors, before, key=lambda f: f.t)
        return self.floors[i - 1] if i else None


class Life:
    def __init__(self, event, disk):
        self.began, self.flags, self.disk, self.signals = event["t"], event["flags"], disk, []
        self.powerless, self.heads, self.answered, self.live_since = False, {}, None, None
        if disk.may_lack_record():
            disk.answered_final = 0
        self.bound_by = disk.answered_final
        self.proved = None  # when it first showed itself live and not stale
        self.max_age, self.history = int(self.flags["max_head_age"][:-1]), self.flags["history"]
        self.answering, self.live_at = 0, 0  # the seconds between statuses that were live and close together, and the time of the last

    def note_answering(self, t, live):
        if live and t - self.live_at < 0.1:
            self.answering += t - self.live_at
        self.live_at = t * live

    def may_have_refused(self, t):
        """The most seconds for which it can have refused so far."""
        return t - self.began - self.answering


class Judge:
    Life = Life

    def __init__(self, events):
        self.events, self.counts, self.checks, self.broken = events, collections.Counter(), collections.Counter(), {}
        self.genesis = self.final = model.Signer().genesis
        self.genesis.hash = unhex(events[0].get("genesis")) or self.genesis.hash
        self.challenges = []  # of each block that carries one: when it was signed, the block, and the height that it names as final
        self.signatures, self.made, self.certificates = {}, {}, []
        self.unlinked = set()  # blocks that the signer's node refused, and their descendants, of which it cannot tell that they are ruled out
        self.blocks, self.children, self.diffs = {hexed(self.genesis.hash): self.genesis}, collections.Counter(), {self.genesis: {}}
        self.lives, self.disks, self.copies = collections.defaultdict(list), collections.defaultdict(Disk), {}
        self.heads, self.followers, self.ended, self.calm = {}, {}, False, False
        self.offered, self.confirmed, self.certified = self.genesis, [], []  # what the signer's node was sent as final, and (time, block) of what it confirmed
        self.bases = {(e["node"], e["after"]["base"]["hash"]) for e in events if e["e"] == "call" and e["after"]}
        self.first = self.move(events[0]) if "height" in events[0] else None

    def move(self, begin: dict) -> model.Block:
        """A moved chain's first block is every node's checkpoint. Block 0 then stands for having no state, under the one hash that nodes give that."""
        b = self.final = self.offered = model.Signer().move(begin["height"], dict(model.decode_diff(bytes.fromhex(begin["state"]))))
        statuses = (s for e in self.events for s in (e.get("before"), e.get("after"), e.get("status")) if s)
        b.parent, self.diffs[b] = self.genesis, {}
        self.blocks = {hexed(b.hash): b, next((s["head"]["hash"] for s in statuses if not s["head"]["height"]), None): self.genesis}
        return b

    def hear(self, events):
        for self.event in events:
            try:
                getattr(self, "on_" + self.event["e"].replace("-", "_"), lambda e: None)(self.event)
            except Unsigned as e:
                self.expect(False, "P1 unsigned", e)

    def run(self):
        self.hear(self.events)
        self.expect(self.ended, "rig unfinished", "the record has no end")
        return self

    def expect(self, holds, rule, *detail):
        """A rule is a promise's number and a name. The details are formatted only if it is broken."""
        self.checks[rule] += 1
        if not holds:
            e = self.event
            self.broken.setdefault(rule, []).append(f"{e['t'] - self.events[0]['t']:.2f} s (t={e['t']:.3f}) {e.get('node', '')}: " + " ".join(str(d)[:450] for d in detail))
        return holds

    def block(self, ref):
        b = self.blocks.get(ref if isinstance(ref, str) else ref["hash"])
        if not b or not isinstance(ref, str) and ref["height"] != b.height:
            raise Unsigned(ref)
        return b

    def life(self, e):
        """The process that a reply came from, or None if the node was started again meanwhile."""
        lives = self.lives[e["node"]]
        return lives[-1] if lives and lives[-1].began <= e.get("t0", e["t"]) else None

    # The signer.

    def on_block(self, e):
        header, b = model.decode_header(raw := bytes.fromhex(e["header"])), model.Block()
        b.height, b.time, b.weight, b.root = header.height, header.time, header.weight, header.root
        b.hash, b.parent, writes = model.H(raw), self.blocks[hexed(header.parent)], dict(model.decode_diff(bytes.fromhex(e["diff"])))
        self.signatures[b], self.made[b] = "0x" + e["signature"], e["t"]
        if any(header.challenge):
            self.challenges.append((e["t"] + 0.001, b, e["names"]))
        b.tree = model.updated(b.parent.tree, writes)
        b.valid = b.parent.valid and not e["flaw"] and b.root == model.root_of(b.tree)
        self.blocks[hexed(b.hash)], self.diffs[b] = b, writes
        self.children[b.parent] += 1 + (not b.valid)
        self.counts["blocks signed" if b.valid else "invalid blocks signed"] += 1

    def on_certificate(self, e):
        self.final = self.block(e["hash"])
        self.certificates.append(self.final)

    def on_move(self, e):
        self.counts["signer: " + e["move"]] += 1

    def on_certifying(self, e):
        self.offered = max(self.offered, self.block(e["hash"]), key=lambda b: b.height)

    def on_certified(self, e):
        b = self.block(e["hash"])
        if self.expect('"result"' in e["reply"] or self.lives["source"][-1].powerless, "P57 certificate refused", e["reply"]) and '"result"' in e["reply"]:
            self.certified.append((e["t"], max([b, latest(self.certified, e["t"]) or b], key=lambda b: b.height)))

    def on_submitted(self, e):
        b = self.block(e["hash"])
        if e["reply"]:
            self.expect(not b.valid or not compatible(b, self.offered), "P57 submission refused", e["reply"])
            if self.events[0].get("extends_refused"):
                self.unlinked.add(b)
            return
        certified = latest(self.certified, e["t0"]) or b
        if b.parent in self.unlinked and b.height > certified.height + 1:
            self.unlinked.add(b)
        self.expect(compatible(b, certified) or b in self.unlinked and b.parent in self.unlinked, "P57 ruled-out block accepted", b)
        best = latest(self.confirmed, e["t"])
        if b.valid and compatible(b, self.final) and (not best or b.beats(best) or not compatible(best, self.final)):
            self.confirmed.append((e["t"], b))

    def on_unready(self, e):
        life = self.life(e)
        ending = not life or life.powerless or any(name in ("TERM", "KILL") for name, _ in life.signals)
        self.expect(ending or not life.answered or life.answered > e["t0"], "P57 P74 submission put off by a running node", e["reply"])

    # Processes and disks.

    def on_start(self, e):
        disk = self.disks[e["node"]]
        self.lives[e["node"]].append(life := self.Life(e, disk))
        life.checkpoint = e["flags"]["checkpoint"] and self.block(e["flags"]["checkpoint"].split(":")[1]) or self.first
        disk.checkpoints = disk.checkpoints + [life.checkpoint]
        if disk.history not in ("all", life.history):
            highest = max(b.height for b in self.blocks.values())
            disk.pruned = max(disk.pruned, min(highest - disk.history, max(self.final.height, self.offered.height)))
        disk.history = life.history
        self.counts["starts"] += 1

    def on_disk(self, e):
        node, how = e["node"], e["how"]
        self.counts["disk: " + how + " while running" * e.get("running", False)] += 1
        if how == "damage":
            self.disks[node].damage = self.disks[node].damage + [f"{e['way']} {e['file']}"]
        elif how == "copy":
            self.copies[node] = copy.copy(self.disks[node])
            self.copies[node].floors = self.disks[node].floors[-1:]
        elif how == "torn":
            self.disks[node] = disk = copy.copy(self.disks[node])
            disk.damage, disk.floors, disk.answered_final = disk.damage + ["torn copy"], [], 0
        else:
            self.disks[node] = self.copies.pop(node) if how == "old" else Disk()
        for file in RECORDS:
            if how == "torn" or file in (e.get("file"), e.get("other")):
                self.disks[node].harmed = self.disks[node].harmed | {file: e["t"]}

    def on_signal(self, e):
        self.life(e).signals.append((e["signal"], e["t"]))
        self.counts["SIG" + e["signal"]] += 1

    def on_cut(self, e):
        self.counts["cut: " + e["how"]] += 1
        self.life(e).powerless |= e["how"] == "power"  # it may see its disk fail before it is killed

    def on_exit(self, e):
        life = self.life(e)
        sent = dict(life.signals)
        if "KILL" in sent and e["code"] == -9 or "QUIT" in sent or life.powerless and e["code"] == 74:
            return
        if self.expect("TERM" in sent, "P48 stopped by itself", e["code"], e["last"], life.disk.damage[-3:]):
            too_soon = e["code"] == -15 and not e["last"]  # before the program could have set its handler
            self.expect(e["code"] == 0 or too_soon, "P48 exit code after SIGTERM", e["code"], e["last"], life.disk.damage[-3:])

    def on_hang(self, e):
        self.expect(False, "P48 hang", e["doing"], "; its stacks are in its log")

    def on_timeout(self, e):
        signals = [signal for life in self.lives[e["node"]] for signal in life.signals] + [(None, e["t"])]
        paused = any(name == "STOP" and until > e["t0"] for (name, _), (_, until) in zip(signals, signals[1:]))
        self.expect(paused, "P48 no reply", e["sent"])

    def on_garbled(self, e):
        self.expect(False, "P30 garbled reply", e["body"])

    def on_check(self, e):
        """What the rig had to judge on the spot."""
        self.expect(e["holds"], e["rule"], *e["detail"])

    def shaped(self, result):
        return self.expect("misfit" not in result, "P30 shape", result.get("misfit"), result)

    def on_rig_failed(self, e):
        self.expect(False, "rig failed", e["why"])

    def on_log(self, e):
        line, disk = e["line"], self.life(e).disk
        self.expect(not re.match("panic:|fatal error:|WARNING: DATA RACE", line), "P48 crash", line)
        liar = self.events[0].get("liars") and re.search(r"address=127\.\d\d\.|finding=peers-banned", line)  # honest nodes are from 127.100 up
        self.expect("banned" not in line or liar, "P55 honest ban", line)
        damage = "damaged" in line and "finding=history-gap" not in line  # a skip leaves a gap too
        self.counts["reports of damage"] += damage
        self.counts["skips ahead"] += "no peer has sent the next block" in line
        self.expect(not damage or disk.damage or self.life(e).powerless, "P16 sound disk called damaged", line)
        if m := re.search(r"signed an invalid block.* block=(\d+):(?:0x)?([0-9a-f]+)", line):
            named = [b for h, b in self.blocks.items() if b.height == int(m[1]) and h[2:].startswith(m[2])]
            self.expect(named and not named[0].valid, "P12 valid block called invalid", line)

    def on_memory(self, e):
        size, unit = re.match(r"(\d+)(.)", self.life(e).flags["memory"]).groups()
        self.expect(e["peak"] <= (int(size) << {"M": 20, "G": 30}[unit]) + (256 << 20), "P50 memory", e["peak"] >> 20, "MiB with", self.life(e).flags)

    def on_db(self, e):
        if e["words"][0] == "check":
            self.expect(e["code"] == 0 or self.disks[e["node"]].damage and e["code"] == 1, "P16 db check", e["output"])
        else:
            disk = self.disks[e["node"]]
            disk.begun_by_import |= e["words"][0] == "import" and not any(f.head.height for f in disk.floors)
            self.counts[f"db {e['words'][0]}: exit {e['code']}"] += 1
            self.expect(e["code"] in (0, 1, -9) and "goroutine " not in e["output"], "P19 db tool crashed", e["words"], e["code"], e["output"])

    def on_calm(self, e):
        self.calm = True
        self.counts["rounds"] += 1

    def on_wind(self, e):
        self.calm = False

    def on_reach(self, e):
        s, goal, life = e["status"], self.block(e["goal"]), self.lives[e["node"]][-1]
        head = s and self.block(s["head"])
        needs_proof = not life.flags["allow_stale_start"] or life.disk.may_lack_record()
        was_live = life.live_since and life.live_since <= e.get("asked", e["t"])  # another caller may have seen it go live since
        waits = s and self.calm and needs_proof and not was_live and awaits_proof(s)  # which nothing gives while the signer rests
        there = s and reaches(head, goal, self.final) and (s["state"] == "live" or waits)
        self.counts["waits for a proof"] += bool(waits)
        story = "goal", goal.height, s, life.flags, life.disk.damage[-4:]
        self.counts["longest recovery, s"] = max(self.counts["longest recovery, s"], round(e["t"] - e["t0"]))
        if not e["still"]:
            self.expect(there, "P41 live at the tip after a fault", *story)
        elif self.expect(there and head is goal, "P39 P41 at the best tip of a still chain", *story):
            self.expect(self.block(s["finalized"]) is self.final, "P36 finality reaches every node", *story)
            self.expect(not s.get("gaps"), "P14 gaps are filled", *story)

    def on_proof_due(self, e):
        life = self.lives[e["node"]][-1]
        self.counts["most blocks for a proof"] = max(self.counts["most blocks for a proof"], e["blocks"])
        self.expect(life.proved, "P80 P88 new blocks did not end the wait for a proof", e["status"], life.flags, life.disk.damage[-4:])

    def on_end(self, e):
        tip, self.ended = self.block(e["tip"]), True
        self.expect(not e["forbidden"], "P58 dial outside --allow-net", e["forbidden"], "packets")
        for id, f in self.followers.items():
            self.expect(f["at"] is tip, "P33 follower at the tip in the end", id, f["at"])
        for node, lives in self.lives.items():
            since, last = max(((t0, b) for (n, t0), b in self.heads.items() if n == node), default=(0, None), key=lambda h: h[0])
            self.expect(last is tip or since < lives[-1].began - 1, "P31 subscriber at the tip in the end", node, last)

    # Statuses.

    def may_fall(self, old, old_final, new):
        """Finality has ruled out the old head, or a better one to which the node may have moved unseen."""
        if not compatible(old, self.final):
            return True
        forks = (fork_of(b, old) for b in self.blocks.values() if b.valid and b.beats(old) and b.height > old_final.height and not compatible(b, self.final))
        return any(f is not old and f.height >= old_final.height and descends(new, f) for f in forks)

    def wins_only_later(self, b, head):
        """The block does not beat the head, but one that is built on it does."""
        return not b.beats(head) and any(x.beats(head) and descends(x, b) for x in self.blocks.values() if x.height > b.height)

    def covering(self, life, since=0):
        """The blocks that may cover a nonce which this process drew since a time, newest first, each with the height that it names as final."""
        for signed, b, named in reversed(self.challenges):
            if signed < max(life.began, since):
                return
            yield b, named

    def may_have_proof(self, life, head, finalized):
        """The head equals or beats such a block, or one did that finality has since ruled out; and the finality that it names is applied."""
        def left_for_finality(b):
            return any(x.valid and not b.beats(x) and not compatible(x, self.final) and descends(head, fork_of(x, self.final)) for x in self.blocks.values())
        return (any(finalized >= named and not b.beats(head) for b, named in self.covering(life))
                or any(finalized >= named and left_for_finality(b) for b, named in self.covering(life)))

    def staleness(self, e, s, stale, shown):
        """Until a node has a timely proof, a young head may be stale too."""
        life, head = self.life(e), self.block(s["head"])
        signed = head.time / 1000
        first_shown = life.heads.get(hexed(head.hash), signed)  # a block is at least as old as that, whatever its date
        old, young = e["t0"] - min(signed, first_shown) > life.max_age + 0.002, e["t"] - min(signed, self.made.get(head, 0)) < life.max_age - 0.002
        if old and e["t0"] - life.heads.get(hexed(head.hash), e["t0"]) <= life.max_age + 0.002:  # by its date alone, which a recent proof excuses
            old = not any(s["finalized"]["height"] >= named and not b.beats(head) for b, named in self.covering(life, e["t0"] - life.max_age))
        if head.height:
            self.expect(not (young and life.proved and life.proved < e["t0"] if stale else old), "P27 stale", shown)

    def status(self, e, s):
        head, final, base, live, life = self.block(s["head"]), self.block(s["finalized"]), self.block(s["base"]), s["state"] == "live", self.life(e)
        self.counts["statuses"] += 1
        self.shaped(s)
        self.expect(head.valid, "P1 invalid head", s)
        self.expect(descends(self.final, final), "P36 finalized is final", s)
        self.expect(descends(head, final), "P35 head contains finalized", s)
        self.expect(descends(final, base), "P7 base is final", s)
        self.expect(min(s["saved"].values()) >= head.height, "P9 saved below head", s)
        if e["node"] == "source":
            if (b := latest(self.confirmed, e["t0"])) and compatible(b, self.final):
                self.expect(s["best"]["weight"] >= b.weight, "P67 confirmed block lost", b, s)
            if b := latest(self.certified, e["t0"]):
                self.expect(s["certified"]["height"] >= b.height, "P67 confirmed certificate lost", b, s)
        if not life:
            return
        life.answered = life.answered or e["t"]
        self.expect(s["state"] != "halted" or life.powerless, "P38 halted without cause", s)
        disk, floor = life.disk, life.disk.floor(e["t0"])
        life.live_since = life.live_since or live and e["t"]
        if live and disk.harmed and e["t0"] > life.live_since + 5:  # by now it has saved that it has answered
            disk.harmed = {file: t for file, t in disk.harmed.items() if t > life.began}
        if live and not any(disk.checkpoints):
            self.expect(s["certified"]["height"] >= life.bound_by, "P72 a certificate was taken back", life.bound_by, s, disk.damage[-3:])
            disk.answered_final = max(disk.answered_final, final.height)
        self.expect(base is self.genesis or any(disk.checkpoints), "P7 base without a checkpoint", s)
        if all(disk.checkpoints) and head.height and not disk.damage:
            self.expect(base.height >= min(c.height for c in disk.checkpoints) or base is self.genesis and disk.begun_by_import, "P7 base below the checkpoint", s)
        if live and life.checkpoint:
            self.expect(descends(head, life.checkpoint), "P2 live below the checkpoint", s, life.flags)
        self.staleness(e, s, s["stale"], s)
        self.counts["stale and live"] += s["stale"] and live
        if live and not (s["stale"] and life.flags["allow_stale_start"]):
            self.expect(self.may_have_proof(life, head, final.height), "P24 live without a proof", s, life.flags)
        if live and not s["stale"]:
            life.proved = life.proved or e["t"]
        if disk.announced and disk.announced[1] is not life and not disk.damage:
            told, disk.announced = disk.announced[0], None
            self.expect(not told.beats(head) or self.may_fall(told, self.genesis, head), "P8 an announced head was lost at a restart", told, s)
        life.heads.setdefault(s["head"]["hash"], e["t"])
        life.note_answering(e["t"], live)
        if live and (ahead := s["saved"]["diffs"] - head.height) > 3:
            saved = [b for b in self.blocks.values() if b.height == s["saved"]["diffs"]]
            span = min(b.time - b.ancestor(head.height + 1).time for b in saved)
            lapsed = life.may_have_refused(e["t"]) >= REFUSAL_SECONDS and any(self.wins_only_later(b, head) for b in saved)
            self.expect(ahead <= 64 and span <= 6000 or lapsed, "P25 live while far behind", span, "ms", s)
        if floor and not disk.damage:
            restarted = floor.t < life.began
            self.expect(not floor.head.beats(head) or self.may_fall(floor.head, floor.final, head), "P8 head fell at a restart" if restarted else "P40 head fell", floor.head, s)
            self.expect(final.height >= floor.final.height, "P8 finalized fell at a restart" if restarted else "P36 finalized fell", floor.final, s)
            replaced = floor.head is self.genesis and len(set(disk.checkpoints)) > 1  # nothing is built on a checkpoint yet, and the operator has changed it
            for stage, was in () if replaced else floor.saved.items():
                now = s["saved"][stage]
                forked = now < was and any(n > 1 and floor.final.height <= b.height <= now for b, n in self.children.items())
                self.expect(now >= was or forked, "P9 saved fell", stage, "was", was, "restarted" * restarted, s)
        elif floor and floor.live and live:
            self.expect(not floor.live.beats(head) or self.may_fall(floor.live, floor.final, head), "P40 P72 live below its former head after damage",
                        floor.live, s, life.flags, disk.damage[-3:])
        last = disk.floors[-1] if disk.floors else None
        if not last or last.t <= e["t0"] or s is e.get("after") and last.t == e["t"]:  # of replies that overlap, nobody knows which is newer
            disk.floors.append(Floor(e["t"], head, final, s["saved"], head if live else last and last.live))

    def steady(self, e, before, after):
        """The two statuses around a call, if they agree."""
        same = before and after and all(before.get(k) == after.get(k) for k in ("state", "reason", "head", "finalized", "base", "saved", "gaps"))
        return after if same and self.life(e) else None

    def may_have_linked(self, e):
        """Between two live statuses that agree, the node may have got a certificate above its head, and then the header that links the two.
        It refuses from the one to the other (P23). So the first status shows neither, and the second shows the certificate."""
        before, after = e["before"], e["after"]
        head, best = self.block(after["head"]), self.block(before["best"])
        was_linked = lambda b: descends(best, b) and before["saved"]["headers"] >= b.height
        return after["state"] == "live" and any(
            max(head.height, before["certified"]["height"]) < b.height <= after["certified"]["height"] and descends(b, head) and not was_linked(b) for b in self.certificates)

    def saw_disk_fail(self, e):
        return self.life(e).powerless and e["error"]["code"] == NOT_LIVE and "the disk has stopped answering" in e["error"].get("message", "")

    def on_ready(self, e):
        self.expect(e["live"] == 200, "P27 livez", e["live"])
        if (s := self.steady(e, e["before"], e["after"])) and e["before"]["stale"] == s["stale"]:
            self.expect((e["ready"] == 200) == (s["state"] == "live" and not s["stale"]) or e["ready"] == 503 and self.may_have_linked(e), "P27 readyz", e["ready"], s)

    # Calls.

    def on_call(self, e):
        if (life := self.life(e)) and life.answered and life.answered < e["t0"]:
            ending = life.powerless or any(name == "TERM" for name, _ in life.signals)
            excused = e.get("batch_bytes") and passed_a_limit(e, e["status_errors"][1] or {}, e["batch_bytes"])  # a request's first call meets no such limit
            self.expect(e["before"] and (e["after"] or excused) or ending, "P74 status refused", e.get("status_errors"), e.get("error"))
        for s in filter(None, (e["before"], e["after"])):
            self.status(e, s)
        code, s = e.get("error", {}).get("code"), self.steady(e, e["before"], e["after"])
        if "result" in e and not self.shaped(e["result"]):
            return
        if passed_a_limit(e, e.get("error", {})) and e.get("due", NO_METHOD) != NO_METHOD:  # an unknown method is refused before any limit
            self.counts["requests out of time"] += 1
        elif e["method"].startswith("submit"):
            self.expect(code == NO_METHOD or code == NOT_LIVE and not e["before"], "P56 submission on the public port", e)
        elif "due" in e:
            self.expect(code == e["due"] or code == NOT_LIVE and not (e["before"] and e["after"]), "P30 code of a wrong call", e["method"], e["params"], e.get("error"))
        elif code:
            self.counts[f"refusals {code}"] += 1
            if self.expect(code in (NOT_LIVE, UNKNOWN, TOO_OLD, PRUNED, OVER_LIMIT), "P30 error code", e["method"], e["params"], e["error"]) and s and code != OVER_LIMIT and not self.saw_disk_fail(e):
                self.refusal(e, code, s)
        elif e["method"] == "getState":
            self.answer(e, e["result"], s)
        elif e["method"] != "status":
            self.served(e, e["result"], s)

    def meant(self, at, s):
        """The block on the head's chain that a parameter names, if there is one."""
        head = self.block(s["head"])
        if at in ("latest", "finalized"):
            return head if at == "latest" else self.block(s["finalized"])
        if isinstance(at, int):
            return b if (b := head.ancestor(at)).height == at else None
        return self.block(at) if descends(head, self.block(at)) else None

    def asked(self, e, b, s, rule):
        at = e["params"].get("block", "latest")
        self.expect(b.valid, "P1 invalid block served", b)
        self.expect(at in ("latest", b.height, hexed(b.hash)) or at == "finalized" and descends(self.final, b), rule, at, b)
        if s and "minHeight" not in e["params"] and not (e["method"] != "getState" and at == hexed(b.hash)):
            self.expect(b is self.meant(at, s), rule, at, b, s)

    def answer(self, e, a, s):
        b, p = self.block(a), e["params"]
        self.asked(e, b, s, "P21 block asked for")
        self.expect(a["stateRoot"] == hexed(b.root) and len(a["values"]) == len(p["keys"]), "P21 root", a)
        self.expect(not s or s["state"] == "live" or "minHeight" in p, "P23 answer while not live", s)
        if (life := self.life(e)) and not (a["stale"] and life.flags["allow_stale_start"]):
            proved = self.may_have_proof(life, b, self.final.height) if p.get("block", "latest") == "latest" else any(self.covering(life))
            self.expect(proved, "P24 answer without a proof", p.get("block"), b, life.flags)
        if s and "minHeight" not in p:
            self.staleness(e, s, a["stale"], a)
        self.counts["answers"] += 1
        self.counts["answers below the head"] += bool(s) and b.height < s["head"]["height"]
        self.counts["answers from damaged disks"] += bool(self.disks[e["node"]].damage)
        if "minHeight" in p:
            self.expect(b.height >= p["minHeight"], "P28 minHeight", p, b)
        if "maxAgeMs" in p:
            self.expect(e["t0"] * 1000 - b.time <= p["maxAgeMs"] + 2, "P27 maxAgeMs", p, b)
        for i, (key, value) in enumerate(zip(map(unhex, p["keys"]), a["values"])):
            right = record.short(hexed(model.get(b.tree, key)))
            self.expect(value == right, "P21 P34 value", key, "at", b, "is", right, "but was answered", value)
            if p.get("proof"):
                self.expect(proves(b.tree, key, a.get("proofs") or [], i), "P22 proof", key, "at", b)

    def served(self, e, r, s):
        header = r.get("header", r)
        b = self.block(header)
        self.asked(e, b, s, "P29 block asked for")
        self.header(b, header)
        if "header" in r:
            self.expect(written(r["diff"]) == shown(self.diffs[b].items()), "P29 diff", b)
            signed = model.decode_header(unhex(header["raw"]))
            body = signed.diff_hash + len(r["diff"]).to_bytes(4, "big") + model.encode_transactions(bytes.fromhex(t[2:]) for t in r["transactions"])
            self.expect(model.H(body) == signed.body_hash, "P29 transactions", b)

    def header(self, b, h):
        signed = b.time, b.weight, hexed(b.root), b.parent and hexed(b.parent.hash), self.signatures.get(b)
        self.expect(model.H(unhex(h["raw"])) == b.hash and (b in (self.genesis, self.first) or (h["time"], h["weight"], h["stateRoot"], h["parent"], h["signature"]) == signed), "P29 header", h)

    def retained(self, life, s, height):
        lowest = s["base"]["height"] + 1 if life.history == "all" else max(s["base"]["height"], s["head"]["height"] - life.history) + 1
        if life.history != "all":  # a reorg to a shorter chain does not bring pruned blocks back
            highest = max((f.head.height for f in life.disk.floors[-3000:]), default=0) + 100
            lowest = min(max(lowest, highest - life.history), s["finalized"]["height"] + 1)
        return height >= lowest and height > life.disk.pruned and not life.disk.damage and not any(g["first"] <= height <= g["last"] for g in s.get("gaps", []))

    def refusal(self, e, code, s):
        life, p = self.life(e), e["params"]
        b = self.meant(p.get("block", "latest"), s)
        if b and code in (UNKNOWN, PRUNED) and not life.disk.damage and "minHeight" not in p:
            below = e["method"] == "getState" and p.get("block") == b.height < s["finalized"]["height"]
            self.expect(b.height <= s["finalized"]["height"] if code == PRUNED else not below, "P30 not yet, or no longer", e["method"], p.get("block"), e["error"], s)
        if code == UNKNOWN and b and b.height < p.get("minHeight", 0):
            self.expect((e["t"] - e["t0"]) * 1000 >= p["waitMs"] - 1, "P28 did not wait for minHeight", p, e["error"])
        if e["method"] != "getState":
            if not b and life.heads.get(p["block"], e["t"]) < e["t0"] and not life.disk.damage:
                removed = self.block(p["block"])
                self.expect(not descends(removed, self.final) or removed.height <= s["finalized"]["height"], "P29 removed block refused", e["method"], removed, e["error"], s)
            self.expect(not (b and self.retained(life, s, b.height)), "P17 P29 retained block refused", e["method"], p, e["error"], s)
        elif s["state"] != "live":
            self.expect(code == NOT_LIVE or "minHeight" in p, "P30 code while not live", e["error"], s)
        elif code == TOO_OLD:
            self.expect(not b or e["t"] * 1000 - min(b.time, self.made.get(b, 0) * 1000) >= p.get("maxAgeMs", 1 << 60) - 2, "P27 maxAgeMs", p, b)
        elif not life.disk.damage:
            owed = b and b.height >= max(s["finalized"]["height"], p.get("minHeight", 0))
            self.expect(not owed or code == NOT_LIVE and self.may_have_linked(e), "P26 live node refused", p.get("block"), e["error"], s)

    # Subscriptions.

    def on_heads(self, e):
        if "error" in e:
            return
        n, key = e["result"], (e["node"], e["t0"])
        b, last = self.block(n), self.heads.get(key)
        self.heads[key] = b
        self.expect(b.valid, "P1 invalid head", b)
        if self.shaped(n):
            self.header(b, n)
        if life := self.life(e):
            life.disk.announced = b, life
        if not last:
            return
        anew = lambda first: (e["node"], hexed(first.hash)) in self.bases or self.disks[e["node"]].damage or any(self.disks[e["node"]].checkpoints) and descends(self.final, first)
        if n["type"] == "reorg":
            removed, added = ([self.block(r) for r in n.get(side) or []] for side in ("removed", "added"))
            linked = removed and all(y.parent is x for line in (removed, added) for x, y in zip(line, line[1:]))
            fork = linked and removed[0].parent
            joined = linked and (added[-1] is b and (added[0].parent is fork or anew(added[0]) and descends(b, fork)) if added else fork is b)
            self.expect(joined and removed[-1] is last and not descends(b, removed[0]), "P31 reorg", "after", last, "came", b, "removed", removed[:1], removed[-1:], "added", added[:1], added[-1:])
        else:
            self.expect(b.parent is last or b is not last and descends(b, last) and (b.height > last.height + 64 or anew(b)), "P31 head", "after", last, "came", b)
        self.expect(b.beats(last) or not compatible(last, self.final), "P31 P40 subscriber went backwards", last, b)

    def on_resume(self, e):
        f = self.followers.setdefault(e["follower"], {"at": self.first or self.genesis, "final": self.first or self.genesis})
        f["filter"], f["after"] = e["filter"], [self.block(h) for h in e["after"]]
        f["floor"] = f["final"].height * e["named"]  # a node that is not told cannot know what another has called final
        code = e["error"] and e["error"]["code"]
        self.counts["resumptions" + f" refused with {code}" * bool(code)] += 1
        self.expect(code in (None, NOT_LIVE, PRUNED, OVER_LIMIT), "P30 error code", e["error"])
        if code and code != OVER_LIMIT and (s := self.steady(e, e["before"], e["status"])) and not self.saw_disk_fail(e):
            fits = [b for b in f["after"] if descends(self.block(s["head"]), b) and self.retained(self.life(e), s, b.height + 1)]
            baseless = any(self.life(e).disk.checkpoints) and not s["head"]["height"] and s["state"] == "syncing"  # it is fetching a state, and will never have block 1
            self.expect(not fits or baseless and code == NOT_LIVE, "P33 resumption refused", fits[:1], e["error"], s)

    def on_change(self, e):
        f = self.followers[e["follower"]]
        if "error" in e:
            self.counts[f"followers cut off with {e['error']['code']}"] += 1
            return
        self.shaped(c := e["result"])
        b, final, undo = self.block(c), self.block(c["finalized"]), c["type"] == "undo"
        was, after = b if undo else b.parent, f.pop("after", None)
        self.counts["changes: " + c["type"]] += 1
        self.counts["followers taken back"] += was is not f["at"]
        self.expect(was in after if after else was is f["at"], "P33 resumed with nothing missed" if after else "P32 in order", "at", f["at"], "came", c["type"], b)
        f["at"] = b.parent if undo else b
        keys, prefixes = set(map(unhex, f["filter"].get("keys", []))), tuple(map(unhex, f["filter"].get("prefixes", [])))
        right = shown((k, model.get(f["at"].tree, k)) for k in self.diffs[b] if not f["filter"] or k in keys or k.startswith(prefixes))
        self.expect(b.valid and c["parent"] == hexed(b.parent.hash) and written(c["changes"]) == right, "P32 changes", c["type"], b)
        self.expect(descends(self.final, final) and descends(f["at"], final), "P32 finalized", final, "with", c["type"], b)
        self.expect(descends(f["at"], f["final"]), "P32 final block undone", f["final"], "by", c["type"], b)
        self.expect(final.height >= f["floor"], "P73 a lower block named as final", f["floor"], "and then", final)
        f["floor"], f["final"] = max(f["floor"], final.height), max(f["final"], final, key=lambda b: b.height)


class Unsigned(Exception):
    """A node has named a block that the signer never made."""


def written(writes):
    return sorted((w["key"], w["value"] or "") for w in writes or [])


def shown(pairs):
    return sorted((hexed(k), record.short(hexed(v)) or "") for k, v in pairs)


def proves(tree, key, proofs, i):
    try:
        return model.proves(tree, key, unhex(proofs[i]) or b"")
    except (LookupError, TypeError):
        return False


def main(path, kind=Judge):
    judge = kind(record.read(path)).run()
    print("seen:", ", ".join(f"{what} {n:,}" for what, n in sorted(judge.counts.items())))
    by_number = lambda rule: [int(n) for n in re.findall(r"P(\d+)", rule)]
    print("held:", ", ".join(f"{rule} ({judge.checks[rule]:,})" for rule in sorted(judge.checks, key=by_number) if rule not in judge.broken))
    for rule in sorted(judge.broken, key=by_number):
        print(f"BROKEN {rule}, {len(judge.broken[rule]):,} of {judge.checks[rule]:,} times:", *judge.broken[rule][:3], sep="\n    ")
    print("broken:", ", ".join(sorted(judge.broken, key=by_number)) or "nothing")
    return bool(judge.broken)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
