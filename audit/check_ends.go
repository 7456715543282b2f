package main

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

var (
	crashed   = regexp.MustCompile(`(?m)^(panic: |fatal error: |goroutine \d+ .*\[)`)
	namesDisk = regexp.MustCompile(`(?i)no space|disk\b|input/output|read-only`)
)

// diskExitCodes are those of a full disk and a failed one, from docs/operating.md.
var diskExitCodes = []int{73, 74}

// exits checks that a process ended only when it had to, and then cleanly.
func (c *checker) exits(l *life) {
	c.node, c.when = l.Node, l.End
	lines := strings.Split(strings.TrimSpace(l.Output), "\n")
	last := lines[len(lines)-1]
	c.hold("exits", !crashed.MatchString(l.Output), "it crashed: %.300s", l.Output)
	if l.Fault == diskFails || l.Fault == diskFills {
		c.hold("exits", !l.Quit || (slices.Contains(diskExitCodes, l.ExitCode) && namesDisk.MatchString(last)), "when the %s it exited with %d: %s", l.Fault, l.ExitCode, last)
	} else {
		c.hold("exits", !l.Quit, "it ended by itself: %s", last)
	}
	if l.Fault == "stop" || l.Signal == syscall.SIGTERM {
		// A process dies of the signal until it has set its handler, which it does before it logs anything.
		tooEarly := l.DiedOf == syscall.SIGTERM && !strings.Contains(l.Output, "level=")
		c.hold("exits", l.ExitCode == 0 || tooEarly, "SIGTERM made it exit with %d, or die of signal %d: %s", l.ExitCode, l.DiedOf, last)
	}
}

// claims returns the blocks that each process showed anyone as applied, up to its last breath.
func (c *checker) claims() map[*life]map[*link]bool {
	claims := map[*life]map[*link]bool{}
	claim := func(node int, sent, got int64, id blob) {
		var by *life
		for _, l := range c.Lives {
			if l.Node == node && l.Start <= got {
				by = l
			}
		}
		if by == nil || by.Start > sent || c.links[id] == nil {
			return
		}
		if claims[by] == nil {
			claims[by] = map[*link]bool{}
		}
		claims[by][c.links[id]] = true
	}
	for i, p := range c.Probes {
		claim(p.Node, p.Ask.Sent, p.Ask.Got, c.answeredAt[i])
		if v := c.view(p.After); v != nil {
			claim(p.Node, v.Sent, v.Got, v.Head.Hash)
		}
	}
	for _, s := range c.Streams {
		for _, raw := range s.Notes {
			var head ref
			_ = json.Unmarshal(raw, &head) // stream judges its shape
			claim(s.Node, s.Open.From, s.Open.From, head.Hash)
		}
	}
	return claims
}

// survival holds the first status after each restart to all that was claimed from the same disk.
func (c *checker) survival() {
	claims, owed := c.claims(), map[int][]*link{}
	for _, l := range c.Lives {
		if l.Disk != "kept" {
			owed[l.Node] = nil
		}
		if heads := c.heads[l]; len(heads) > 0 {
			c.node, c.when = l.Node, heads[0].Got
			for _, claimed := range owed[l.Node] {
				c.hold("survives", l.rebuilding(heads[0]) || c.mayFollow(claimed, heads[0].head, heads[0].Got), "it had shown %v, and came back at %v", claimed.ref, heads[0].Head)
			}
			owed[l.Node] = nil
		}
		for claimed := range claims[l] {
			owed[l.Node] = append(owed[l.Node], claimed)
		}
	}
}

// spills checks that a run meant to strike amid spilled windows did, and that
// the port then opened without waiting for one to be replayed.
func (c *checker) spills() {
	struck, last := false, map[int]*life{}
	for _, l := range c.Lives {
		c.node, c.when = l.Node, l.Start
		if was := last[l.Node]; was != nil && was.Spilling && l.Disk == "kept" {
			struck = true
			by := l.Start + followMs
			opened := len(c.heads[l]) > 0 && c.heads[l][0].Got < by
			c.hold("spills", opened || l.End < by || l.undisturbed(by) < followMs, "no status %d ms after a start amid spilled windows", followMs)
		}
		last[l.Node] = l
	}
	if c.AimedAtSpills {
		c.hold("spills", struck, "no fault struck amid a spilled window")
	}
}
