package devnet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pelletier/go-toml/v2"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/seal"
)

// lockName also marks a directory as a devnet's, and so as safe for --fresh.
const lockName = "devnet.lock"

// contents is all that a devnet makes in its directory, and all that it removes.
var contents = []string{"devnet.json", "join.toml", "nodes", "sequencer", "signers", "logs", "keys", "ethereum.json", "genesis.json"}

type directory struct {
	root string
	lock io.Closer
}

func openDirectory(name string, fresh bool) (*directory, error) {
	root, err := filepath.Abs(name)
	if err != nil {
		return nil, err
	}
	d := &directory{root: root}
	for _, entry := range contents {
		if exists(d.path(entry)) && !exists(d.path(lockName)) {
			return nil, fmt.Errorf("%s was not made by a devnet: choose another --dir", d.path(entry))
		}
	}
	if err := os.MkdirAll(root, 0o755); err != nil {
		return nil, err
	}
	d.lock, err = vfs.Default.Lock(d.path(lockName))
	if err != nil {
		return nil, fmt.Errorf("a devnet is running in %s already: stop it, or choose another --dir (%w)", name, err)
	}
	stale := contents[:1] // whoever waits for devnet.json must not read the last run's
	if fresh {
		stale = contents
	}
	for _, entry := range stale {
		if err := os.RemoveAll(d.path(entry)); err != nil {
			d.close()
			return nil, err
		}
	}
	return d, nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func (d *directory) close() { _ = d.lock.Close() }

func (d *directory) path(parts ...string) string {
	return filepath.Join(d.root, filepath.Join(parts...))
}

// network reads the genesis, or writes a new one. Its time makes it a chain of
// its own, so a node left over from an earlier devnet cannot mix with it.
func (d *directory) network(cfg Config) (refchain.Network, error) {
	network := refchain.NewNetwork(cfg.Seed)
	data, err := os.ReadFile(d.path("genesis.json"))
	if errors.Is(err, fs.ErrNotExist) {
		now := uint64(time.Now().UnixMilli())
		network.Genesis.Block0.TimeMs = now - min(now, cfg.History*uint64(cfg.Interval.Milliseconds()))
		if network.Genesis.Rules, err = d.makeRulesKeys(); err != nil {
			return network, err
		}
		return network, d.writeJSON("genesis.json", network.Genesis)
	} else if err != nil {
		return network, err
	}
	finalityKey := network.Genesis.FinalityKey
	network.Genesis, err = chain.ParseGenesis(data)
	if err != nil {
		return network, fmt.Errorf("%s: %w", d.path("genesis.json"), err)
	}
	if !bytes.Equal(network.Genesis.FinalityKey, finalityKey) {
		return network, fmt.Errorf("the devnet in %s was made with another --seed: give that one, or discard it with --fresh", cfg.Dir)
	}
	return network, nil
}

// makeRulesKeys writes three, of which two must sign.
func (d *directory) makeRulesKeys() (*chain.Rules, error) {
	if err := errors.Join(os.RemoveAll(d.path("keys")), os.Mkdir(d.path("keys"), 0o700)); err != nil {
		return nil, err
	}
	rules := &chain.Rules{Threshold: 2}
	for i := range 3 {
		key, err := seal.GenerateKey(d.path("keys", fmt.Sprintf("rules%d.key", i)))
		if err != nil {
			return nil, err
		}
		rules.Keys = append(rules.Keys, refchain.Public(key))
	}
	return rules, nil
}

func (d *directory) openLog(name string) (*os.File, error) {
	if err := os.MkdirAll(d.path("logs"), 0o755); err != nil {
		return nil, err
	}
	return os.OpenFile(d.path("logs", name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
}

// writeJSON makes a file appear whole, since others poll for it.
func (d *directory) writeJSON(name string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(d.path(name+".new"), append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(d.path(name+".new"), d.path(name))
}

// Description is DIR/devnet.json.
type Description struct {
	Genesis   string   `json:"genesis"`
	Bootstrap []string `json:"bootstrap"`
	Sequencer struct {
		RPC string `json:"rpc"`
	} `json:"sequencer"`
	Nodes   []Node   `json:"nodes"`
	Signers []Signer `json:"signers,omitempty"`
}

// Node describes one node process.
type Node struct {
	RPC     string   `json:"rpc"`
	PID     int      `json:"pid"`
	Datadir string   `json:"datadir"`
	Command []string `json:"command"` // starts the node again
}

// describe writes devnet.json, and the settings with which one more node joins.
func (d *devnet) describe() error {
	description := Description{Genesis: d.dir.path("genesis.json"), Bootstrap: d.bootstraps(), Signers: d.signers}
	description.Sequencer.RPC = d.own.RPCURL()
	for _, c := range d.children {
		description.Nodes = append(description.Nodes, c.Node)
	}
	join, err := toml.Marshal(map[string]any{
		"genesis":   "genesis.json",
		"datadir":   filepath.Join("nodes", "yours"),
		"listen":    fmt.Sprintf("/ip4/%s/udp/0/quic-v1", d.ports.ip(MaxNodes)),
		"bootstrap": description.Bootstrap,
		"allow-net": []string{loopback},
		"forward":   []string{description.Sequencer.RPC},
	})
	if err == nil {
		err = os.WriteFile(d.dir.path("join.toml"), join, 0o644)
	}
	if err != nil {
		return err
	}
	return d.dir.writeJSON("devnet.json", description)
}
