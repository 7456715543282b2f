package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
)

// Finality waits meanwhile, since nothing is signed unchecked.
func TestTheChainGoesOnWhileItsNodeIsTooOldToCheckACertificate(t *testing.T) {
	testmark.Slow(t)
	t.Chdir(t.TempDir())
	blockKey, err1 := seal.GenerateKey(*sequencerKey)
	finalKey, err2 := seal.GenerateKey(*finalityKey)
	genesis := &chain.Genesis{ChainID: 7, FinalityKey: chain.Bytes(finalKey.Public().(ed25519.PublicKey)),
		Sequencers: []chain.Sequencer{{FromHeight: 1, PublicKey: chain.Bytes(blockKey.Public().(ed25519.PublicKey))}}}
	text, err3 := json.Marshal(genesis)
	own, err4 := node.Start(node.Config{Genesis: genesis, DataDir: "node", Listen: "/ip4/127.0.0.1/udp/0/quic-v1", Submit: "127.0.0.1:0",
		AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, Log: slog.New(slog.DiscardHandler)})
	if err := errors.Join(err1, err2, err3, err4, os.WriteFile(*genesisFile, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	defer own.Close()
	target, _ := url.Parse(own.SubmitURL())
	proxy := httputil.NewSingleHostReverseProxy(target)
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte("checkCertifiable"), []byte("checkCertifiablx"))))
		proxy.ServeHTTP(w, r)
	}))
	defer old.Close()
	*submit = old.URL

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		defer stop()
		for ctx.Err() == nil && own.Status().Head.Height < settlement+2 {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	if err := run(ctx); ctx.Err() == nil || own.Certificate() != nil {
		t.Fatalf("it ended with %v, and block %s is final", err, own.Status().Finalized)
	}
}
