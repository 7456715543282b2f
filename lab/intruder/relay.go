package intruder

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// These abuse the relay's messages, and answers. Each goes on until the connection ends.

// subscription asks for three stripes, of which the last is in a later tier than the others.
func subscription(serial uint64, stripe int) wire.Message {
	var stripes segment.Set
	for i := range 3 {
		stripes |= segment.Only((stripe + 21*i) % segment.Chunks)
	}
	return &wire.Subscribe{Serial: uint32(serial), Stripes: stripes}
}

// Sip subscribes without upgrading, so that its chunks wait in the live stream, which it reads slowly.
func (c *Conn) Sip(stripe int) {
	c.Slow.Store(true)
	c.every(100*time.Millisecond, func(serial uint64) []wire.Message {
		return []wire.Message{subscription(serial, stripe)}
	})
}

// Fidget sends 900 of the relay's messages a second, with extreme values. Each moves
// all its stripes back to the newest block's first segment, or needs an answer.
func (c *Conn) Fidget() {
	extremes := []int64{math.MinInt64, -1, 0, time.Now().UnixMilli(), math.MaxInt64}
	extreme := func() int64 { return extremes[rand.N(len(extremes))] }
	serial := uint32(0)
	c.every(100*time.Millisecond, func(uint64) (batch []wire.Message) {
		h := c.announced.Load()
		if h == nil {
			return []wire.Message{&wire.WantHeader{}}
		}
		for range 15 {
			serial++
			id := segment.ID{Attempt: h.Attempt, Index: uint16(serial % 4)}
			batch = append(batch,
				&wire.Subscribe{Serial: serial, Stripes: segment.Set(rand.Uint64()), Since: segment.ID{Attempt: h.Attempt}},
				&wire.Offer{
					Serial: serial, Weight: uint64(extreme()), UploadKbps: uint32(extreme()), Load: uint16(extreme()),
					Spare: math.MaxUint8, Following: true, ClockMs: extreme(), BaseMs: extreme(),
				},
				&wire.Grant{Serial: serial, Subscribe: math.MaxUint32, Stripes: segment.Set(rand.Uint64())},
				&wire.Pull{Segment: id, Stripes: segment.All, Count: math.MaxUint8},
				&wire.Done{Segment: segment.ID{Attempt: h.Attempt, Index: uint16(serial % 64)}},
				&wire.Announce{Header: h},
			)
		}
		return batch
	})
}

// Bomb sends compressed answers that nobody has asked for, each with as many parts to
// hash as may be. The first gets it banned, and the rest are on their way by then.
func (c *Conn) Bomb() {
	const answers = 2000
	c.Rude.Store(true)
	m := &wire.Payloads{ID: 1}
	for range wire.MaxWants {
		m.Bodies, m.Diffs = append(m.Bodies, chain.BodyOf(nil)), append(m.Diffs, chain.DiffOf(nil))
	}
	m.Compress()
	frame := Frame(m)
	frames := make([]byte, 0, answers*len(frame))
	for range answers {
		frames = append(frames, frame...)
	}
	c.Write(wire.Bulk, frames)
	<-c.Done()
}
