package main

import (
	"encoding/hex"
	"errors"
	"os"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/eth/catalyst"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	gethnode "github.com/ethereum/go-ethereum/node"
)

// startGeth starts the services that the geth command does, with no peers. It knows nothing of Tessel.
// Scheme is its --state.scheme, and the other settings are those that the guide gives with that.
func startGeth(dir string, genesis *core.Genesis, secret [32]byte, scheme string, changes ...func(*gethnode.Config, *ethconfig.Config)) (*gethnode.Node, error) {
	settings := gethSettings("txpool")
	settings.DataDir, settings.JWTSecret = dir, dir+".jwt"
	settings.WSHost, settings.WSModules = loopback, settings.HTTPModules
	if err := os.WriteFile(settings.JWTSecret, hex.AppendEncode(nil, secret[:]), 0o600); err != nil {
		return nil, err
	}
	const cacheMiB = 16
	config := ethconfig.Defaults
	config.Genesis, config.SyncMode = genesis, ethconfig.FullSync
	config.DatabaseCache, config.TrieCleanCache, config.SnapshotCache = cacheMiB, cacheMiB, cacheMiB
	config.StateScheme = scheme
	config.TrieDirtyCache = 0                     // which is --cache.gc 0
	config.NoPruning = scheme == rawdb.HashScheme // which is --gcmode archive: each block's state is saved
	config.EngineMaxReorgDepth = 0
	for _, change := range changes {
		change(settings, &config)
	}
	stack, err := gethnode.New(settings)
	if err != nil {
		return nil, err
	}
	backend, err := eth.New(stack, &config)
	if err == nil {
		serveLogs(stack, backend)
		err = errors.Join(catalyst.Register(stack, backend), stack.Start())
	}
	if err != nil {
		stack.Close()
		return nil, err
	}
	return stack, nil
}
