package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	ma "github.com/multiformats/go-multiaddr"

	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// zone is a Resolver that asks nobody.
type zone struct {
	mu      sync.Mutex
	records map[string][]string
	lookups int
}

func (z *zone) set(name string, records ...string) {
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.records == nil {
		z.records = make(map[string][]string)
	}
	z.records[name] = records
}

func (z *zone) asked() int {
	z.mu.Lock()
	defer z.mu.Unlock()
	return z.lookups
}

func (z *zone) LookupTXT(_ context.Context, name string) ([]string, error) {
	z.mu.Lock()
	defer z.mu.Unlock()
	z.lookups++
	if len(z.records[name]) == 0 {
		return nil, errors.New("no such host")
	}
	return z.records[name], nil
}

func (z *zone) LookupIPAddr(ctx context.Context, name string) (ips []net.IPAddr, err error) {
	records, err := z.LookupTXT(ctx, name)
	for _, text := range records {
		ips = append(ips, net.IPAddr{IP: net.ParseIP(text)})
	}
	return ips, err
}

func TestANodeFindsItsPeersOnceTheirNamesResolve(t *testing.T) {
	testmark.Slow(t)
	for _, kind := range []string{"dns", "dnsaddr", "pin"} {
		t.Run(kind, func(t *testing.T) {
			source, cfg, dns := run(t, config(vfs.NewMem())), config(vfs.NewMem()), new(zone)
			named := strings.Replace(source.Addresses()[0], "/ip4/127.0.0.1/", "/dns/seed.test/", 1)
			switch kind {
			case "dns":
				cfg.Bootstrap = []string{named}
			case "dnsaddr":
				cfg.Bootstrap = []string{"/dnsaddr/chain.test"}
			case "pin":
				cfg.Pinned, cfg.Hidden = []string{named}, true
			}
			seams.Of(&cfg).Resolver = dns
			follower := run(t, cfg)
			await(t, "a lookup that fails", func() bool { return dns.asked() > 0 })
			dns.set("seed.test", "127.0.0.1")
			dns.set("_dnsaddr.chain.test", "dnsaddr="+named)
			extend(t, source, follower)
		})
	}
}

var someID = "/p2p/" + p2p.LibP2PID(wire.PeerID{1}).String()

func TestANameIsFollowedWhenItFailsAndWhenItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dns, answers := new(zone), make(chan netip.Addr, 100)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go followName(ctx, dns, ma.StringCast("/dns4/seed.test/tcp/7340"+someID), slog.New(slog.DiscardHandler),
			func(list []wire.Address) { answers <- list[0].At.Addr() })
		time.Sleep(time.Hour)
		if asked := dns.asked(); asked < 60 || asked > 70 || len(answers) > 0 {
			t.Errorf("%d lookups and %d answers in an hour of failure", asked, len(answers))
		}
		for _, ip := range []string{"127.0.0.2", "127.0.0.3"} {
			dns.set("seed.test", "::1", ip)
			changed := time.Now()
			if got := <-answers; got.String() != ip || time.Since(changed) > resolveEvery {
				t.Errorf("%v after %v, want %s", got, time.Since(changed), ip)
			}
		}
	})
}

func TestADnsaddrIsFollowedPastJunkAndLoops(t *testing.T) {
	dns := new(zone)
	dns.set("_dnsaddr.chain.test", "v=spf1", "dnsaddr=/dnsaddr/chain.test", "dnsaddr=/dnsaddr/gone.test", "dnsaddr=/dnsaddr/eu.test",
		"dnsaddr=/ip4/127.0.0.9/tcp/443/ws"+someID, "dnsaddr=/ip4/127.0.0.3/tcp/7340"+someID, "dnsaddr=/ip4/127.0.0.3/udp/7340/quic-v1"+someID)
	dns.set("_dnsaddr.eu.test", "dnsaddr=/dns/seed.test/udp/7340/quic-v1"+someID)
	dns.set("seed.test", "127.0.0.2")
	got, err := p2p.Resolve(t.Context(), dns, ma.StringCast("/dnsaddr/chain.test"))
	want := []wire.Address{
		{ID: wire.PeerID{1}, At: netip.MustParseAddrPort("127.0.0.2:7340")},
		{ID: wire.PeerID{1}, At: netip.MustParseAddrPort("127.0.0.3:7340")},
	}
	if !slices.Equal(got, want) || dns.asked() > p2p.MaxLookups {
		t.Errorf("%v, %v after %d lookups", got, err, dns.asked())
	}
}

func TestABadSettingForPeersIsOneClearError(t *testing.T) {
	text := filepath.Join(t.TempDir(), "asmap.txt")
	if err := os.WriteFile(text, []byte("203.0.113.0/24 AS64496\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	for want, spoil := range map[string]func(*Config){
		`advertise "127.0.0.1:7340"`:   func(c *Config) { c.Advertise = "127.0.0.1:7340" },
		`advertise "/ip4/0.0.0.0/`:     func(c *Config) { c.Advertise = "/ip4/0.0.0.0/tcp/7340" },
		`advertise "/ip4/127.0.0.1/`:   func(c *Config) { c.Advertise = "/ip4/127.0.0.1/tcp/0" },
		`advertise "/dns/`:             func(c *Config) { c.Advertise = "/dns/me.test/tcp/7340" },
		"hidden node cannot advertise": func(c *Config) { c.Hidden, c.Pinned, c.Advertise = true, []string{""}, "/ip4/127.0.0.1/tcp/1" },
		"is 7, but must be at least 8": func(c *Config) { c.MaxPeers = 7 },
		"is -1, but must be":           func(c *Config) { c.MaxPeers = -1 },
		"cannot read the asmap":        func(c *Config) { c.ASMap = text + ".missing" },
		"is not an asmap":              func(c *Config) { c.ASMap = text },
		`address "/dns/a.test/tcp/1"`:  func(c *Config) { c.Bootstrap = []string{"/dns/a.test/tcp/1"} },
		`address "/dns/b.test"`:        func(c *Config) { c.Bootstrap = []string{"/dns/b.test"} },
		`address "/dnsaddr/c.test/`:    func(c *Config) { c.Bootstrap = []string{"/dnsaddr/c.test/tcp/1"} },
		`address "d.test:7340"`:        func(c *Config) { c.Bootstrap = []string{"d.test:7340"} },
		"cannot pin":                   func(c *Config) { c.Pinned = []string{"/dnsaddr/chain.test"} },
	} {
		cfg := config(vfs.NewMem())
		seams.Of(&cfg).Resolver = new(zone)
		spoil(&cfg)
		n, err := Start(cfg)
		if err == nil {
			n.Close()
		}
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "\n") {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestANodeReportsTheAddressThatItAdvertises(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.Advertise = "/ip4/127.0.0.9/udp/9000/quic-v1"
	if got := run(t, cfg).Addresses(); !strings.HasPrefix(got[0], cfg.Advertise+"/p2p/") {
		t.Errorf("its addresses are %v", got)
	}
}
