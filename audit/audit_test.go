package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// sample is a real record, made with
//
//	go run ./audit -keep -seed 5 -nodes 3 -clients 1 -gap 200ms -for 35s -history 0 \
//		-finality-lag 8 -block-bytes 200 -interval 1s -largest-value 8
func sample(t *testing.T) *record {
	r, err := load("testdata/record.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestTheTreeGivesThePublishedRootsInAnyOrder(t *testing.T) {
	var state *tree
	set := func(from, to int, value string) {
		for i := from; i < to; i++ {
			state = state.with(hash(blob(fmt.Sprint("key", i))), blob(strings.ReplaceAll(value, "#", fmt.Sprint(i))), 0)
		}
	}
	expect := func(want string) {
		if got := fmt.Sprintf("%x", string(state.root())); got != want {
			t.Errorf("the root is %s, not %s", got, want)
		}
	}
	set(500, 1000, "other")
	set(0, 1000, "value#")
	expect("7977fcfa44d7891d503c4f164829836787905340e6b4ee01473f6a10afff0ecc")
	set(2, 1200, "")
	expect("9f784e75a33c53120319786d25dcabb37338d1fc0ac7bb494704cb5618b69a32")
}

func TestAnHonestRecordPasses(t *testing.T) {
	var out strings.Builder
	if err := check(sample(t)).report(&out); err != nil {
		t.Fatal(out.String())
	}
}

func TestAProgramThatIgnoresSIGTERMDoesNotHangTheAudit(t *testing.T) {
	deaf := exec.Command("sh", "-c", "trap '' TERM; echo; exec sleep 60")
	out, _ := deaf.StdoutPipe()
	if err := deaf.Start(); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadFull(out, make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if stopWithin(deaf, 10*time.Millisecond) == nil {
		t.Error("it passed for having stopped")
	}
}

func rewrite[T any](raw *json.RawMessage, change func(*T)) {
	var v T
	if json.Unmarshal(*raw, &v) == nil {
		change(&v)
		*raw = encode(v)
	}
}

// target picks the last answer at the head, with proofs if asked, that the spared node gave while its head stood still.
func target(r *record, proof bool) *probe {
	for i := len(r.Probes) - 1; ; i-- {
		p := &r.Probes[i]
		var s status
		var a answer
		if p.Node == 2 && p.Ask.Method == "tessel_getState" && p.Ask.Params.Proof == proof && string(p.Before.Result) == string(p.After.Result) &&
			decode(p.Ask.Result, &a) == nil && decode(p.After.Result, &s) == nil && a.ref == s.Head {
			return p
		}
	}
}

func answered(change func(*answer)) func(*record) {
	return func(r *record) { rewrite(&target(r, true).Ask.Result, change) }
}

func reported(change func(*record, *status)) func(*record) {
	return func(r *record) {
		p := target(r, false)
		rewrite(&p.Before.Result, func(s *status) { change(r, s) })
		p.After.Result = p.Before.Result
	}
}

func refused(method string, code int, maxAgeMs int64) func(*record) {
	return func(r *record) {
		ask := &target(r, false).Ask
		ask.Method, ask.Result, ask.Code, ask.Message, ask.Params.MaxAgeMs = method, nil, code, "no", maxAgeMs
	}
}

func notified(change func([]json.RawMessage) []json.RawMessage) func(*record) {
	return func(r *record) {
		s := r.Streams[slices.IndexFunc(r.Streams, func(s *stream) bool { return s.Node == 2 })]
		s.Notes = change(s.Notes)
	}
}

func lived(change func(*life)) func(*record) {
	return func(r *record) {
		for _, l := range r.Lives {
			change(l)
		}
	}
}

// restarted returns the first life that found its disk as the last one left it, and gave a status.
func restarted(r *record) *life {
	heads := check(r).heads
	return r.Lives[slices.IndexFunc(r.Lives, func(l *life) bool { return l.Disk == "kept" && len(heads[l]) > 0 })]
}

func TestALaterReorgDoesNotExcuseDownloadsLostInCatchUp(t *testing.T) {
	c := check(sample(t))
	// The sample's first reorg forks at block 0, and so would excuse anything.
	c.recent = slices.DeleteFunc(c.recent, func(l *link) bool { return c.tip.fork(l).Height == 0 })
	if !c.signed(func(l *link) bool { return !c.tip.contains(l) }) {
		t.Fatal("the sample has no other reorg")
	}
	is := view{head: c.tip.at(0), final: c.tip.at(0)}
	was := is
	was.Saved.Headers = c.tip.Height
	c.progress(&was, &is)
	if len(c.broken["saved"]) == 0 {
		t.Error("all saved headers were lost, and no rule minded")
	}
}

func back(r *record, head ref, blocks int64) ref {
	return check(r).links[head.Hash].at(head.Height - blocks).ref
}

func TestDoctoredRecordsAreCaught(t *testing.T) {
	for _, test := range []struct {
		rule, lie string
		doctor    func(*record)
	}{
		{"valid", "a forged signature", func(r *record) { r.Blocks[len(r.Blocks)-1].Block.Header.Signature = zero + zero }},
		{"valid", "a block with other writes", func(r *record) { r.Blocks[len(r.Blocks)-1].Block.Diff = []write{{Key: "x"}} }},
		{"valid", "a head that nobody signed", reported(func(_ *record, s *status) { s.Head.Hash = zero })},
		{"values", "a wrong value", answered(func(a *answer) { a.Values[0] = &zero })},
		{"values", "a wrong root", answered(func(a *answer) { a.StateRoot = hash("") })},
		{"proofs", "a cut proof", answered(func(a *answer) { a.Proofs[0] = a.Proofs[0][:len(a.Proofs[0])-1] })},
		{"stale", "a fresh answer marked stale", answered(func(a *answer) { a.Stale = true })},
		{"stale", "old heads not marked stale", lived(func(l *life) { l.MaxHeadAge = 100 })},
		{"shape", "a missing field", func(r *record) {
			ask := &target(r, false).Ask
			ask.Result = []byte(strings.Replace(string(ask.Result), `"stale"`, `"old"`, 1))
		}},
		{"block-asked", "the head for the finalized block", func(r *record) { target(r, false).Ask.Params.Block = encode("finalized") }},
		{"max-age", "an answer that is too old", func(r *record) { ask := &target(r, false).Ask; ask.Params.MaxAgeMs, ask.Sent = 1, ask.Sent+5 }},
		{"max-age", "a young block refused", refused("tessel_getState", -32003, 60_000)},
		{"min-height", "an answer from too low", func(r *record) { target(r, false).Ask.Params.MinHeight = 1 << 40 }},
		{"min-height", "a height that was there refused", func(r *record) {
			ask := &target(r, false).Ask
			ask.Result, ask.Code, ask.Params.MinHeight = nil, -32002, 1
		}},
		{"saved", "a head that falls while live on a damaged disk", func(r *record) {
			lived(func(l *life) { l.Damaged = true })(r)
			reported(func(r *record, s *status) { s.Head = back(r, s.Head, 2) })(r)
		}},
		{"saved", "answers from the past after a loss that the node reported", func(r *record) {
			l := r.Lives[len(r.Lives)-1]
			lived(func(l *life) {
				l.Disk, l.Damaged, l.AllowStaleStart, l.Alarms = "damaged", true, true, []string{"a log is damaged"}
			})(r)
			zero := check(r).tip.at(0).ref
			past := func(s *status) { s.State, s.Reason, s.Head, s.Finalized, s.Base = "live", "", zero, zero, zero }
			i := slices.IndexFunc(r.Probes, func(p probe) bool { return p.Node == l.Node && p.Before.Sent > l.Start && p.Before.ok() })
			rewrite(&r.Probes[i].Before.Result, past)
			r.Probes = slices.DeleteFunc(r.Probes[:i+1], func(p probe) bool { return p.Node != l.Node })
			r.Probes[len(r.Probes)-1].After = unasked
		}},
		{"available", "a needless refusal", refused("tessel_getState", -32001, 0)},
		{"available", "needless syncing", reported(func(_ *record, s *status) { s.State, s.Reason = "syncing", "no" })},
		{"available", "no reply", func(r *record) { target(r, false).Ask.Failure = "reset" }},
		{"codes", "not yet for no longer", func(r *record) {
			for i := range r.Probes {
				if ask := &r.Probes[i].Ask; ask.Code == -32004 {
					ask.Code = -32002
				}
			}
		}},
		{"retained", "the head unknown", refused("tessel_getState", -32002, 0)},
		{"codes", "an internal error", refused("tessel_getState", -32603, 0)},
		{"ready", "a steady node not ready", refused("/readyz", 503, 0)},
		{"live-only", "an answer while syncing", reported(func(_ *record, s *status) { s.State, s.Reason = "syncing", "no" })},
		{"live-only", "live on a head from before its start", func(r *record) {
			lived(func(l *life) { l.AllowStaleStart = false })(r)
			for i := range r.Probes {
				rewrite(&r.Probes[i].After.Result, func(s *status) { s.State, s.Reason = "live", "" })
			}
		}},
		{"cut-off", "a refusal that never lapses", func(r *record) {
			lived(func(l *life) { l.Cuts = []outage{{span{l.Start, l.End}, true}} })(r)
			reported(func(_ *record, s *status) { s.State, s.Reason = "syncing", "no" })(r)
		}},
		{"repaired", "a gap that stays", func(r *record) { r.Sweeps = []sweep{{Gaps: []gap{{1, 2}}}} }},
		{"repaired", "a block that stays lost", func(r *record) { r.Sweeps = []sweep{{Refused: []call{{Code: -32002}}}} }},
		{"verdicts", "an honest peer banned", func(r *record) { r.Sweeps = []sweep{{Banned: 1}} }},
		{"verdicts", "a valid block blamed", lived(func(l *life) { l.Alarms = []string{"the sequencer signed an invalid block"} })},
		{"sound", "a sound disk blamed", lived(func(l *life) { l.Alarms = []string{"the block store is damaged"} })},
		{"reported", "a loss that is not named", lived(func(l *life) { l.Lost = "MANIFEST" })},
		{"resumes", "no resumption after the head", func(r *record) {
			p := *target(r, false)
			var s status
			_ = decode(p.After.Result, &s)
			p.Ask.Code, p.Ask.Params.After = -32004, []blob{s.Head.Hash}
			r.Feeds = []*feed{{Node: p.Node, Refusal: &p}}
		}},
		{"exits", "a full disk with the code of any failure", lived(func(l *life) { l.Fault, l.Quit, l.ExitCode, l.Output = diskFills, true, 1, "no space" })},
		{"saved", "a head that falls", reported(func(r *record, s *status) { s.Head = back(r, s.Head, 2) })},
		{"saved", "a head that is not saved", reported(func(_ *record, s *status) { s.Saved.Diffs-- })},
		{"saved", "a disk lost in a restart", lived(func(l *life) { l.Disk = "kept" })},
		{"final", "finality that falls", reported(func(r *record, s *status) { s.Finalized = back(r, s.Finalized, 2) })},
		{"final", "finality that nobody gave", reported(func(_ *record, s *status) { s.Finalized = s.Head })},
		{"base", "a base without a checkpoint", reported(func(_ *record, s *status) { s.Base = s.Finalized })},
		{"tip", "a node left behind", reported(func(r *record, s *status) { s.Head = back(r, s.Head, 15) })},
		{"heads", "a lost notification", notified(func(n []json.RawMessage) []json.RawMessage { return slices.Delete(n, len(n)-3, len(n)-2) })},
		{"heads", "a subscription gone silent", notified(func(n []json.RawMessage) []json.RawMessage { return n[:2] })},
		{"heads", "reorgs that remove nothing", notified(func(notes []json.RawMessage) []json.RawMessage {
			for i := range notes {
				rewrite(&notes[i], func(n *note) { n.Removed = nil })
			}
			return notes
		})},
		{"replies", "a reply to another call", func(r *record) { target(r, false).Ask.Failure = notAReply }},
		{"exits", "a node that ends by itself", lived(func(l *life) { l.Quit = true })},
		{"exits", "a panic", lived(func(l *life) { l.Output = "panic: oh\n" })},
		{"exits", "an unclean stop", lived(func(l *life) { l.Fault, l.ExitCode = "stop", 1 })},
		{"exits", "death by another signal in a stop", lived(func(l *life) { l.Fault, l.ExitCode, l.DiedOf, l.Output = "stop", -1, syscall.SIGPIPE, "" })},
		{"exits", "death by SIGTERM long after the start", lived(func(l *life) { l.Fault, l.ExitCode, l.DiedOf = "stop", -1, syscall.SIGTERM })},
		{"exits", "an unclean stop before damage", lived(func(l *life) { l.Fault, l.Signal, l.ExitCode = damageStopped, syscall.SIGTERM, 1 })},
		{"exits", "a full disk that is not named", lived(func(l *life) { l.Fault, l.Quit, l.ExitCode, l.Output = diskFills, true, 73, "disk0/x: EOF" })},
		{"exits", "a failed disk and a happy exit", lived(func(l *life) { l.Fault, l.Quit, l.Output = diskFails, true, "input/output error" })},
		{"survives", "a last answer that is then lost", func(r *record) {
			l, last := restarted(r), *target(r, false)
			last.Node, last.Ask.Sent, last.Ask.Got, last.After.Failure = l.Node, l.Start-2, l.Start-1, "killed"
			r.Probes = append(r.Probes, last)
		}},
		{"spills", "no fault amid a spill", func(r *record) { r.AimedAtSpills = true }},
		{"spills", "a port that stays shut", func(r *record) {
			l := restarted(r)
			lived(func(l *life) { l.Spilling = true })(r)
			l.End, l.Pauses = l.Start+2*followMs, nil
			r.Probes = slices.DeleteFunc(r.Probes, func(p probe) bool { return p.Node == l.Node })
		}},
		{"orders", "a lost put", func(r *record) {
			r.Orders[slices.IndexFunc(r.Orders, func(o call) bool { return o.Method == "dev_put" })].Params = params{Key: "x", Value: encode(zero)}
		}},
	} {
		t.Run(test.lie, func(t *testing.T) {
			r := sample(t)
			test.doctor(r)
			if broken := check(r).broken; len(broken[test.rule]) == 0 {
				t.Errorf("rule %s missed it; broken: %v", test.rule, broken)
			}
		})
	}
}
