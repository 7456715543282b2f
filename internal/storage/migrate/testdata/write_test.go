// This file joins the tests of package state in release d759740e, whose tiny limits give a few
// hundred keys many pages, splits and files. See regenerate.sh.
package state

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

var (
	livesFlag = flag.Uint64("lives", 0, "")
	outFlag   = flag.String("out", "", "")
)

type unlinkable struct{ vfs.FS }

func (unlinkable) Link(string, string) error { return errors.ErrUnsupported }

type life struct {
	*testing.T
	*rand.Rand
	fs     vfs.FS
	memory int
	s      *Store
	head   *modelBlock
	saved  struct { // what the directory holds
		Oldest, Head uint64
		Base         chain.Ref
	}
}

func (l *life) open(dir string) *Store {
	s, err := open(Options{FS: l.fs, Dir: dir, Genesis: modelGenesis.Ref, Workers: 1, Inline: true, MemoryBytes: l.memory}, tiny)
	must(l, err)
	return s
}

func (l *life) blockAt(height uint64) *modelBlock {
	b := l.head
	for b.Ref.Height > height {
		b = b.parent
	}
	return b
}

func (l *life) grow(n int) (blocks []Block) {
	for range n {
		l.head = l.head.child(l.Rand, []int{0, 3, 12, 12, 40}[l.IntN(5)], []float64{0.1, 0.2, 0.2, 0.9}[l.IntN(4)])
		blocks = append(blocks, l.head.Block)
	}
	return blocks
}

func (l *life) extend(n int) { must(l, l.s.Apply(l.Context(), Each(l.grow(n)...))) }

// stream applies a block in parts, in which its keys first have other values.
func (l *life) stream() {
	b := l.grow(1)[0]
	var first []byte
	for w := range b.Diff.Writes() {
		first = chain.Write{Key: w.Key, Value: []byte("superseded")}.Append(first)
	}
	l.s.Speculate(b.Ref.Height, first)
	l.s.Speculate(b.Ref.Height, b.Diff.Bytes())
	must(l, l.s.Apply(l.Context(), Each(b)))
}

func (l *life) reorg() {
	l.head = l.blockAt(max(l.s.Oldest(), l.head.Ref.Height-min(l.head.Ref.Height, l.Uint64N(6))))
	must(l, l.s.Unwind(l.head.Ref.Height))
	l.extend(2)
}

// twins writes two keys whose paths share 64 bits, and that do not fit one bucket.
func (l *life) twins(fill byte) {
	next := l.head.child(l.Rand, 0, 0)
	next.state = maps.Clone(next.state)
	var writes []chain.Write
	for _, key := range []string{"\x1b\x9a\x38\xbc\x8d\x70\x5c\x3b", "\xd8\x2f\xbb\xc5\x1c\xd4\x16\xd9"} {
		next.state[key] = bytes.Repeat([]byte{fill}, 250)
		writes = append(writes, chain.Write{Key: []byte(key), Value: next.state[key]})
	}
	next.Diff, next.Root, l.head = chain.NewDiff(writes), proof.Root(next.state), next
	must(l, l.s.Apply(l.Context(), Each(next.Block)))
}

// live leaves blocks above finality that were applied in every way.
func (l *life) live() {
	l.s.Finalize(l.head.Ref.Height + 8)
	l.extend(12)
	for range 6 {
		[]func(){l.stream, l.reorg, func() { l.extend(1) }, func() { l.extend(4) }}[l.IntN(4)]()
	}
	l.s.Finalize(l.s.Oldest() + l.Uint64N(l.head.Ref.Height-l.s.Oldest()+1)/2)
	l.extend(3)
	l.stream()
	l.save()
}

func (l *life) save() {
	must(l, l.s.Flush())
	l.saved.Oldest, l.saved.Head, l.saved.Base = l.s.Oldest(), l.head.Ref.Height, l.s.Base()
}

// chunks are the eighths of the state at a height.
func (l *life) chunks(height uint64) (chunks []*proof.Chunk) {
	v, err := l.s.View(height)
	must(l, err)
	defer v.Close()
	for i := range uint64(8) {
		c, err := v.Export(proof.Prefix{Bits: i << 61, Len: 3}, proof.MaxChunkBytes)
		must(l, err)
		chunks = append(chunks, c)
	}
	return chunks
}

// snapshot imports the first half of the state, of two heights, and the rest if it is to be finished.
func (l *life) snapshot(dir string, finished bool) {
	low, high := l.chunks(l.s.Oldest()), l.chunks(l.s.Oldest()+2)
	end, s := l.blockAt(l.s.Oldest()+2), l.s
	if dir != "state" {
		s = l.open(dir)
	}
	if finished {
		must(l, s.Import(high...))
		must(l, s.FinishImport(l.Context(), Each(), end.Ref, end.Root, end.Ref))
		l.saved.Oldest, l.saved.Head, l.saved.Base = end.Ref.Height, end.Ref.Height, end.Ref
	} else {
		must(l, s.Import(low[0], high[1], low[2], high[3]))
	}
	must(l, s.Flush())
}

// setAside begins a repair, and imports three eighths of the state from the remains if it is told how.
func (l *life) setAside(use func(*Remains, []*proof.Chunk) error) {
	chunks := l.chunks(l.s.Oldest() + 1)
	must(l, errors.Join(l.s.Close(), SetAside(l.fs, "state", "state/damaged"), Reset(l.fs, "state")))
	if l.s = l.open("state"); use != nil {
		remains, err := l.s.OpenRemains("state/damaged")
		must(l, err)
		must(l, errors.Join(use(remains, chunks[:3]), l.s.Flush()))
	}
}

func TestWriteFixtures(t *testing.T) {
	graft := func(l *life) {
		l.live()
		l.setAside(func(r *Remains, chunks []*proof.Chunk) error { return l.s.Graft(r, chunks...) })
	}
	stories := map[string]func(*life){
		"empty":    func(l *life) {},
		"unfinal":  func(l *life) { l.extend(9); l.reorg(); l.stream(); l.save() },
		"allfinal": func(l *life) { l.s.Finalize(9); l.extend(9); l.save() },
		"twins":    func(l *life) { l.twins(1); l.live(); l.twins(2); l.save() },
		"based": func(l *life) {
			l.live()
			l.snapshot("state", true)
			l.head = l.blockAt(l.saved.Head)
			l.live()
		},
		"stalespare": func(l *life) {
			l.live()
			must(l, vfs.Copy(l.fs, "state/checkpoint", "old"))
			l.extend(1)
			l.save()
			must(l, l.fs.Rename("old", "state/checkpoint.spare"))
		},
		"snapshot":  func(l *life) { l.live(); l.snapshot("state", false) },
		"skipping":  func(l *life) { l.live(); l.snapshot("state/incoming", false) },
		"skipped":   func(l *life) { l.live(); l.snapshot("state/incoming", true) },
		"setaside":  func(l *life) { l.live(); l.setAside(nil) },
		"sharing":   graft,
		"borrowing": func(l *life) { l.fs = unlinkable{l.fs}; l.s = l.open("state"); graft(l) },
		"replaying": func(l *life) {
			l.live()
			l.setAside(nil)
			must(l, errors.Join(l.s.Apply(l.Context(), Each(l.blockAt(1).Block, l.blockAt(2).Block)), l.s.Flush()))
			l.saved.Oldest, l.saved.Head = 0, 2
		},
	}
	for i := range *livesFlag {
		stories[fmt.Sprint("life", i)] = func(l *life) {
			for range 1 + i%3 {
				l.live()
			}
			l.extend(int(i % 2 * 3)) // and is killed
		}
	}
	var out bytes.Buffer
	archive := zip.NewWriter(&out)
	for name, story := range stories {
		seed := proof.PathOf([]byte(name))
		l := &life{T: t, Rand: rand.New(rand.NewChaCha8(seed)), fs: vfs.NewMem(), head: modelGenesis}
		l.memory = []int{8 << 10, 16 << 20}[name[len(name)-1]/2%2] // with pages in the log, or all in the checkpoint
		l.s = l.open("state")
		story(l)
		l.pack(archive, name, "state")

		type block struct {
			Ref  chain.Ref
			Root chain.Hash
			Diff []byte
		}
		blocks := make([]block, l.head.Ref.Height)
		for b := l.head; b.parent != nil; b = b.parent {
			blocks[b.Ref.Height-1] = block{b.Ref, b.Root, b.Diff.Bytes()}
		}
		record, err := archive.CreateHeader(&zip.FileHeader{Name: name + "/record.json"})
		must(t, err)
		must(t, json.NewEncoder(record).Encode(map[string]any{"Saved": l.saved, "Blocks": blocks}))
	}
	must(t, errors.Join(archive.Close(), os.WriteFile(*outFlag, out.Bytes(), 0o644)))
}

func (l *life) pack(archive *zip.Writer, name, at string) {
	if info, err := l.fs.Stat(at); err == nil && info.IsDir() {
		names, err := l.fs.List(at)
		must(l, err)
		for _, child := range names {
			l.pack(archive, name, path.Join(at, child))
		}
		return
	}
	from, err := l.fs.Open(at)
	must(l, err)
	to, err := archive.CreateHeader(&zip.FileHeader{Name: path.Join(name, at)})
	must(l, err)
	_, err = io.Copy(to, from)
	must(l, errors.Join(err, from.Close()))
}
