package e2e

import (
	"path/filepath"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/seal"
)

// seal signs a draft and hands it to the node. It adds that node's challenge, without which no node goes live.
func (p place) seal(t *testing.T, keys refchain.Network, d seal.Draft) *chain.Header {
	t.Helper()
	admin := client.NewAdmin(filepath.Join(p.datadir, "admin.sock"))
	defer admin.Close()
	status, err := admin.Status(t.Context())
	check(t, err)
	d.Challenge = status.Challenge
	block, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(d)
	check(t, err)
	check(t, block.SubmitTo(t.Context(), admin))
	return block.Header
}
