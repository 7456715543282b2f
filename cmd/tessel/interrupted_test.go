package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/e2e/releases"
	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/storage/migrate"
)

func TestAnInterruptStopsARepairsMigration(t *testing.T) {
	s := newShell(t)
	f, err := releases.Unpack(releases.Stopped, vfs.Default, ".")
	s.check(err)
	genesis, err := json.Marshal(f.Genesis)
	s.check(err)
	s.write("genesis.json", string(genesis))
	const repair = "db check --repair --datadir archive --genesis genesis.json"
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	if err := program.Run(ctx, new(commands), strings.Fields(repair), io.Discard, &cli.LogWriter{Out: os.Stderr}); !errors.Is(err, context.Canceled) {
		t.Errorf("it ended with %v", err)
	}
	if migrate.Pending(vfs.Default, "archive/state") == nil {
		t.Error("the migration ran to its end")
	}
	s.expect(repair, "Nothing is damaged")
}
