package reputation

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

var start = time.Unix(1_900_000_000, 0)

func TestServiceCannotBeBanked(t *testing.T) {
	var r Record
	now := start
	for range 1800 {
		now = now.Add(2 * time.Second)
		r.Served(now, 1<<20)
	}
	if r.Score(now) < 0.9 {
		t.Fatalf("an hour of service scores %.2f", r.Score(now))
	}
	for range 2 {
		now = now.Add(2 * time.Second)
		r.Failed(now, "withheld")
	}
	if r.Score(now) > -0.25 {
		t.Errorf("after two withheld blocks it scores %.2f", r.Score(now))
	}
	if got := strings.Join(r.Reasons(now), "; "); got != "served 1.89 GB, last 4s ago; withheld (2×)" {
		t.Errorf("reasons: %s", got)
	}
}

func TestOneMishapCountsOnceAndFades(t *testing.T) {
	var r Record
	for range 50 {
		r.Failed(start, "late")
	}
	if now, later := r.Score(start), r.Score(start.Add(5*time.Minute)); now != -doubtPerFailure || later < -0.01 {
		t.Errorf("the score is %.2f, and then %.2f", now, later)
	}
}

func TestDoubtCoversAWholeIPv6Host(t *testing.T) {
	var m Memory
	m.Lied(start, wire.PeerID{1}, netip.MustParseAddr("2001:db8:0:1::1"), "lied")
	same, other := m.Open(start, netip.MustParseAddr("2001:db8:0:1::2")), m.Open(start, netip.MustParseAddr("2001:db8:0:2::1"))
	if same.Score(start) != -1 || other.Score(start) != 0 {
		t.Errorf("the same host scores %.2f, and another %.2f", same.Score(start), other.Score(start))
	}
}

func TestLiarsOverflowNeitherMemoryNorTheOperatorsBans(t *testing.T) {
	var m Memory
	m.Order(wire.PeerID{31: 1}, Ban{ByOperator, start.Add(time.Hour)})
	for i := range 3 * maxRemembered {
		m.Lied(start, wire.PeerID{byte(i), byte(i >> 8)}, netip.AddrFrom4([4]byte{11, 0, byte(i >> 8), byte(i)}), "lied")
	}
	if len(m.bans.values) > maxRemembered || len(m.hosts.values) > maxRemembered || !m.Banned(start, wire.PeerID{31: 1}) {
		t.Errorf("%d bans and %d hosts", len(m.bans.values), len(m.hosts.values))
	}
}
