package devnet

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/devseq"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/group"
)

// signerSettings is the file from which a member's process starts. It is outside Datadir, which may be wiped.
type signerSettings struct {
	Name, Genesis, Datadir string
	Listen, RPC, Metrics   string
	Bootstrap              []string
	Members                []group.Member
	Seed, FinalityLag      uint64
	BlockBytes             int
	Interval               time.Duration
	Stream                 bool
}

// signerKey is one of a member's keys, which anyone can derive.
func signerKey(seed uint64, name, role string) ed25519.PrivateKey {
	secret := sha256.Sum256(fmt.Appendf(nil, "tessel/development/%s/%s/%d", name, role, seed))
	return ed25519.NewKeyFromSeed(secret[:])
}

// RunSigner runs one member of a devnet's group, and its node, until ctx ends or either fails.
func RunSigner(ctx context.Context, settings string, out io.Writer) (err error) {
	var s signerSettings
	data, err := os.ReadFile(settings)
	if err == nil {
		err = json.Unmarshal(data, &s)
	}
	if err == nil {
		data, err = os.ReadFile(s.Genesis)
	}
	network := refchain.NewNetwork(s.Seed)
	if err == nil {
		network.Genesis, err = chain.ParseGenesis(data)
	}
	if err != nil {
		return fmt.Errorf("reading %s and its genesis: %w", settings, err)
	}

	log := slog.New(slog.NewTextHandler(out, nil))
	g, err := group.Open(group.Config{
		Genesis: network.Genesis, Dir: filepath.Join(s.Datadir, "group"), Key: signerKey(s.Seed, s.Name, "member"), Members: s.Members, Log: log,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.Close()) }()
	metrics, err := net.Listen("tcp", s.Metrics)
	if err != nil {
		return err
	}
	defer metrics.Close()
	registry := prometheus.NewRegistry()
	registry.MustRegister(g.Metrics())
	go http.Serve(metrics, promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))

	member, socket := devseq.NewMember(g, log), filepath.Join(s.Datadir, "node", "admin.sock")
	own, err := node.Start(seams.With(node.Config{
		Genesis: network.Genesis, DataDir: filepath.Dir(socket), AdminSocket: socket, Key: signerKey(s.Seed, s.Name, "node"),
		Listen: s.Listen, RPC: s.RPC, Bootstrap: s.Bootstrap, AllowNet: []netip.Prefix{netip.MustParsePrefix(loopback)},
		History: node.AllHistory, MemoryBytes: mostNodeMiB << 20, Log: log,
	}, seams.Seams{Methods: member.Methods()}))
	if err != nil {
		return err
	}
	admin := client.NewAdmin(socket)
	defer admin.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-own.Done():
		case <-g.Done():
		}
		cancel()
	}()
	err = member.Run(ctx, devseq.Config{
		Network: network, Keys: seal.KeysIn(filepath.Join(filepath.Dir(s.Genesis), "keys")), Seed: s.Seed, BlockBytes: s.BlockBytes, Interval: s.Interval, FinalityLag: s.FinalityLag,
		Stream: s.Stream, Dir: filepath.Join(s.Datadir, "state"),
	}, admin)
	return errors.Join(err, own.Close())
}
