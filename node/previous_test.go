package node

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestAPreviousBlockBelowTheNodesHeadersIsNotTakenOnTrust(t *testing.T) {
	testmark.Slow(t)
	source := run(t, config(vfs.NewMem()))
	extend(t, source)
	previous := extend(t, source)
	for range 10 {
		extend(t, source)
	}
	block := extend(t, source)
	must(t, source.ForceCertificate(t.Context(), certificateOf(block)))
	cfg := config(vfs.NewMem())
	cfg.Bootstrap, cfg.Checkpoint = source.Addresses()[:1], new(block.Ref())
	n := run(t, cfg)
	await(t, "the checkpoint's state", func() bool { return n.Status().Finalized == block.Ref() && n.Status().Head == block.Ref() })
	if err := n.CheckCertifiable(t.Context(), block.Ref(), chain.Ref{Height: previous.Height, Hash: chain.Hash{1}}); !errors.Is(err, api.ErrRejected) {
		t.Errorf("a previous block of another branch got %v", err)
	}

	n.Close()
	cfg.Checkpoint = new(previous.Ref())
	n = run(t, cfg)
	await(t, "an approval under the lower checkpoint", func() bool { return n.CheckCertifiable(t.Context(), block.Ref(), previous.Ref()) == nil })
}
