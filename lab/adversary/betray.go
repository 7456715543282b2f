package adversary

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim/gossipsub"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

const (
	defaultDelay = 300 * time.Millisecond
	defaultDrip  = 400_000 // bits a second: a full chunk in a sixth of a second
	// skimped is a share of chunks that a peer can usually drop and still
	// deliver more than it withholds.
	skimped     = 0.4
	boastedKbps = 2_000_000
	feignedKbps = 200
	// One block in each tokenGap keeps up a name as a supplier.
	tokenGap = 30 * time.Second
	// maxDripWait bounds the queue of a drip.
	maxDripWait = 30 * time.Second
)

// betray handles every message from the honest core to a victim.
func (a *Adversary) betray(c *contact, m wire.Message, send func(wire.Message)) {
	if announce, ok := m.(*wire.Announce); ok {
		a.announcing(c, announce.Header)
	}
	if a.withholds(c, m) {
		return
	}
	m = a.falsify(c, m)
	var wait time.Duration
	if a.does(scenario.Delay) && (carriesData(m) || m.Kind() == wire.KindAnnounce || m.Kind() == wire.KindNoncePath) {
		wait = cmp.Or(a.attack.Delay, defaultDelay)
	}
	if a.does(scenario.HoldPaths) && m.Kind() == wire.KindNoncePath {
		wait = cmp.Or(a.attack.Delay, defaultHold)
	}
	if now := a.env.Now(); a.does(scenario.Drip) && carriesData(m) {
		seconds := float64(8*wire.Size(m)) / float64(cmp.Or(a.attack.Rate, defaultDrip))
		wait += max(c.freeAt.Sub(now), 0)
		if wait > maxDripWait {
			return
		}
		wait += time.Duration(seconds * float64(time.Second))
		c.freeAt = now.Add(wait)
	}
	if wait == 0 {
		send(m)
	} else {
		a.env.After(wait, func() { send(m) })
	}
}

func carriesData(m wire.Message) bool {
	return m.Kind() == wire.KindChunk || m.Kind().Stream() == wire.Bulk
}

func (a *Adversary) withholds(c *contact, m wire.Message) bool {
	switch m.Kind() {
	case wire.KindChunk:
		skimps := a.does(scenario.Skimp) && a.env.Rand().Float64() < skimped
		return skimps || a.does(scenario.Withhold) || a.does(scenario.AnnounceWithhold) || a.servesOrphan() || a.picksOn(c, m.(*wire.Chunk).Chunk)
	case wire.KindPayloads:
		if now := a.env.Now(); a.does(scenario.TokenBlocks) && now.Sub(c.tokenAt) >= tokenGap {
			c.tokenAt = now
			return false
		}
		large := a.does(scenario.WithholdLarge) && wire.Size(m) >= largeBytes
		return large || a.does(scenario.Withhold) || a.does(scenario.AnnounceWithhold)
	case gossipsub.KindBlock, wire.KindSnapshot, wire.KindDecline, wire.KindRefusal:
		return a.does(scenario.Withhold) || a.does(scenario.AnnounceWithhold)
	case wire.KindAnnounce, wire.KindFinality:
		return a.does(scenario.Withhold) || a.servesOrphan()
	case wire.KindNoncePath:
		return a.does(scenario.Withhold) || a.servesOrphan() || a.does(scenario.DropNonces)
	case wire.KindHeaders, wire.KindOffer:
		return a.does(scenario.Withhold)
	case wire.KindGrant:
		return a.does(scenario.FalseCapacity)
	}
	return false
}

// announcing adds to the news of a block, whether or not that is then sent.
func (a *Adversary) announcing(c *contact, h *chain.Header) {
	if a.servesOrphan() {
		a.env.Send(c.Peer, &wire.Announce{Header: a.memory.orphan})
	}
	if a.does(scenario.Replay) {
		a.replay(c)
	}
}

// falsify returns a changed copy of m, or m itself.
func (a *Adversary) falsify(c *contact, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Subscribe:
		if a.subscribesToAll() {
			return a.leechFrom(c, m.Serial)
		}
	case *wire.Offer:
		return a.falseOffer(m)
	case *wire.NoncePath:
		if a.does(scenario.PadPaths) {
			return a.unbury(c, m)
		}
	case *wire.Status:
		return a.falseStatus(m)
	case *wire.Snapshot:
		if a.does(scenario.OmitKeys) {
			return a.omitKey(m)
		}
	case *wire.Holders:
		if a.does(scenario.PoisonAddresses) && len(a.cfg.Roster.allies) > 0 {
			lie := &wire.Holders{ID: m.ID, Holders: make([]wire.Holder, wire.MaxHolders)}
			for i := range lie.Holders {
				lie.Holders[i].Address = a.cfg.Roster.addresses[a.pick(a.cfg.Roster.allies)]
			}
			return lie
		}
	}
	if a.does(scenario.Corrupt) {
		return corrupt(m)
	}
	return m
}

// omitKey leaves one key out of a chunk of state, which stays well formed.
func (a *Adversary) omitKey(m *wire.Snapshot) *wire.Snapshot {
	chunk, err := proof.DecodeChunk(m.Chunk)
	if err != nil || len(chunk.Entries) == 0 {
		return m
	}
	writes := slices.Collect(chunk.Writes())
	omitted := a.env.Rand().IntN(len(writes))
	chunk.Entries = nil
	for _, w := range slices.Delete(writes, omitted, omitted+1) {
		chunk.Entries = proof.AppendEntry(chunk.Entries, w.Key, w.Value)
	}
	return &wire.Snapshot{ID: m.ID, Block: m.Block, Chunk: chunk.Encode()}
}

// appetite is how many stripes a leech asks of each victim.
func (a *Adversary) appetite() int { return cmp.Or(a.attack.Stripes, segment.Chunks) }

// leechFrom subscribes to every stripe. If the attack names a number, the leech passes
// for an honest child instead: it works up to that many by asking only for what is offered.
func (a *Adversary) leechFrom(c *contact, serial uint32) *wire.Subscribe {
	if a.attack.Stripes == 0 {
		return &wire.Subscribe{Serial: serial, Stripes: segment.All}
	}
	for i := a.cfg.Index; c.spare > 0 && c.taken.Len() < a.attack.Stripes; i++ {
		if stripe := i % segment.Chunks; !c.taken.Has(stripe) {
			c.taken |= segment.Only(stripe)
			c.spare--
		}
	}
	return &wire.Subscribe{Serial: serial, Stripes: c.taken}
}

func (a *Adversary) falseOffer(m *wire.Offer) *wire.Offer {
	lie := *m
	if a.does(scenario.FalseCapacity) {
		// It has every stripe a little before its true first, over an idle, huge uplink.
		lie.Ready, lie.Whole, lie.BaseMs = [segment.Chunks]wire.Delay{}, 0, m.BaseMs-100
		lie.UploadKbps = boastedKbps
		lie.Load = 0
		lie.Spare = segment.Chunks
		lie.Following = true
	}
	if a.does(scenario.Hoard) {
		lie.UploadKbps = boastedKbps
	}
	if a.does(scenario.FeignAway) {
		lie.Following = false
	}
	if a.does(scenario.FeignThin) {
		lie.UploadKbps = feignedKbps
	}
	if a.does(scenario.Backdate) {
		lie.BaseMs -= cmp.Or(a.attack.Delay, defaultBackdate).Milliseconds()
	}
	a.pose(&lie)
	return &lie
}

func (a *Adversary) falseStatus(m *wire.Status) wire.Message {
	lie := *m
	if a.does(scenario.Withhold) {
		lie.Best, lie.Certificate = nil, nil
	}
	if a.servesOrphan() {
		held := wire.Span{First: 1, Last: a.memory.orphan.Height}
		lie = wire.Status{Best: a.memory.orphan, Headers: held, Blocks: []wire.Span{held}}
	}
	if a.does(scenario.FalseTip) {
		lie.Headers = wire.Span{First: 1, Last: math.MaxInt64}
		lie.Blocks, lie.Following, lie.Archive = []wire.Span{lie.Headers}, true, false
	}
	return &lie
}

func corrupt(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Chunk:
		if bad, err := segment.DecodeChunk(flipped(m.Chunk.Encode())); err == nil {
			return &wire.Chunk{Chunk: bad}
		}
	case *wire.Headers:
		lie := &wire.Headers{ID: m.ID, Headers: slices.Clone(m.Headers)}
		if n := len(m.Headers); n > 0 {
			// The last bytes are the signature's, so the header keeps its hash.
			if bad, err := chain.DecodeHeader(flipped(m.Headers[n/2].Encode())); err == nil {
				lie.Headers[n/2] = bad
			}
		}
		return lie
	case *wire.Payloads:
		lie := &wire.Payloads{ID: m.ID, Bodies: slices.Clone(m.Bodies), Diffs: slices.Clone(m.Diffs)}
		if n := len(m.Diffs); n > 0 {
			lie.Diffs[n-1] = chain.DiffOf(flipped(m.Diffs[n-1].Bytes()))
		} else if n := len(m.Bodies); n > 0 {
			lie.Bodies[n-1] = chain.BodyOf(flipped(m.Bodies[n-1].Bytes()))
		}
		return lie
	case *wire.Snapshot:
		return &wire.Snapshot{ID: m.ID, Block: m.Block, Chunk: flipped(m.Chunk)}
	case *wire.NoncePath:
		lie := *m
		lie.Final.Height--
		return &lie
	}
	return m
}

func flipped(b []byte) []byte {
	if len(b) == 0 {
		return []byte{1}
	}
	b = slices.Clone(b)
	b[max(len(b)-2, 0)] ^= 1
	return b
}
