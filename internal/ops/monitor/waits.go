package monitor

import "time"

// waits says for how long things have stood as they do, which no one sample shows.
type waits struct {
	headSince time.Time
	// workedAt is when a large window of blocks last showed progress.
	workedAt time.Time
	// unseenSince is when Chain.UnseenCertified last changed, or the node last had no peer to ask for it.
	unseenSince time.Time
	// tipSince is when the node last lacked peers or was behind, and tipFrom the highest block that it knew of then.
	tipSince time.Time
	tipFrom  uint64
	// refusingSince is when the machine had last refused no packet for settleTime, or else its first refusal after that.
	refusingSince time.Time
}

func (w *waits) follow(before, now Sample) {
	first, alone := before.Chain.Head == nil, now.peers() == 0
	if first || now.Chain.Head.Ref() != before.Chain.Head.Ref() {
		w.headSince = now.At
	}
	if now.Chain.Window.Share != before.Chain.Window.Share {
		w.workedAt = now.At
	}
	if alone || now.Chain.UnseenCertified != before.Chain.UnseenCertified {
		w.unseenSince = now.At
	}
	if r := before.UDP.Refused; r.Count == 0 || r.Ago > settleTime {
		w.refusingSince = now.At
	}
	if first || alone || !now.atTip() {
		w.tipSince, w.tipFrom = now.At, max(now.Chain.Head.Height, now.Chain.Target.Height)
	}
}

func (s Sample) peers() int { return s.Peers.Inbound + s.Peers.Outbound }

// atTip lets the node lack the newest block that it knows of.
func (s Sample) atTip() bool { return s.Chain.Target.Height <= s.Chain.Head.Height+1 }
