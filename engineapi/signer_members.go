package engineapi

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"math/big"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/sequencer/group"
)

// pingTimeout ends a connection to a member whose machine has gone.
const pingTimeout = 2 * time.Second

// members is how a group's signers call each other: by HTTPS on the port after the group's, with their member keys.
// It follows the group's own list, so a change of members needs no restart.
type members struct {
	self   group.Member
	listen string
	tls    *tls.Config
	client *http.Client
	others atomic.Pointer[[]seat]
	status atomic.Pointer[group.Status]
}

// seat is another member, with the address of this service.
type seat struct {
	group.Member
	isLearner, isSilent bool
}

func newMembers(cfg group.Config) (*members, error) {
	public := cfg.Key.Public().(ed25519.PublicKey)
	i := slices.IndexFunc(cfg.Members, func(m group.Member) bool { return m.Key.Equal(public) })
	if i < 0 {
		return nil, fmt.Errorf("the list of members lacks this one, whose key is %#x", public)
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(nil, template, template, public, cfg.Key)
	if err != nil {
		return nil, err
	}
	m := &members{self: cfg.Members[i]}
	m.tls = &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{"h2"}, Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: cfg.Key}},
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true, VerifyConnection: m.verify, // by the key, and not by an authority
	}
	m.client = &http.Client{Transport: &http.Transport{DialTLSContext: m.dial, ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout}}}
	if m.listen, err = nextPort(cmp.Or(cfg.Listen, m.self.Address)); err != nil {
		return nil, err
	}
	var all []seat
	for _, member := range cfg.Members {
		all = append(all, seat{Member: member})
	}
	return m, m.set(all)
}

func nextPort(address string) (string, error) {
	host, text, err := net.SplitHostPort(address)
	port, _ := strconv.ParseUint(text, 10, 16)
	if err != nil || port == 0 || port == math.MaxUint16 {
		return "", fmt.Errorf("%q is not a HOST:PORT with a port from 1 to 65534", address)
	}
	return net.JoinHostPort(host, strconv.FormatUint(port+1, 10)), nil
}

func (m *members) set(all []seat) (err error) {
	others := slices.DeleteFunc(slices.Clone(all), func(other seat) bool { return other.Key.Equal(m.self.Key) })
	for i := range others {
		if others[i].Address, err = nextPort(others[i].Address); err != nil {
			return err
		}
	}
	m.others.Store(&others)
	return nil
}

func (m *members) verify(connection tls.ConnectionState) error {
	key := connection.PeerCertificates[0].PublicKey
	if !slices.ContainsFunc(*m.others.Load(), func(other seat) bool { return other.Key.Equal(key) }) {
		return errors.New("the other end is no member of this group")
	}
	return nil
}

// dial takes only the member that is listed at an address, so that one machine with two names does not count twice.
func (m *members) dial(ctx context.Context, network, address string) (net.Conn, error) {
	config := m.tls.Clone()
	config.VerifyConnection = func(connection tls.ConnectionState) error {
		key := connection.PeerCertificates[0].PublicKey
		if m.urlsOf(func(other seat) bool { return other.Address == address && other.Key.Equal(key) }) == nil {
			return errors.New("the other end is not the member that is listed at its address")
		}
		return nil
	}
	return (&tls.Dialer{NetDialer: &net.Dialer{Timeout: 2 * pingTimeout}, Config: config}).DialContext(ctx, network, address)
}

func (m *members) urlsOf(such func(seat) bool) (urls []string) {
	for _, other := range *m.others.Load() {
		if such(other) {
			urls = append(urls, "https://"+other.Address)
		}
	}
	return urls
}

func (m *members) urls() []string { return m.urlsOf(func(seat) bool { return true }) }

func (m *members) voters() []string {
	return m.urlsOf(func(other seat) bool { return !other.isLearner })
}

// answering gives the voters that the group hears from.
func (m *members) answering() []string {
	return m.urlsOf(func(other seat) bool { return !other.isLearner && !other.isSilent })
}

// watch keeps the list and the status current. A member that has yet to catch up may have an old list, or none.
func (m *members) watch(ctx context.Context, g *group.Group) {
	for ; ctx.Err() == nil; sleep(ctx, checkPeriod) {
		status, err := g.Status(ctx)
		if err != nil {
			continue // the sequencer reports a member that has stopped
		}
		m.status.Store(&status)
		all := make([]seat, len(status.Members))
		for i, listed := range status.Members {
			err = errors.Join(err, all[i].UnmarshalText([]byte(listed.ID+"@"+listed.Address)))
			all[i].isLearner, all[i].isSilent = !listed.Voter, listed.State == group.Silent
		}
		if err == nil && m.votes() == nil {
			_ = m.set(all) // a member with such a port could not have started
		}
	}
}

// own is what the group's last status said of this member.
func (m *members) own() group.MemberStatus {
	if status := m.status.Load(); status != nil {
		if i := slices.IndexFunc(status.Members, func(s group.MemberStatus) bool { return s.ID == status.Self }); i >= 0 {
			return status.Members[i]
		}
	}
	return group.MemberStatus{State: group.Recovering, Reason: "it has not found its group"}
}

func (m *members) votes() error {
	if own := m.own(); own.State != group.Leading && own.State != group.Following {
		return fmt.Errorf("this member is %s: %s", own.State, own.Reason)
	}
	return nil
}
