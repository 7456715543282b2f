package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/seal"
)

// inChain makes the current directory one with a chain's files, and returns the flags for three members.
func inChain(t *testing.T) (members string) {
	t.Chdir(t.TempDir())
	err := errors.Join(os.Mkdir("keys", 0o700), os.Mkdir("empty", 0o700), os.Mkdir("others", 0o700), os.WriteFile("jwt.hex", []byte(strings.Repeat("ab", 32)), 0o600))
	public := func(file string) chain.Bytes {
		key, err := seal.GenerateKey(file)
		if err != nil {
			t.Fatal(err)
		}
		return chain.Bytes(key.Public().(ed25519.PublicKey))
	}
	genesis, _ := json.Marshal(&chain.Genesis{ChainID: 7, Block0: chain.Block0{TimeMs: 1}, FinalityKey: public("others/finality.key"),
		Sequencers: []chain.Sequencer{{FromHeight: 1, PublicKey: public("keys/1.key")}}})
	if err := errors.Join(err, os.WriteFile("genesis.json", genesis, 0o600)); err != nil {
		t.Fatal(err)
	}
	for i := range 3 {
		members += fmt.Sprintf(" --member %#x@127.0.0.1:%d", []byte(public(fmt.Sprint("member", i))), 1+2*i)
	}
	return members
}

func TestBadSettingsAreNamedAndMakeNoDirectory(t *testing.T) {
	members := inChain(t)
	const run, finalize = "run --genesis genesis.json --dir signer --keys keys --node 127.0.0.1:1", "finalize --genesis genesis.json --dir signer --signers x --node 127.0.0.1:1 --from 127.0.0.1:1"
	const builds = run + " --jwt-secret jwt.hex --engine 127.0.0.1:1 --http 127.0.0.1:1 --inbox 127.0.0.1:0"
	for line, want := range map[string]string{
		builds:                        "either --member",
		builds + " --alone" + members: "either --member",
		builds + members:              "--member-key goes with",
		builds + members + " --member-key keys/1.key":                                  "lacks this one",
		builds + members[:strings.LastIndex(members, " --")] + " --member-key member0": "three or five",
		run + " --alone":                                 "either --jwt-secret",
		builds + " --alone --from 127.0.0.1:1":           "either --jwt-secret",
		builds + " --alone --interval 250ms":             "whole seconds",
		builds + " --alone --interval 1500ms":            "whole seconds",
		builds + " --alone --keys empty":                 "holds no key",
		builds + " --alone --keys keys/1.key":            "must be a directory",
		builds + " --alone --dir jwt.hex":                "jwt.hex is not a directory",
		builds + " --alone --keys others":                "none of the keys",
		builds + " --alone --jwt-secret genesis.json":    "64 hex digits",
		builds + " --alone --genesis jwt.hex":            "jwt.hex",
		builds + " --alone --fee-recipient 0x12":         "--fee-recipient",
		finalize + " --keys keys":                        "none of the keys",
		"genesis --chain-id 0 --fund " + faucet.String(): "--chain-id",
	} {
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // so that one which starts does not run on
		err := program.Run(ctx, new(commands), strings.Fields(line), io.Discard, &cli.LogWriter{Out: io.Discard})
		if code, _ := program.Classify(err); code != cli.ExitSettings || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: exit code %d for %v, want %q", line, code, err, want)
		}
		if _, err := os.Stat("signer"); err == nil {
			t.Fatalf("%s: it made its directory", line)
		}
	}
}
