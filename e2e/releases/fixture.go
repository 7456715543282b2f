// Package releases holds files that earlier versions of Tessel really wrote, and tests that this
// version takes over from those. regenerate.sh makes the files again from the repository's history.
package releases

import (
	"archive/tar"
	"embed"
	"encoding/json"
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// The fixtures, by the commit that wrote them and by how its programs ended.
const (
	Stopped     = "d759740e-stopped"
	Killed      = "d759740e-killed"
	LastStopped = "695a081f-stopped"
	Prerelease  = "f1f1ff0-stopped" // of which only the export can be read
)

// Released lists every fixture that must open whole. One that has moved was killed, on a chain whose heights count from 9,000,000.
var Released = []string{Stopped, Killed, "3a3940b7-stopped", "3a3940b7-killed", "3a3940b7-moved", LastStopped, "28fb20fa-stopped", "28fb20fa-killed", "28fb20fa-moved",
	"695a081f-killed", "695a081f-moved"}

//go:embed testdata/*.tar.zst
var archives embed.FS

// Fixture describes the files of one small network, whose nodes were at block 60 with 50 final:
//
//	archive/ pruned/ checkpoint/ halted/    data directories
//	sequencer/state/ sequencer/journal/     a sequencer's Dir and Journal
//	export                                  the archive's blocks
//	genesis.json
//
// The pruned node ran with --history 16, and the next with block 35 as its --checkpoint.
type Fixture struct {
	refchain.Network
	// Blocks is the sequencer's chain from its first block. Only its journal has the last.
	Blocks []*chain.Block
	// Statuses is what each node last reported, by the name of its directory.
	Statuses map[string]api.Status
}

// Unpack durably writes a fixture's files under a directory.
func Unpack(name string, fs vfs.FS, dir string) (*Fixture, error) {
	if err := extract(name, fs, dir); err != nil {
		return nil, err
	}
	file, err := fs.Open(fs.PathJoin(dir, "record.json"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var record struct {
		Blocks   []chain.Bytes
		Statuses map[string]api.Status
	}
	if err := json.NewDecoder(file).Decode(&record); err != nil {
		return nil, err
	}
	f := &Fixture{Network: refchain.NewNetwork(1), Statuses: record.Statuses}
	if strings.HasSuffix(name, "-moved") {
		g := f.Genesis
		f.Genesis = &chain.Genesis{ChainID: g.ChainID, Block0: g.Block0, Sequencers: g.Sequencers, FinalityKey: g.FinalityKey}
		f.Genesis.Block0.Height = 9_000_000
	}
	f.Blocks = append(f.Blocks, f.Genesis.Block())
	for _, packed := range record.Blocks {
		block, err := api.UnpackBlock(packed)
		if err != nil {
			return nil, err
		}
		f.Blocks = append(f.Blocks, block)
	}
	return f, nil
}

func extract(name string, fs vfs.FS, dir string) error {
	compressed, err := archives.Open("testdata/" + name + ".tar.zst")
	if err != nil {
		return err
	}
	plain, err := zstd.NewReader(compressed)
	if err != nil {
		return err
	}
	defer plain.Close()
	for archive := tar.NewReader(plain); ; {
		entry, err := archive.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if path := fs.PathJoin(dir, entry.Name); entry.Typeflag == tar.TypeDir {
			err = durable.MakeDir(fs, path)
		} else {
			err = writeFile(fs, path, archive)
		}
		if err != nil {
			return err
		}
	}
}

func writeFile(fs vfs.FS, path string, content io.Reader) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDir(fs, fs.PathDir(path)))
}

// upTo is a chain as far as a height.
func upTo(blocks []*chain.Block, height uint64) []*chain.Block {
	return blocks[:height-blocks[0].Header.Height+1]
}

// StateAfter is every key that a chain has written, with nil for one that it has deleted.
func StateAfter(blocks []*chain.Block) map[string][]byte {
	state := map[string][]byte{}
	for _, b := range blocks {
		for w := range b.Diff.Writes() {
			state[string(w.Key)] = w.Value
		}
	}
	return state
}
