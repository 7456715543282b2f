package datagram

import "time"

// This file gives the answers of a peer without this transport their turn at the uplink. They leave by the connection's
// stream, where only the kernel would share the link out: by connections, ahead of new blocks, and whatever the cap.

// pacedFor is how long after the node's last piece those answers keep to the uplink's estimate. It spans a few blocks.
const pacedFor = 2 * activeFor

// plainAnswer is the next bytes of a stream of answers, which wait for their turn.
type plainAnswer struct {
	bytes   int // zero if none wait
	backlog int // with those behind them
	turn    uint64
	release func()
}

// AwaitTurn calls release once the uplink has room for some bytes of a stream, in which a backlog waits.
// It must not be called again before that, and release must not call the transport.
func (l *Link) AwaitTurn(now time.Duration, bytes, backlog int, release func()) {
	n, p := l.node, &l.out.plain
	// A stream has no reports, so it cannot correct an estimate that is too low. One that is only a guess, or protects nothing, is not used.
	measured := n.up.Overflows() > 0 || n.up.NearlyFull(now)
	if l.closed || (!n.cap.isSet() && (!measured || now-n.up.sentAt > pacedFor)) {
		release()
		return
	}
	*p = plainAnswer{bytes, backlog, max(p.turn, n.historyTurn) + uint64(bytes), release}
	l.touch()
}

// releasePlain charges for the bytes whose turn has come.
func (l *Link) releasePlain(now time.Duration) {
	n, p := l.node, l.out.plain
	l.out.plain = plainAnswer{turn: p.turn}
	n.up.spend(now, p.bytes, true)
	n.up.unlogged += p.bytes
	n.cap.spend(now, p.bytes, true)
	n.historyTurn = max(n.historyTurn, p.turn)
	if n.tip.len() > 0 {
		n.historyCredit.Spend(float64(p.bytes))
	}
	p.release()
}
