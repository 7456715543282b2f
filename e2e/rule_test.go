package e2e

import (
	"errors"
	"net/netip"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

type ruleBugLimit uint64

func (limit ruleBugLimit) Check(b *chain.Block) error {
	if b.Header.Height > uint64(limit) {
		return errors.New("it breaks the embedder's rule")
	}
	return nil
}

// `tessel db import` knows no Rule, so the embedder's node must apply it to what was imported.
func TestAnImportDoesNotGetRoundAnEmbeddersRule(t *testing.T) {
	testmark.Slow(t)
	n, file := startDBBugNode(t), filepath.Join(t.TempDir(), "blocks")
	n.process.Stop(syscall.SIGTERM)
	if code, said := n.db(t, "export", file); code != 0 {
		t.Fatal(said)
	}
	n.datadir = t.TempDir()
	config := node.Config{Genesis: n.keys.Genesis, DataDir: n.datadir, Rule: ruleBugLimit(95),
		Listen: n.listen, AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}}
	embedded, err := node.Start(config)
	check(t, err)
	check(t, embedded.Close())
	n.db(t, "import", file) // which may refuse

	embedded, err = node.Start(config)
	check(t, err)
	defer embedded.Close()
	if head := embedded.Status().Head; head.Height > 95 {
		t.Errorf("the rule refuses block 96, and the head is %s", head)
	}
}
