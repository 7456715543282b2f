package main

import (
	"context"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A sweep is the reading, after the last fault, of every final block that a node must hold.
// The first reading lets the node find its damage, and it then has time to repair that.
type sweep struct {
	Node    int
	Got     int64
	Read    int
	Refused []call // in the last reading
	Gaps    []gap
	Banned  int
}

func (v *victim) sweep(ctx context.Context) {
	url, s := v.net.Nodes[v.index].RPC, sweep{Node: v.index}
	var served []probe
	for deadline := now() + v.catchUp.Milliseconds(); sleep(ctx, 200*time.Millisecond); {
		_, before := statusOf(url)
		first := max(before.Base.Height, v.life.CopiedPruning) + 1
		if v.life.History > 0 {
			first = max(first, before.Head.Height+v.rec.FinalityLag-v.life.History+sweepMargin)
		}
		served, s.Refused = nil, nil
		for height := before.Finalized.Height; height >= max(first, before.Finalized.Height-sweepBlocks); height-- {
			ask := send(url, call{Method: "tessel_getBlock", Params: params{Block: encode(height)}})
			if ask.ok() {
				served = append(served, probe{Node: v.index, Before: unasked, Ask: ask, After: unasked})
			} else {
				s.Refused = append(s.Refused, ask)
			}
			if ask.Failure != "" && ask.Got > deadline {
				break // a node that hangs would take a whole timeout for each block
			}
		}
		_, after := statusOf(url)
		s.Got, s.Read, s.Gaps = now(), len(served), after.Gaps
		if len(s.Refused)+len(s.Gaps) == 0 || s.Got > deadline {
			break
		}
	}
	var report struct{ Banned int }
	_ = json.Unmarshal(send(url, call{Method: "tessel_report"}).Result, &report) // a node that is down breaks other rules
	s.Banned = report.Banned
	v.mu.Lock()
	defer v.mu.Unlock()
	v.rec.Probes, v.rec.Sweeps = append(v.rec.Probes, served...), append(v.rec.Sweeps, s)
}

// A sweep reads at most sweepBlocks, and none within sweepMargin of being pruned.
const sweepBlocks, sweepMargin = 2000, 100

// unasked stands for a status that was not needed.
var unasked = call{Failure: "not asked"}

// repairs checks that nothing stayed lost, since the sequencer's node has every block.
func (c *checker) repairs() {
	for _, s := range c.Sweeps {
		c.node, c.when = s.Node, s.Got
		c.hold("repaired", len(s.Gaps) == 0, "it still has the gaps %v", s.Gaps)
		c.hold("repaired", len(s.Refused) == 0, "it still refuses %d final blocks: %.300s", len(s.Refused), encode(s.Refused))
		c.hold("verdicts", s.Banned == 0, "it has banned %d honest peers", s.Banned)
	}
}

var (
	alarm        = regexp.MustCompile(`(?m)^.*level=(WARN|ERROR).*$`)
	namesDamage  = regexp.MustCompile(`damaged|corrupt`)
	namesVerdict = regexp.MustCompile(`invalid block|has halted`)
)

// complaints checks a process's warnings: it names the files that it has lost, calls no
// sound disk damaged, and calls none of a devnet's blocks invalid.
func (c *checker) complaints(l *life) {
	c.node, c.when = l.Node, l.End
	for _, line := range l.Alarms {
		c.hold("verdicts", !namesVerdict.MatchString(line), "%.300s", line)
	}
	if !l.damaged(l.End) && l.Fault != diskFails {
		i := slices.IndexFunc(l.Alarms, namesDamage.MatchString)
		c.hold("sound", i < 0, "on a sound disk: %.500s", strings.Join(l.Alarms[max(i, 0):], "\n"))
	}
	if l.Lost != "" && len(c.heads[l]) > 0 {
		c.hold("reported", strings.Contains(strings.Join(l.Alarms, "\n"), l.Lost), "it did not say that %s is lost", l.Lost)
	}
}
