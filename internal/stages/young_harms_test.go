package stages_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// spoiler changes a copy of a file's contents. Nil deletes the file.
type spoiler struct {
	name   string
	change func(data []byte) []byte
}

// spoilers has the crudest first.
var spoilers = []spoiler{
	{"deleted", nil},
	{"emptied", func([]byte) []byte { return nil }},
	{"cut", func(data []byte) []byte { return data[:len(data)/2] }},
	{"flipped", func(data []byte) []byte { data[len(data)/2] ^= 1; return data }},
	{"zeroed", func(data []byte) []byte { clear(data); return data }},
	{"cut to 200", func(data []byte) []byte { return data[:min(200, len(data)-1)] }},
	{"flipped at the end", func(data []byte) []byte { data[len(data)-1] ^= 1; return data }},
}

type fileHarm struct {
	path string
	spoiler
}

func (h fileHarm) String() string { return h.path + " " + h.name }

func (h fileHarm) apply(n *node) {
	if h.change == nil {
		n.remove(h.path)
		return
	}
	data, _ := n.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(h.path) // it was listed
	data = h.change(slices.Clone(data))
	file, err := n.fs.Create(h.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(data)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil {
		n.t.Fatal(err)
	}
}

// harmsTo lists every way to spoil some number of the files.
func harmsTo(paths []string, count int, kinds []spoiler) (all [][]fileHarm) {
	if count == 0 {
		return [][]fileHarm{nil}
	}
	for i, path := range paths {
		for _, rest := range harmsTo(paths[i+1:], count-1, kinds) {
			for _, kind := range kinds {
				all = append(all, append([]fileHarm{{path, kind}}, rest...))
			}
		}
	}
	return all
}

func (n *node) filesWithData(dirs ...string) (paths []string) {
	for _, dir := range dirs {
		names, _ := n.fs.List(dir)
		for _, name := range names {
			path := n.fs.PathJoin(dir, name)
			if info, err := n.fs.Stat(path); err == nil && !info.IsDir() && info.Size() > 0 {
				paths = append(paths, path)
			}
		}
	}
	slices.Sort(paths)
	return paths
}

// youngLives are what a new node goes through, up to its answer at a block.
var youngLives = map[string]func(n *node, former *block){
	"first life":          func(n *node, b *block) { n.push(b.after(0)...) },
	"first life, killed":  func(n *node, b *block) { n.push(b.after(0)...); n.fs = afterKill(n.fs.(*vfs.MemFS)) },
	"first life, stopped": func(n *node, b *block) { n.push(b.after(0)...); n.stop() },
	"after an idle life":  func(n *node, b *block) { n.stop(); n.mustBoot(); n.push(b.after(0)...) },
	"after an idle cut":   func(n *node, b *block) { n.cutPower(); n.push(b.after(0)...) },
	"after a stop":        func(n *node, b *block) { n.push(b.at(2).after(0)...); n.stop(); n.mustBoot(); n.push(b.after(2)...) },
	"after a cut":         func(n *node, b *block) { n.push(b.at(2).after(0)...); n.cutPower(); n.push(b.after(2)...) },
	"idle after a cut":    func(n *node, b *block) { n.push(b.after(0)...); n.cutPower() },
}

// wantNoAnswerTakenBack harms some files of a young node in every way, and starts it twice after each.
func wantNoAnswerTakenBack(t *testing.T, life string, count int, kinds []spoiler, dirs ...string) {
	w := newWorld()
	former := w.grow(w.genesis, 6, signedAt(-time.Second))
	sound := start(t, w, stages.Config{AllowStaleStart: true})
	youngLives[life](sound, former)
	sound.wantHead(former)
	sound.cutPowerAndLose()
	for _, harms := range harmsTo(sound.filesWithData(dirs...), count, kinds) {
		t.Run(fmt.Sprint(harms), func(t *testing.T) {
			n := newNode(t, w, sound.snapshotOfDisk(), sound.config)
			n.damaged = true
			for _, harm := range harms {
				harm.apply(n)
			}
			n.syncDirectories()
			for range 2 { // the second start finds no new damage
				n.mustBoot()
				n.mustNotAnswerBelow(former)
				n.announce(former.at(4))
				n.pass(time.Minute)
				n.fs = n.snapshotOfDisk()
			}
		})
	}
}

var allHarms = flag.Bool("all-harms", false, "harm every file of a young node in every way, which takes minutes")

// B955.
func TestNoTwoOrThreeHarmsTakeBackAnAnswerOfAYoungNode(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	for life := range youngLives {
		dirs, kindsByCount := []string{"", "blocks"}, map[int][]spoiler{2: spoilers[1:2]}
		if *allHarms {
			dirs, kindsByCount = append(dirs, "state"), map[int][]spoiler{1: spoilers, 2: spoilers, 3: spoilers[:4]}
		} else if life == "first life" {
			kindsByCount = map[int][]spoiler{2: spoilers[:2], 3: spoilers[:2]}
		}
		for count, kinds := range kindsByCount {
			t.Run(fmt.Sprint(count, " ", life), func(t *testing.T) {
				t.Parallel()
				wantNoAnswerTakenBack(t, life, count, kinds, dirs...)
			})
		}
	}
}
