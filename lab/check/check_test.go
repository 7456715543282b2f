package check

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

func TestTheTreeGivesThePublishedRoots(t *testing.T) {
	for pairs, want := range map[int]string{
		2:    "0x9f784e75a33c53120319786d25dcabb37338d1fc0ac7bb494704cb5618b69a32",
		1000: "0x7977fcfa44d7891d503c4f164829836787905340e6b4ee01473f6a10afff0ecc",
	} {
		var writes []chain.Write
		for i := range pairs {
			writes = append(writes, chain.Write{Key: fmt.Append(nil, "key", i), Value: fmt.Append(nil, "value", i)})
		}
		s := newStory()
		// A key that is made and deleted, and a rival branch, must leave no trace.
		first := s.sign(s.a[0], chain.Write{Key: []byte("gone"), Value: []byte{1}})
		s.c.chain.state.rootAt(s.block(s.sign(first, chain.Write{Key: []byte("rival"), Value: []byte{1}})))
		last := s.sign(first, append(writes, chain.Write{Key: []byte("gone")})...)
		if got := s.c.chain.state.rootAt(s.block(last)); got.String() != want {
			t.Errorf("%d pairs give %s", pairs, got)
		}
	}
}

// story is a chain a[0..10], all signed at time zero, and one node that started before.
type story struct {
	refchain.Network
	*Node
	a   []*chain.Header
	now time.Duration
	// intervalMs is between the dates of the blocks that are signed next. No two
	// are alike, so that siblings differ.
	intervalMs uint64
	challenge  chain.Challenge // of those blocks
}

func newStory() *story {
	s := &story{Network: refchain.NewNetwork(1), intervalMs: 2000, challenge: chain.Challenge{1}}
	s.Node = New(Config{Genesis: s.Genesis}).Node(NodeConfig{})
	s.a = s.branch(s.Genesis.Block().Header, 10)
	s.Started(-time.Second, DiskKept)
	return s
}

func (s *story) block(h *chain.Header) *block { return s.c.chain.byHash[h.Hash()] }

// sign gives every block the empty state's root, which is right if it has no writes.
func (s *story) sign(parent *chain.Header, writes ...chain.Write) *chain.Header {
	s.intervalMs++
	diff := chain.NewDiff(writes)
	body := chain.NewBody(nil, diff)
	h := (&chain.Fields{
		Network: parent.Child().Network, Height: parent.Height + 1, Parent: parent.Hash(), Weight: parent.Weight + 1, TimeMs: parent.TimeMs + s.intervalMs,
		BodyHash: body.Hash(), BodyLen: uint32(len(body.Bytes())), DiffHash: diff.Hash(), DiffLen: uint32(len(diff.Bytes())),
		Attempt: rand.Uint64(), Segments: 1, Challenge: s.challenge,
	}).Sign(s.SequencerKey)
	_ = s.c.Signed(s.now, &chain.Block{Header: h, Body: body, Diff: diff})
	return h
}

// branch starts with its parent.
func (s *story) branch(parent *chain.Header, length int) []*chain.Header {
	headers := []*chain.Header{parent}
	for i := range length {
		headers = append(headers, s.sign(headers[i]))
	}
	return headers
}

// says has the node report a status, two seconds on.
func (s *story) says(state record.State, head *chain.Header, edits ...func(*Status)) {
	status := Status{State: state, Head: head.Ref(), Headers: head.Height, Bodies: head.Height, Diffs: head.Height}
	for _, edit := range edits {
		edit(&status)
	}
	s.now += 2 * time.Second
	s.Status(s.now, status)
}

func (s *story) restarts(found Disk) {
	s.Stopped(s.now)
	s.now += time.Second
	s.Started(s.now, found)
}

func (s *story) asksFor(h *chain.Header) {
	s.now += time.Millisecond
	s.Sent(s.now, &wire.GetPayloads{ID: 1, Wants: []wire.Want{{Block: h.Ref(), Body: true}}})
}

func (s *story) probesFor(tip, answer *chain.Header, times int) {
	for range times {
		s.now += time.Millisecond
		s.Sent(s.now, &wire.GetHeaders{ID: 1, Tip: tip.Ref(), First: answer.Height, Count: 1, Probe: true})
		s.Received(s.now, &wire.Headers{ID: 1, Headers: []*chain.Header{answer}})
	}
}

func (s *story) pulls(h *chain.Header) {
	s.now += time.Millisecond
	s.Sent(s.now, &wire.Pull{Segment: segment.ID{Attempt: h.Attempt}, Stripes: segment.All, Count: 1})
}

func saved(height uint64) func(*Status) {
	return func(s *Status) { s.Headers, s.Bodies, s.Diffs = height, height, height }
}

// fetched has a status give other heights for the headers and the blocks.
func fetched(headers, blocks uint64) func(*Status) {
	return func(s *Status) { s.Headers, s.Bodies, s.Diffs = headers, blocks, blocks }
}

// fetchesAfterQuietSpell has the node stay live while nine blocks come, the first a minute after its head.
func (s *story) fetchesAfterQuietSpell(intervalMs uint64) {
	s.intervalMs = 60_000
	first := s.sign(s.a[10])
	s.intervalMs = intervalMs
	s.branch(first, 8)
	s.says(record.Live, s.a[10], fetched(19, 11))
	s.says(record.Live, s.a[10], fetched(19, 12))
}

func (s *story) commitsFor(d time.Duration) {
	s.Committing(s.now, true)
	s.now += d
	s.Committing(s.now, false)
}

// losesABlockToASlowDisk has a block arrive just too late for a commit of 5 s, and the node stop in the next.
func (s *story) losesABlockToASlowDisk(between func()) {
	s.asksFor(s.a[9])
	s.Delivered(s.now+time.Millisecond, 1, 1, 0)
	s.asksFor(s.a[10])
	s.commitsFor(5 * time.Second)
	between()
	s.Committing(s.now, true)
	s.restarts(DiskKept)
	s.asksFor(s.a[9])
}

// refusesThrough has the node refuse for a far chain, and still do so after some commits with 100 ms between them, and then 2 s.
func (s *story) refusesThrough(commits int, each time.Duration) {
	s.says(record.Live, s.a[1])
	s.says(record.Syncing, s.a[1], fetched(10, 1))
	for range commits {
		s.now += 100 * time.Millisecond
		s.commitsFor(each)
	}
	s.says(record.Syncing, s.a[1], fetched(10, 1))
}

// refusesWhileReceiving has the node refuse for a far chain for some statuses, before each of which honest peers send it bytes.
func (s *story) refusesWhileReceiving(statuses int, bytes int64) {
	for range statuses {
		s.Receiving(s.now+2*time.Second, bytes, 0)
		s.says(record.Syncing, s.a[1], fetched(10, 1))
	}
}

// refusesWhileBusy does the same, while its downlink is in use for so long in each 2 s.
func (s *story) refusesWhileBusy(statuses int, busy time.Duration) {
	s.says(record.Live, s.a[1])
	for range statuses {
		s.Receiving(s.now+2*time.Second, 0, busy)
		s.says(record.Syncing, s.a[1], fetched(10, 1))
	}
}

// refusesAmidACommit has the node refuse for a far chain for some statuses, and then for more while one commit lasts.
func (s *story) refusesAmidACommit(before, amid int) {
	s.says(record.Live, s.a[1])
	for i := range before + amid {
		if i == before {
			s.Committing(s.now, true)
		}
		s.says(record.Syncing, s.a[1], fetched(10, 1))
	}
}

func TestStories(t *testing.T) {
	const live, syncing = record.Live, record.Syncing
	for _, c := range []struct {
		name, want string // want is the start of the first violation, or empty
		tell       func(s *story)
	}{
		{"a head that heals a wrong root", "1: its head", func(s *story) {
			wrong := s.sign(s.a[10], chain.Write{Key: []byte("k"), Value: []byte("v")})
			s.says(live, s.sign(wrong, chain.Write{Key: []byte("k")}))
		}},
		{"probes that bring saved headers again and again", "2: its probes", func(s *story) {
			s.says(live, s.a[10])
			s.probesFor(s.sign(s.a[5]), s.a[4], maxOvershoots+1)
		}},
		{"probes that overshoot a few times", "", func(s *story) {
			s.says(live, s.a[10])
			s.probesFor(s.sign(s.a[5]), s.a[4], maxOvershoots)
		}},
		{"a start on a new block that covers no nonce", "3: live at", func(s *story) {
			s.restarts(DiskKept)
			s.challenge = chain.Challenge{}
			s.says(live, s.sign(s.a[10]))
		}},
		{"a start below the block that covers the nonce", "3: live at", func(s *story) {
			s.restarts(DiskKept)
			s.challenge = chain.Challenge{}
			head := s.sign(s.a[10])
			s.challenge = chain.Challenge{2}
			s.sign(head)
			s.says(live, head)
		}},
		{"a start on an old block that a wrong clock shows as new", "3: live at", func(s *story) {
			s.Skewed(-time.Hour)
			s.restarts(DiskKept)
			s.says(live, s.a[10])
		}},
		{"a start without the finality that the proof names", "3: live with", func(s *story) {
			s.c.Challenged(s.challenge, s.a[3].Ref())
			s.says(live, s.a[10])
		}},
		{"a change that was never written", "3: its changes", func(s *story) {
			s.Replica(s.now, s.a[5].Ref(), map[string][]byte{"absent": nil, "k": []byte("v")})
		}},
		{"finality without a certificate", "1: it reports", func(s *story) {
			s.says(live, s.a[5], func(st *Status) { st.Finalized = s.a[2].Ref() })
		}},
		{"a restart that loses saved blocks", "2: its saved headers", func(s *story) {
			s.says(syncing, s.a[2], saved(8))
			s.restarts(DiskKept)
			s.says(syncing, s.a[2], saved(7))
		}},
		{"live while the saved blocks of a far chain fall", "", func(s *story) {
			s.branch(s.a[3], 9)
			s.says(live, s.a[2], fetched(10, 5))
			s.says(live, s.a[2], fetched(12, 3))
			s.says(live, s.a[2], fetched(12, 3))
		}},
		{"live while they fall and then rise", "3: live at", func(s *story) {
			s.branch(s.a[3], 9)
			s.says(live, s.a[2], fetched(10, 5))
			s.says(live, s.a[2], fetched(12, 3))
			s.says(live, s.a[2], fetched(12, 4))
		}},
		{"a restart on an old disk", "", func(s *story) {
			s.says(live, s.a[8])
			s.restarts(DiskReplaced)
			s.says(syncing, s.a[2])
			s.asksFor(s.a[3])
		}},
		{"a damaged disk as an excuse for a later block", "2: it requested saved bodies again, from 11", func(s *story) {
			s.restarts(DiskDamaged)
			later := s.sign(s.a[10])
			s.says(live, later)
			s.asksFor(s.a[3])
			s.asksFor(later)
		}},
		{"a request for an abandoned branch that was saved", "2: it requested saved bodies", func(s *story) {
			s.says(live, s.a[10])
			s.says(live, s.branch(s.a[8], 3)[3])
			s.says(live, s.branch(s.a[10], 2)[2])
			s.asksFor(s.a[9])
		}},
		{"a pull of a saved block", "2: it pulled 1 chunks of 7", func(s *story) {
			s.says(syncing, s.a[2], saved(8))
			s.pulls(s.a[9])
			s.pulls(s.a[7])
		}},
		{"a pull of a block whose diff is missing", "", func(s *story) {
			s.says(syncing, s.a[2], saved(8), func(st *Status) { st.Diffs = 6 })
			s.pulls(s.a[7])
		}},
		{"a request for a rival at a saved height", "", func(s *story) {
			rival := s.branch(s.a[4], 7)
			s.says(syncing, s.a[2], saved(8))
			s.asksFor(rival[2])
			s.asksFor(s.a[6])
		}},
		{"a request for what waited behind a slow commit", "", func(s *story) { s.losesABlockToASlowDisk(func() {}) }},
		{"the same, but the disk was left idle", "2: it requested bodies again", func(s *story) {
			s.losesABlockToASlowDisk(func() { s.now += time.Millisecond })
		}},
		{"the same, but a commit left it out", "2: it requested bodies again", func(s *story) {
			s.losesABlockToASlowDisk(func() { s.commitsFor(time.Millisecond) })
		}},
		{"the same, but downloads went on", "2: it requested bodies again", func(s *story) {
			s.losesABlockToASlowDisk(func() { s.Delivered(s.now, 1, 1, 0) })
		}},
		{"a request for what arrived out of order", "2: it requested bodies again", func(s *story) {
			s.asksFor(s.a[9])
			s.Delivered(s.now, 1, 1, 0)
			s.now += 5 * time.Second
			s.restarts(DiskKept)
			s.asksFor(s.a[9])
		}},
		{"a request for what arrived just before a power cut", "", func(s *story) {
			s.asksFor(s.a[9])
			s.Delivered(s.now, 1, 1, 0)
			s.restarts(DiskKept)
			s.now += 5 * time.Second
			s.asksFor(s.a[9])
		}},
		{"a value for an absent key", "3: key", func(s *story) {
			s.Answer(0, Answer{Keys: [][]byte{{1}}, Values: [][]byte{{2}}, Block: s.a[3].Ref()})
		}},
		{"no state above finality", "3: it has no state", func(s *story) { s.NotRetained(0, s.a[9].Ref(), 4) }},
		{"a block with another body", "3: asked for block 3", func(s *story) {
			s.Block(0, 3, &chain.Block{Header: s.a[3], Body: chain.BodyOf([]byte("flipped")), Diff: chain.NewDiff(nil)})
		}},
		{"a proof that is none", "3: the proof", func(s *story) {
			s.Answer(0, Answer{Keys: [][]byte{{1}}, Values: [][]byte{{2}}, Proofs: [][]byte{{3}}, Block: s.a[3].Ref()})
		}},
		{"an old head that is not marked stale", "3: an answer", func(s *story) {
			s.Answer(70*time.Second, Answer{AskedAt: 70 * time.Second, Latest: true, Block: s.a[10].Ref()})
		}},
		{"refusing three blocks from the tip", "3: refuses", func(s *story) {
			s.says(live, s.a[7])
			s.says(syncing, s.a[7])
		}},
		{"refusing 64 quick blocks from the tip", "3: refuses", func(s *story) {
			s.intervalMs = 0
			s.branch(s.a[10], 64)
			s.says(live, s.a[10])
			s.says(syncing, s.a[10])
		}},
		{"answering 64 quick blocks from the tip", "", func(s *story) {
			s.intervalMs = 0
			quick := s.branch(s.a[10], 64)
			s.says(live, quick[0], func(st *Status) { st.Headers = 74 })
			s.says(live, quick[1], func(st *Status) { st.Headers = 74 })
		}},
		{"answering 65 quick blocks from the tip", "3: live at", func(s *story) {
			s.intervalMs = 0
			quick := s.branch(s.a[10], 66)
			s.says(live, quick[0], func(st *Status) { st.Headers = 76 })
			s.says(live, quick[1], func(st *Status) { st.Headers = 76 })
		}},
		{"answering amid a burst after a quiet spell", "", func(s *story) { s.fetchesAfterQuietSpell(700) }},
		{"answering amid a run of over 6 s after a quiet spell", "3: live at", func(s *story) { s.fetchesAfterQuietSpell(800) }},
		{"refusing on headers alone", "3: still refuses", func(s *story) {
			s.says(live, s.a[1])
			for height := range uint64(8) {
				s.says(syncing, s.a[1], func(st *Status) { st.Headers = 3 + height })
			}
		}},
		{"refusing while a block is on its way", "", func(s *story) {
			s.says(live, s.a[1])
			s.refusesWhileReceiving(30, 2<<10)
		}},
		{"refusing while a block only trickles", "3: still refuses", func(s *story) {
			s.says(live, s.a[1])
			s.refusesWhileReceiving(8, 100)
		}},
		{"refusing after a large part of a block, and no more", "3: still refuses", func(s *story) {
			s.says(live, s.a[1])
			s.refusesWhileReceiving(2, 1<<20)
			s.refusesWhileReceiving(6, 0)
		}},
		{"refusing for over three minutes in which no block is whole", "3: still refuses", func(s *story) {
			s.says(live, s.a[1])
			s.refusesWhileReceiving(97, 2<<10)
		}},
		{"refusing for as long, with a whole block amid them", "", func(s *story) {
			s.says(live, s.a[1])
			s.refusesWhileReceiving(50, 2<<10)
			s.Fed(s.now)
			s.refusesWhileReceiving(50, 2<<10)
		}},
		{"refusing while its downlink is full", "", func(s *story) { s.refusesWhileBusy(30, 1500*time.Millisecond) }},
		{"refusing while another chain takes a tenth of its downlink", "3: still refuses", func(s *story) { s.refusesWhileBusy(10, 200*time.Millisecond) }},
		{"refusing for over three minutes of a full downlink", "3: still refuses", func(s *story) { s.refusesWhileBusy(97, 2*time.Second) }},
		{"refusing through commits of 3 s", "", func(s *story) { s.refusesThrough(10, 3*time.Second) }},
		{"refusing through too many of them", "3: still refuses", func(s *story) { s.refusesThrough(20, 3*time.Second) }},
		{"refusing through commits that are barely slow", "3: still refuses", func(s *story) { s.refusesThrough(20, 510*time.Millisecond) }},
		{"refusing through quick commits", "3: still refuses", func(s *story) { s.refusesThrough(100, 20*time.Millisecond) }},
		{"refusing for as long as a commit hangs", "", func(s *story) { s.refusesAmidACommit(5, 30) }},
		{"refusing for what was left once it ends", "", func(s *story) {
			s.refusesAmidACommit(3, 30)
			s.Committing(s.now, false)
			s.says(syncing, s.a[1], fetched(10, 1))
			s.says(syncing, s.a[1], fetched(10, 1))
		}},
		{"refusing afresh once it ends", "3: still refuses", func(s *story) {
			s.refusesAmidACommit(5, 30)
			s.Committing(s.now, false)
			s.says(syncing, s.a[1], fetched(10, 1))
			s.says(syncing, s.a[1], fetched(10, 1))
		}},
		{"a refusal that lapses while a commit hangs", "3: its refusal lapsed", func(s *story) {
			s.refusesAmidACommit(2, 3)
			s.says(live, s.a[1], fetched(10, 1))
		}},
		{"one that lapses after it", "", func(s *story) {
			s.refusesAmidACommit(5, 3)
			s.Committing(s.now, false)
			s.says(live, s.a[1], fetched(10, 1))
		}},
		{"one that lapses as it begins", "", func(s *story) {
			s.refusesAmidACommit(5, 0)
			s.Committing(s.now, true)
			s.says(live, s.a[1], fetched(10, 1))
		}},
		{"one that ends amid it, as finality rules the far chain out", "", func(s *story) {
			s.refusesAmidACommit(2, 3)
			s.c.Certified(chain.SignCertificate(s.Genesis.Network(), s.sign(s.a[1]).Ref(), s.FinalityKey))
			s.says(live, s.a[1], fetched(10, 1))
		}},
		{"refusing with a damaged disk until it is back at its head", "", func(s *story) {
			s.says(live, s.a[9])
			s.Harmed()
			for range 8 {
				s.says(syncing, s.a[1])
			}
		}},
		{"refusing with a damaged disk when it is back at its head", "3: still refuses", func(s *story) {
			s.says(live, s.a[9])
			s.Harmed()
			s.says(syncing, s.a[1])
			for range 8 {
				s.says(syncing, s.a[9])
			}
		}},
		{"refusing below its head with a sound disk", "3: still refuses", func(s *story) {
			saved := func(st *Status) { st.Headers, st.Bodies, st.Diffs = 9, 9, 9 }
			s.says(live, s.a[9])
			for range 8 {
				s.says(syncing, s.a[1], saved)
			}
		}},
		{"refusing for a certificate that nobody has signed", "3: still refuses", func(s *story) {
			s.says(live, s.a[1])
			for range 8 {
				s.says(syncing, s.a[1], func(st *Status) { st.Unlinked = true })
			}
		}},
		{"refusing for a certificate just above the head", "", func(s *story) {
			s.c.Certified(chain.SignCertificate(s.Genesis.Network(), s.a[10].Ref(), s.FinalityKey))
			s.says(live, s.a[9])
			for range 8 {
				s.says(syncing, s.a[9], func(st *Status) { st.Unlinked = true })
			}
		}},
		{"refusing there for another reason", "3: refuses", func(s *story) {
			s.c.Certified(chain.SignCertificate(s.Genesis.Network(), s.a[10].Ref(), s.FinalityKey))
			s.says(live, s.a[9])
			for range 8 {
				s.says(syncing, s.a[9])
			}
		}},
		{"refusing for the head's own certificate", "3: refuses", func(s *story) {
			s.c.Certified(chain.SignCertificate(s.Genesis.Network(), s.a[9].Ref(), s.FinalityKey))
			s.says(live, s.a[9])
			for range 8 {
				s.says(syncing, s.a[9], func(st *Status) { st.Unlinked = true })
			}
		}},
		{"answering while far behind", "3: live at", func(s *story) {
			s.says(live, s.a[1], func(st *Status) { st.Headers = 10 })
			s.says(live, s.a[2], func(st *Status) { st.Headers = 10 })
		}},
		{"a fork below finality after a restart", "4: its head", func(s *story) {
			s.c.Certified(chain.SignCertificate(s.Genesis.Network(), s.a[5].Ref(), s.FinalityKey))
			s.says(live, s.a[10], func(st *Status) { st.Finalized = s.a[5].Ref() })
			s.restarts(DiskKept)
			s.says(live, s.branch(s.a[4], 9)[9])
		}},
		{"a move to a lighter branch", "5: its head went", func(s *story) {
			s.says(live, s.a[10])
			s.says(live, s.branch(s.a[4], 2)[2], saved(10))
		}},
		{"a move to a lighter branch that is final", "", func(s *story) {
			s.says(live, s.a[10])
			light := s.branch(s.a[4], 2)
			s.c.Certified(chain.SignCertificate(s.Genesis.Network(), light[1].Ref(), s.FinalityKey))
			s.says(live, light[2])
		}},
		{"halting for no reason", "5: halted", func(s *story) { s.says(record.Halted, s.a[3]) }},
	} {
		s, run, got := newStory(), new(record.Run), ""
		c.tell(s)
		s.c.Finish(run)
		if len(run.Violations) > 0 {
			got = fmt.Sprintf("%d: %s", run.Violations[0].Promise, run.Violations[0].What)
		}
		if !strings.HasPrefix(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}
