package engineapi

import (
	"context"
	"crypto"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/sequencer/group"
)

func TestALoneSignerOutlastsAProxysErrorsAndTakesCommandsMeanwhile(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "no upstream", http.StatusServiceUnavailable)
	}))
	defer proxy.Close()
	source, err := Dial(proxy.URL)
	check(t, err)
	network, dir, node := refchain.NewNetwork(1), t.TempDir(), client.New(proxy.URL)
	defer node.Close()
	signer, err := OpenSigner(SignerConfig{Genesis: network.Genesis, Keys: func() []crypto.Signer { return []crypto.Signer{network.SequencerKey} },
		Node: node, Source: source, Dir: dir, Log: slog.New(slog.DiscardHandler)})
	check(t, err)
	defer signer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- signer.Run(ctx) }()
	defer func() {
		cancel()
		check(t, <-ended)
	}()
	for !strings.Contains(fmt.Sprint(signer.Ready()), "503") {
		if time.Sleep(10 * time.Millisecond); len(ended) > 0 {
			t.Fatal("it has ended")
		}
	}
	// Only the signer itself can give the node's error as its reason.
	if err := group.At(filepath.Join(dir, journalDir)).Overrule(ctx, chain.Hash{1}); !strings.Contains(fmt.Sprint(err), "503") {
		t.Error("a command got", err)
	}
}

func TestAKeyInASourcesURLStaysOutOfErrors(t *testing.T) {
	source, err := Dial("http://me:password@" + testport.Address(t) + "/v1/apikey")
	check(t, err)
	_, err = (&Finalizer{Source: source}).settled(t.Context())
	if err == nil || strings.Contains(err.Error(), "password") || strings.Contains(err.Error(), "apikey") {
		t.Error("it gave", err)
	}
}

func TestOnlyASourceThatHasMovedSinceTheLastBlockWasSignedMayReplaceAny(t *testing.T) {
	var p pulse
	for i, step := range []struct {
		tip, latest uint64
		may         bool
	}{
		{10, 30, false}, // a member that has just started knows nothing of its source
		{10, 31, true},
		{10, 31, true},
		{11, 31, false}, // another member has signed from a source that goes on
		{11, 31, false},
		{12, 13, true},
	} {
		if may := p.note(chain.Ref{Height: step.tip}, step.latest); may != step.may {
			t.Errorf("in step %d it gave %v", i, may)
		}
	}
}
