package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/seal"
)

// `tessel get --help` says "The node need not be trusted". This liar has nothing but the
// genesis file. It answers for block 0, whose state is empty and which needs no signature.
func TestGetDoesNotBelieveALiarThatEveryKeyIsAbsent(t *testing.T) {
	s, genesis := newShell(t), refchain.NewNetwork(1).Genesis
	text, err := json.Marshal(genesis)
	s.check(err)
	s.write("genesis.json", string(text))
	first := api.HeaderOf(genesis.Block().Header)
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call, _ := io.ReadAll(r.Body)
		result, _ := json.Marshal(first)
		if strings.Contains(string(call), "tessel_getState") {
			result = fmt.Appendf(nil, `{"height":0,"hash":"%s","values":[null],"proofs":["0x"]}`, first.Hash)
		}
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":1,"result":%s}`, result)
	}))
	defer liar.Close()
	said := s.run("get --genesis genesis.json --rpc " + strings.TrimPrefix(liar.URL, "http://") + " hello")
	if !strings.Contains(said, "error: ") {
		t.Errorf("asked for the latest value, it accepts one that is years old, and says:\n%s", said)
	}
}

// A signed block does as well for a liar as block 0, if it is old enough.
func TestGetRefusesAnOldBlockAsTheNewestAndAnUncertifiedOneAsFinal(t *testing.T) {
	s, keys := newShell(t), refchain.NewNetwork(1)
	text, err := json.Marshal(keys.Genesis)
	s.check(err)
	s.write("genesis.json", string(text))
	diff := chain.NewDiff(nil)
	old, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{
		Parent: keys.Genesis.Block().Header, Body: chain.NewBody(nil, diff), Diff: diff, Time: time.Now().Add(-48 * time.Hour)})
	s.check(err)
	header := api.HeaderOf(old.Header)
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call, _ := io.ReadAll(r.Body)
		result, _ := json.Marshal(header)
		if strings.Contains(string(call), "tessel_getState") {
			result = fmt.Appendf(nil, `{"height":1,"hash":"%s","values":[null],"proofs":["0x"]}`, header.Hash)
		} else if strings.Contains(string(call), "tessel_getCertificate") {
			result = []byte("null")
		}
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":1,"result":%s}`, result)
	}))
	defer liar.Close()
	get := "get --genesis genesis.json --rpc " + strings.TrimPrefix(liar.URL, "http://") + " hello"
	s.expect(get, "error: ", "--max-age")
	s.expect(get+" --block finalized", "error: ", "--max-age")
	s.expect(get+" --block 1", "hello is absent")
	s.expect(get+" --max-age 0", "hello is absent")
	s.expect(get+" --max-age 0 --block finalized", "error: ", "has no certificate")
	s.expect(get+" --max-age 0 --block finalized --checkpoint 1:"+header.Hash.String(), "hello is absent", "which is final")
}

func TestGetRefusesATextKeyThatItCannotReadExactly(t *testing.T) {
	s := newShell(t)
	text, err := json.Marshal(refchain.NewNetwork(1).Genesis)
	s.check(err)
	s.write("genesis.json", string(text))
	s.expect("get --genesis genesis.json --rpc 127.0.0.1:1 a\xff", "error: ", "0x hex")
}

func TestGetLetsNoServerWriteOnTheTerminal(t *testing.T) {
	s := newShell(t)
	text, err := json.Marshal(refchain.NewNetwork(1).Genesis)
	s.check(err)
	s.write("genesis.json", string(text))
	const forged = `"\r\u001b[2Khello = 0x01\nProved\u009b\u202e"`
	for _, reply := range []string{`{"error":{"code":-32001,"message":` + forged + `}}`, `{"result":{"hash":` + forged + `}}`, `{"result":{"values":[` + forged + `]}}`, "a\r\x1b[2Khello = 0x01\nProved"} {
		liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, reply) }))
		said := s.run("get --genesis genesis.json --rpc " + liar.URL + " hello")
		liar.Close()
		if !strings.Contains(said, "error: nothing is proved") || strings.ContainsAny(strings.TrimSpace(said), "\r\n\x1b\u009b\u202e") {
			t.Errorf("it says %q", said)
		}
	}
}
