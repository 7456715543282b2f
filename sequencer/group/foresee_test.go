package group

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// wire is a leader's bursts and one member's inbox, with no socket between them.
type wire struct {
	bursts
	to      *receiver
	in      *inbox
	members roster
}

func newWire(t *testing.T, joins bool) *wire {
	w := &wire{in: newInbox(), members: roster{{Member: Member{Key: make([]byte, 32), Address: "member:1"}}}}
	w.to = &receiver{rate: rate{mbit: leastMbit}, member: w.members[0].Member, key: w.in.key.Load().secret, level: true, joins: joins}
	w.group, w.pacer, w.receivers = &Group{core: &core{ctx: t.Context()}}, newPacer(nil), map[string]*receiver{"member": w.to}
	w.in.patience = time.Minute
	return w
}

// deliver returns how many bytes have been waiting to leave.
func (w *wire) deliver() (sent int) {
	for len(w.queue) > 0 {
		s := <-w.queue
		p := newParcel(s.id, len(s.entry))
		p.fill(s.entry)
		for i := range p.pieces() {
			w.in.open(p.seal(nil, s.sealer, i))
		}
		s.done()
		sent += len(s.entry)
	}
	return sent
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func TestAnEntryArrivesWholeWhateverWasForeseenAndRightHintsAreSentOnce(t *testing.T) {
	const large = 2 * leastBurstBytes
	head, a, b, tail, other := randomBytes(300), randomBytes(large), randomBytes(large), randomBytes(5), randomBytes(large)
	entry := slices.Concat(head, a, b, tail)
	for name, c := range map[string]struct {
		hints     [][]byte
		old, aged bool
		late      int // bytes that leave only with the entry
	}{
		"none":                     {late: len(entry)},
		"all":                      {hints: [][]byte{a, b, tail}, late: len(head)},
		"after an abandoned block": {hints: [][]byte{other, a, b, tail}, late: len(head)},
		"only the end":             {hints: [][]byte{b, tail}, late: len(head) + large},
		"a wrong middle":           {hints: [][]byte{a, other, tail}, late: len(entry) - len(tail)},
		"no end":                   {hints: [][]byte{a, b}, late: len(entry)},
		"too long ago to repair":   {hints: [][]byte{a, b, tail}, aged: true, late: len(entry)},
		"to an earlier release":    {hints: [][]byte{a, b, tail}, old: true, late: len(entry)},
	} {
		testmark.OnFakeClock(t, func(t *testing.T) {
			w := newWire(t, !c.old)
			for _, hint := range c.hints {
				w.foresee(hint, w.members)
			}
			if w.deliver(); c.aged {
				time.Sleep(repairTime)
			}
			w.sendAhead(entry, w.members)
			late := w.deliver()
			m := w.abridge("member", &raft.AppendEntriesRequest{Entries: []*raft.Log{{Data: entry}}})
			got := m.Entries[0]
			if late += len(got.Data); late != c.late || (c.old && len(got.Extensions) != len(parcelID{})) {
				t.Errorf("%s: %d bytes left with the entry, and not %d; it names %x", name, late, c.late, got.Extensions)
			}
			if err := w.in.restore(m); err != nil || !bytes.Equal(got.Data, entry) {
				t.Errorf("%s: another entry has come; %v", name, err)
			}
		})
	}
}

func TestABuilderThatAbandonsMostBlocksWastesLittleOfTheUplink(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		const blocks = 10 // in one wastePause
		w, part, entry, sent := newWire(t, true), randomBytes(chain.MaxPayloadBytes/4), randomBytes(leastBurstBytes), 0
		for range blocks {
			for range 20 {
				w.foresee(part, w.members)
			}
			w.sendAhead(entry, w.members)
			sent += w.deliver() - len(entry)
			time.Sleep(wastePause / blocks)
		}
		if w.foresee(part, w.members); sent > chain.MaxPayloadBytes || w.deliver() == 0 {
			t.Errorf("it has wasted %d bytes, or foresees no more", sent)
		}
	})
}

func TestNothingIsForeseenToAMachineThatHasLeftTheGroup(t *testing.T) {
	w := newWire(t, true)
	if w.foresee(randomBytes(leastBurstBytes), nil); w.deliver() > 0 {
		t.Error("it was sent a part")
	}
}

func TestTheLostParcelsOfOneEntryCountOnceAgainstTheRate(t *testing.T) {
	w := newWire(t, true)
	w.to.rate = rate{mbit: 1000, clean: cleanBursts + 1}
	for _, want := range []int{1000, 500} {
		a, b := randomBytes(leastBurstBytes), randomBytes(leastBurstBytes)
		w.foresee(a, w.members)
		w.foresee(b, w.members)
		w.sendAhead(slices.Concat(a, b), w.members)
		w.deliver()
		for _, lost := range w.to.kept[len(w.to.kept)-2:] {
			w.takeRequest(lost.id[:])
		}
		if w.to.mbit != want {
			t.Errorf("the rate is %d, and not %d", w.to.mbit, want)
		}
	}
}

func TestParcelsThatNoMessageNamesTakeBoundedMemory(t *testing.T) {
	in, held := newInbox(), 0
	for n := range 2 * maxParcelBytes / maxEntryBytes {
		in.add(arrival{id: parcelID{byte(n)}, length: maxEntryBytes}, true)
	}
	for _, s := range in.parcels {
		held += len(s.bytes)
	}
	if held > maxParcelBytes || held < maxParcelBytes/2 {
		t.Errorf("it holds %d bytes", held)
	}
}

func TestAForeseenBlockCommitsWithNoFurtherDatagram(t *testing.T) {
	testmark.Slow(t)
	c, lossEvery := newBurstingCluster(t, 3, someLosses)
	c.keepSetting(giveRate)
	withoutTCP := c.foundMetered()
	c.eventually("a block commits from what had come before", func() bool {
		if lossEvery.Store(someLosses); !withoutTCP() {
			return false
		}
		leader, others := c.roles()
		e := c.nextEntry(leader.group())
		leader.group().Foresee(e.Blocks[0].Body.Bytes())
		var part *assembly
		in := &others[0].group().inbox
		look := func(holds func() bool) bool {
			in.mu.Lock()
			defer in.mu.Unlock()
			return holds()
		}
		leader.group().briefly(func() bool {
			return look(func() bool {
				i := slices.IndexFunc(in.parcels, func(s *assembly) bool { return s.isWhole() && bytes.HasPrefix(s.bytes, e.Blocks[0].Body.Bytes()) })
				if i >= 0 {
					part = in.parcels[i]
				}
				return part != nil
			})
		})
		lossEvery.Store(1)
		err := c.record(e, leader.group().Append(e))
		c.settle()
		return err == nil && part != nil && look(func() bool { return part.bytes == nil }) // which shows that it was used
	})
}
