package main

import (
	"encoding/json"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/e2e/releases"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

func TestAToolWithTheWrongGenesisChangesNoFile(t *testing.T) {
	s := newShell(t)
	f, err := releases.Unpack(releases.Stopped, vfs.Default, ".")
	s.check(err)
	other, rotated := refchain.NewNetwork(2).Genesis, f.Genesis
	rotated.Sequencers = append(rotated.Sequencers, chain.Sequencer{FromHeight: 10, PublicKey: other.FinalityKey})
	for name, genesis := range map[string]*chain.Genesis{"other.json": other, "rotated.json": rotated} {
		text, err := json.Marshal(genesis)
		s.check(err)
		s.write(name, string(text))
	}
	before := s.contents()
	s.expect("db import export --datadir new --genesis other.json", "another chain")
	for _, tool := range []string{"stats", "check", "check --repair", "unwind --to 55", "export out", "import export", "reset --yes"} {
		s.expect("db "+tool+" --datadir archive --genesis other.json", "another chain")
		s.expect("db "+tool+" --datadir archive --genesis rotated.json", "does not list")
	}
	if !maps.Equal(before, s.contents()) {
		t.Error("a file was made, changed or removed")
	}
}
