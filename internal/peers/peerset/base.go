package peerset

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// base is what all the parts of a Set share.
type base struct {
	env      machine.Env
	cfg      Config
	slots    slots
	book     *addrbook.Book
	pins     pins
	tip      tipWatch
	gain     gainWatch
	keys     keyState
	counters Counters
	// proofs is what Config.Unproved said at the last tick.
	proofs struct{ starvedFor, answerTime time.Duration }

	// Only the Set changes these three.
	running         bool
	started, ticked time.Time

	lines tokenbucket.Bucket // of the log
}

func newBase(env machine.Env, cfg Config) *base {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	b := &base{env: env, cfg: cfg, slots: slotsFor(cfg.MaxPeers), book: addrbook.New(cfg.Groups, env.Rand())}
	b.gain.tip = &b.tip
	for _, a := range cfg.Pins {
		b.pins.add(a)
	}
	return b
}

// unproved reports that blocks come, and that no peer has brought a proof that they are new.
func (b *base) unproved() bool { return b.proofs.starvedFor > 0 }

// known counts the addresses in the book.
func (b *base) known() int {
	untried, tried := b.book.Len()
	return untried + tried
}

// jitter spreads d by half either way, so that nodes do not act in step.
func (b *base) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(b.env.Rand().Int64N(int64(d)+1))
}

// pick chooses by chance from a list that is not empty.
func (b *base) pick(list []*conn) *conn { return list[b.env.Rand().IntN(len(list))] }

func (b *base) shuffle(list []*conn) {
	b.env.Rand().Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}

// log is for events that peers can cause, and so is rate-limited.
func (b *base) log(msg string, args ...any) {
	// Defence: log lines are rate-limited (CVE-2025-54605).
	// Defence: a real node's log stays small under a flood.
	if b.lines.Allow(b.ticked, lineLimit) {
		b.cfg.Log.Info(msg, args...)
	}
}

func without[T comparable](list []T, v T) []T {
	if i := slices.Index(list, v); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}

// appendRecent keeps the latest entries of a list, up to a limit.
func appendRecent[T any](list []T, v T, limit int) []T {
	return append(list[max(len(list)+1-limit, 0):], v)
}

// fingerprint stands for an id where a rare mistake does no harm.
func fingerprint(id wire.PeerID) uint32 { return binary.BigEndian.Uint32(id[:]) }
