package main

import (
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/ops/offline"
)

func TestADashIsNotTakenForTheNameOfAFileToCreate(t *testing.T) {
	s := newShell(t)
	s.write("pairs", `{"key": "0x01", "value": "0x02"}`+"\n")
	for _, line := range []string{"db export -", "snapshot save - --datadir .", "snapshot build --from pairs --out -"} {
		s.expect(line, "error: ", "standard output")
	}
	if _, err := os.Stat("-"); err == nil {
		t.Error("a file named - was made")
	}
	s.expect("snapshot build --from pairs --out ./-", "Wrote 1 keys")
}

func TestSavingFromANodeThatServesNoChunksSaysToUpgradeIt(t *testing.T) {
	s := newShell(t)
	socket, err := net.Listen("unix", "admin.sock")
	s.check(err)
	old := &http.Server{Handler: http.NotFoundHandler()}
	defer old.Close()
	go func() { _ = old.Serve(socket) }()
	s.expect("snapshot save out --datadir .", "HTTP 404", "upgrade it")
}

// readOnlyMount refuses the lock, which is the first thing that a tool opens for writing.
type readOnlyMount struct{ vfs.FS }

func (readOnlyMount) Lock(name string) (io.Closer, error) {
	return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EROFS}
}

func TestAToolThatWritesSaysSoOnAReadOnlyMount(t *testing.T) {
	o := offline.Options{FS: readOnlyMount{vfs.NewMem()}, BlocksDir: "blocks", StateDir: "state", Genesis: refchain.NewNetwork(1).Genesis}
	err := withData(t.Context(), o, func(*offline.Data) error { return nil })
	if !errors.Is(err, syscall.EROFS) || !strings.Contains(err.Error(), "writable copy") {
		t.Errorf("got %v", err)
	}
}
