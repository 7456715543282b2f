package relay

import "testing"

func TestParentsTogetherDoNotOverflowAThinDownlink(t *testing.T) {
	m := newMesh(t, "{count: 24, links: [{down: 1Gbit}]}, {name: thin, count: 4, links: [{down: 15Mbit}]}")
	all := m.nodes[1:]
	thin := all[len(all)-4:]
	m.follow(all, 12)
	dropped := func(n *node) int { return int(n.host.Traffic.Dropped) }
	before := total(thin, dropped)
	m.follow(all, 5)
	if each := (total(thin, dropped) - before) / (5 * len(thin)); each > 100 { // of 900, and 300 without appointments
		t.Errorf("%d packets of each block were dropped at a thin node", each)
	}
}

func TestAWideDownlinkMakesNoAppointments(t *testing.T) {
	m := newMesh(t, "{count: 20, links: [{down: 1Gbit}]}")
	m.follow(m.nodes[1:], 10)
	made := total(m.nodes[1:], func(n *node) (count int) {
		for _, wait := range n.relay.timing.schedule.wait {
			if wait > 0 {
				count++
			}
		}
		return count
	})
	if made > len(m.nodes) {
		t.Errorf("%d appointments", made)
	}
}
