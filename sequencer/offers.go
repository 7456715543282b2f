package sequencer

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// clockSlack allows for clocks that run at different rates.
const clockSlack = time.Second

// chooseChallenge is that of the leader's own node, or one that a standby offers. Each offer is taken once,
// and never in place of the leader's own for two blocks running.
func (m *member) chooseChallenge(status api.Status) chain.Challenge {
	final := m.highestCertified(status)
	m.certified.Load().note(final, m.askedAt)
	own := m.offerOf(journal.Standing{Challenge: status.Challenge, AgedChallenge: status.AgedChallenge, ChallengeFinal: status.Certified.Height}, final)
	others, _ := m.log.Others()
	var taken, open []chain.Challenge
	for _, s := range others {
		if offer := m.offerOf(s, final); slices.Contains(m.borrowed, offer) {
			taken = append(taken, offer)
		} else if offer != (chain.Challenge{}) {
			open = append(open, offer)
		}
	}
	ownWaits := own != chain.Challenge{}
	if len(open) == 0 || (ownWaits && !m.servedOwn) {
		m.borrowed, m.servedOwn = taken, ownWaits
		return own
	}
	chosen := open[rand.N(len(open))]
	m.borrowed, m.servedOwn = append(taken, chosen), false
	return chosen
}

// offerOf is a member's challenge, or zero. It must name all the finality that the members' nodes
// had when its last nonce was drawn, since a new node goes live with what it names.
func (m *member) offerOf(s journal.Standing, final uint64) chain.Challenge {
	switch named := max(s.ChallengeFinal, m.cfg.Genesis.First().Height); {
	case named >= final:
		return s.Challenge
	case named >= m.certified.Load().oldest():
		return s.AgedChallenge
	}
	return chain.Challenge{}
}

// highestCertified is the highest height that any member's node has a certificate for. The leader's may be the one that is cut off.
func (m *member) highestCertified(status api.Status) uint64 {
	if c := m.highestCertificate(m.certificate.Load()); c != nil {
		return max(status.Certified.Height, c.Block.Height)
	}
	return status.Certified.Height
}

// watchCertified notes a leader's certifiedHeights between blocks, which may be further apart than api.ChallengeAge.
func (m *member) watchCertified() {
	for pause(m.ctx, finalityPeriod) == nil {
		if m.reign.Load() == nil {
			continue
		}
		heights, askedAt := m.certified.Load(), time.Now()
		if status, err := m.cfg.Node.Status(m.ctx); err == nil {
			heights.note(m.highestCertified(status), askedAt)
		}
	}
}

// certifiedHeights are those that a leader has known of since the last nonce of any aged challenge was drawn, oldest first.
type certifiedHeights struct {
	mu   sync.Mutex
	list []certifiedHeight
}

type certifiedHeight struct {
	height uint64
	at     time.Time
}

func (h certifiedHeight) isAged() bool { return time.Since(h.at) > api.ChallengeAge-clockSlack }

func (c *certifiedHeights) note(height uint64, askedAt time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.list = append(slices.DeleteFunc(c.list, certifiedHeight.isAged), certifiedHeight{height, askedAt})
}

// oldest may be called only after note.
func (c *certifiedHeights) oldest() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.list[0].height
}
