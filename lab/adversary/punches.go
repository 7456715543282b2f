package adversary

import (
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// askEvery keeps two requests for introductions within a peer's limit on chatter.
const askEvery = 2 * time.Second

// askForIntroductions pretends to be behind NAT, which is the only way into the
// slots of the nodes that are. It also uses up their requests at honest introducers.
func (a *Adversary) askForIntroductions() {
	now := a.env.Now()
	for _, c := range a.joined {
		if c.victim && c.Outbound && !c.Punched && now.After(c.askAt) {
			c.askAt = now.Add(askEvery)
			a.env.Send(c.Peer, &wire.GetIntroduction{Listen: true})
			a.env.Send(c.Peer, &wire.GetIntroduction{})
		}
	}
}

func (a *Adversary) takeIntroduction(introducer *contact, m *wire.Introduction) {
	switch {
	case a.byID[m.Peer.ID] != nil:
	case m.Listen:
		a.env.ExpectPunch(m.Peer, introducer.Peer)
	default:
		a.env.Punch(m.Peer, introducer.Peer, func(p *machine.Peer, err error) {
			if c := contactOf(p); err == nil && c != nil {
				a.hello(c, wire.ForPunch, 0)
			}
		})
	}
}

// introduce answers a request. A poisoner at once brings in an ally, from the asker's
// region if it has one. Any other adversary pairs the peers that ask.
func (a *Adversary) introduce(c *contact, m *wire.GetIntroduction) {
	poisons := c.victim && a.does(scenario.PoisonAddresses)
	if m.Listen && !poisons {
		c.listens = true
		return
	}
	var partners, nearby []*contact
	for _, other := range a.joined {
		ally := a.cfg.Roster.honest[other.ID] == nil
		if other == c || (poisons && !ally) || (!poisons && !other.listens) {
			continue
		}
		partners = append(partners, other)
		if (other.RTT - c.RTT).Abs() < c.RTT/4 {
			nearby = append(nearby, other)
		}
	}
	if len(nearby) > 0 {
		partners = nearby
	}
	if len(partners) == 0 {
		return
	}
	partner := partners[a.env.Rand().IntN(len(partners))]
	partner.listens = false
	a.env.Send(partner.Peer, &wire.Introduction{Listen: !m.Listen, Peer: wire.Address{ID: c.ID, At: c.Remote}})
	a.env.Send(c.Peer, &wire.Introduction{Listen: m.Listen, Peer: wire.Address{ID: partner.ID, At: partner.Remote}})
}
