package group

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"sync"
	"time"
)

// callerTime is how long a caller's address is kept. It outlasts the slowest round of that caller's surveys.
const callerTime = 10 * time.Second

// callers are the machines that have lately called this member, by the addresses that they gave. They are
// only asked for their reports: that finds a member that runs at another address, or one that this log does not name yet.
type callers struct{ seen sync.Map } // from a member, as text, to a caller

type caller struct {
	Member
	at time.Time
}

func (c *callers) note(m Member) { c.seen.Store(m.String(), caller{m, time.Now()}) }

func (c *callers) recent() (members []Member) {
	for name, value := range c.seen.Range {
		if seen := value.(caller); time.Since(seen.at) < callerTime {
			members = append(members, seen.Member)
		} else {
			c.seen.Delete(name)
		}
	}
	return members
}

// An introduction is a certificate in which one member says that another belonged, at some position of
// its log. Members show theirs in each handshake. So one that was away while a member was added can
// learn of that from the new member alone, though it answers no stranger.
const positionFormat = "%d-%d"

// issued is the last introduction for a member. It serves until the term or the roster changes.
type issued struct {
	term        uint64
	members     roster
	certificate []byte
}

// introduce returns nil for one who is not in this member's log.
func (v *surveyor) introduce(m Member, own report) []byte {
	i := own.Roster.index(m.ID())
	if i < 0 {
		return nil
	}
	if value, ok := v.issued.Load(m.ID()); ok {
		if last := value.(issued); last.term == own.Last.Term && reflect.DeepEqual(last.members, own.Roster) {
			return last.certificate
		}
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{
		CommonName: own.Roster[i].Member.String(), SerialNumber: fmt.Sprintf(positionFormat, own.Last.Term, own.Last.Index),
	}}
	signed, _ := x509.CreateCertificate(nil, template, &x509.Certificate{Subject: pkix.Name{CommonName: v.self.ID()}}, m.Key, v.cfg.Key)
	v.issued.Store(m.ID(), issued{own.Last.Term, own.Roster, signed})
	return signed
}

// admits reports whether the holder of a key may connect. One that may not is asked for its
// report all the same, if a member has introduced it by a later log than any that this one has heard of.
func (v *surveyor) admits(id string, introductions []*x509.Certificate) bool {
	latest := v.latest()
	if latest.Roster.index(id) >= 0 {
		return true
	}
	for _, s := range latest.Roster {
		i := slices.IndexFunc(introductions, func(c *x509.Certificate) bool { return c.Issuer.CommonName == s.Member.ID() })
		if i < 0 {
			continue
		}
		var m Member
		var at logPosition
		c := introductions[i]
		_, err := fmt.Sscanf(c.Subject.SerialNumber, positionFormat, &at.Term, &at.Index)
		if err == nil && latest.Last.before(at) && m.UnmarshalText([]byte(c.Subject.CommonName)) == nil && m.ID() == id &&
			ed25519.Verify(s.Member.Key, c.RawTBSCertificate, c.Signature) {
			v.callers.note(m)
		}
	}
	return false
}
