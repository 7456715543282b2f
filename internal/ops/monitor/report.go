package monitor

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/version"
)

// Rates are taken over several blocks, since each arrives in a burst.
const (
	trafficSeconds = 10
	copiesSeconds  = 60
)

// StatusOf is the result of tessel_status.
func StatusOf(c stages.Status, peers api.PeerCounts, addresses []string) api.Status {
	if c.Mode == stages.Syncing && peers == (api.PeerCounts{}) {
		waitingFor, _, _ := strings.Cut(c.Reason, "; ") // the rest is advice for a node that has peers
		c.Reason = "no peer is connected; " + waitingFor
	}
	// The stages count on the best chain, which in a reorg forks below the head.
	// The head's own chain is saved all the same.
	head := c.Head.Height
	var gaps []api.Span
	for _, gap := range c.Gaps {
		gaps = append(gaps, api.Span(gap))
	}
	var rules chain.RecordID
	var finalityKey chain.Bytes
	if c.Genesis != nil {
		rules, finalityKey = c.Genesis.Record().ID(), chain.Bytes(c.Genesis.CurrentFinalityKey())
	}
	return api.Status{
		Rules:     rules.Number,
		RulesHash: rules.Hash,
		State:     api.State(c.Mode),
		Reason:    c.Reason,
		Stale:     c.Stale,
		Unproved:  c.Unproved,
		Head:      c.Head.Ref(),
		Finalized: c.Finalized.Ref(),
		Base:      c.Base,
		Saved:     api.Saved{Headers: max(c.Saved.Headers, head), Bodies: max(c.Saved.Bodies, head), Diffs: max(c.Saved.Diffs, head)},
		Best:      api.TipOf(cmp.Or(c.Heaviest, c.Head)),
		Certified: c.TopFinal,
		Gaps:      gaps,
		Peers:     peers,
		Addresses: addresses,

		FinalityKey: finalityKey,
	}
}

func (m *Monitor) report(private bool) api.Report { return m.complete(m.summary(), private) }

// summary is the private report without its lists of peers, which are most of its cost.
func (m *Monitor) summary() api.Report {
	s := m.latest
	r := api.Report{
		Status:         StatusOf(s.Chain, api.PeerCounts{Inbound: s.Peers.Inbound, Outbound: s.Peers.Outbound}, s.Addresses),
		Version:        version.String(),
		ID:             m.facts.ID,
		ChainID:        m.facts.Genesis.ChainID,
		Network:        m.facts.Genesis.Hash(),
		TimeMs:         unixMs(s.At),
		StartedMs:      unixMs(m.first.At),
		HeadTimeMs:     s.Chain.Head.TimeMs,
		HeadAgeMs:      uint64(s.Chain.HeadAge.Milliseconds()),
		Target:         s.Chain.Target,
		Lag:            m.timeline.lag(core.Answerable, s.At.Add(-lagWindow)),
		Reachability:   string(s.Peers.Reachability),
		KnownAddresses: s.Peers.NewAddresses + s.Peers.TriedAddresses,
		Banned:         len(s.Peers.Bans),
		Reorgs:         m.timeline.recentReorgs(),
	}
	r.Isolated, r.Settling = s.Isolated, s.Settling
	r.Stages, r.EtaMs = m.progress.stages(s)

	ago := func(seconds int) second { return m.seconds[max(0, len(m.seconds)-1-seconds)] }
	now, then := ago(0), ago(copiesSeconds)
	r.Traffic = now.since(ago(trafficSeconds))
	if now.blocks > then.blocks && now.in > then.in {
		r.Copies = new(float64(now.in-then.in) / float64(now.blocks-then.blocks))
	}
	if s.Disk.TotalBytes > 0 {
		r.DiskFreeBytes = &s.Disk.FreeBytes
	}

	dated := m.lateness.datedFrom(s.At)
	r.Findings = diagnose(evidence{Facts: m.facts, Sample: s, first: m.first, lag: m.timeline.lag(core.Answerable, dated), saveTime: m.timeline.usualSaveTime(), losing: m.progress.losing(),
		diskLackingBytes: m.disk.lackingBytes(), waits: m.waits, late: m.lateness.byStep(), cpu: m.cpu.lately(),
		usualSteps: m.timeline.usualSteps(dated), rates: now.ratesSince(ago(int(lateWindow / time.Second)))})
	return r
}

// complete takes over a summary.
func (m *Monitor) complete(r api.Report, private bool) api.Report {
	s := &m.latest
	r.Connections = connections(s.Peers.Peers, private)
	if private {
		for _, ban := range s.Peers.Bans {
			r.Bans = append(r.Bans, api.Ban{ID: p2p.LibP2PID(ban.ID).String(), Reason: ban.Reason, UntilMs: unixMs(ban.Until)})
		}
	} else {
		for i := range r.Findings {
			r.Findings[i].Detail = ""
		}
	}
	return r
}

func connections(peers []peerset.PeerStatus, private bool) []api.Peer {
	out, numbers := make([]api.Peer, len(peers)), map[string]string{}
	for i, p := range peers {
		if numbers[p.Group] == "" {
			numbers[p.Group] = strconv.Itoa(len(numbers) + 1)
		}
		out[i] = api.Peer{
			Direction: "inbound", Transport: "quic", Slot: p.Slot, Group: numbers[p.Group], RTTMs: milliseconds(p.RTT),
			Direct: p.Direct, Version: p.Version, Head: p.Head,
			AgeMs: uint64(p.Age.Milliseconds()), Score: p.Score, ServedBytes: p.ServedBytes, Reasons: p.Reasons,
		}
		if p.Outbound {
			out[i].Direction = "outbound"
		}
		if p.TCP {
			out[i].Transport = "tcp"
		}
		if private {
			out[i].ID = p2p.LibP2PID(p.ID).String()
			out[i].Address = p.Remote.String()
			out[i].Group = p.Group
		}
	}
	return out
}
