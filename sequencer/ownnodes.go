package sequencer

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// ownNodesName is a file in a member's Dir that lists the public keys of the nodes that are members', or have been.
// A member carries on without it, since those of the present members are learnt again.
const ownNodesName = "NODES"

func (m *member) loadOwnNodes() {
	m.ownNodes = map[chain.Hash]bool{}
	if m.cfg.Dir == "" {
		return
	}
	var keys []chain.Hash
	f, err := m.cfg.FS.Open(m.cfg.FS.PathJoin(m.cfg.Dir, ownNodesName))
	if err == nil {
		err = errors.Join(json.NewDecoder(f).Decode(&keys), f.Close())
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		m.cfg.Log.Warn("the list of the members' nodes cannot be read, and will be made again", "error", err)
		return
	}
	for _, key := range keys {
		m.ownNodes[key] = true
	}
}

// noteOwnNodes remembers which nodes are the members', since one that stops or is replaced no longer says so.
func (m *member) noteOwnNodes(status api.Status) {
	others, _ := m.log.Others()
	if len(others) == 0 {
		return
	}
	before := len(m.ownNodes)
	for _, s := range append(others, journal.Standing{Neighbours: status.Neighbours}) {
		if s.Neighbours != nil {
			m.ownNodes[s.Neighbours.Self] = true
		}
	}
	if len(m.ownNodes) == before || m.cfg.Dir == "" {
		return
	}
	path := m.cfg.FS.PathJoin(m.cfg.Dir, ownNodesName)
	err := durable.Replace(m.cfg.FS, path+".new", path, func(f vfs.File) error {
		return errors.Join(json.NewEncoder(f).Encode(slices.Collect(maps.Keys(m.ownNodes))), f.Sync())
	})
	if err = errors.Join(err, durable.SyncDir(m.cfg.FS, m.cfg.Dir)); err != nil {
		m.cfg.Log.Warn("the list of the members' nodes cannot be saved", "error", err)
	}
}
