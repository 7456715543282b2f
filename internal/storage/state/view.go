package state

import (
	"bytes"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// View is the state at one block, whatever happens to the head meanwhile. It
// is for one goroutine at a time.
type View struct {
	Block chain.Ref
	Root  chain.Hash

	disk      *disk
	versions  *versions // nil once closed
	now, then ref       // the root of the head that the view looks back from, and its own
	mark      mark
	pin       pin
}

// Latest is the height that stands for the head in View.
const Latest = ^uint64(0)

// View opens the state at a height from Oldest to Head. Close it soon: until
// then the disk space that it needs cannot be given back.
func (s *Store) View(height uint64) (*View, error) { return openView(s.disk, s.versions, height) }

func openView(d *disk, vs *versions, height uint64) (*View, error) {
	v, p, err := vs.retain(height)
	if err != nil {
		return nil, err
	}
	then, mark, err := v.ancestor(d.undo, height)
	if err != nil {
		vs.release(p)
		return nil, err
	}
	return &View{then.block, then.root.hash, d, vs, v.root, then.root, mark, p}, nil
}

// Close releases the view.
func (v *View) Close() {
	if v.versions != nil {
		v.versions.release(v.pin)
		v.disk, v.versions = nil, nil
	}
}

var spaces = sync.Pool{New: func() any { return new(scratch) }}

// Get returns a key's value, or nil if it is absent.
func (v *View) Get(key []byte) ([]byte, error) {
	space := spaces.Get().(*scratch)
	defer spaces.Put(space)
	space.reset()
	path := proof.PathOf(key)
	r, err := bucketAlong(v.disk.tree, &v.now, &path, space)
	if err != nil {
		return nil, err
	}
	value, recorded, err := valueAt(v.disk.undo, key, &path, r.undo, v.mark)
	if err != nil {
		return nil, err
	}
	if recorded {
		return value, nil
	}
	value, err = lookUp(v.disk.tree, r, &path, key, space)
	return bytes.Clone(value), err
}

// Prove is Get with an encoded ICS-23 proof, for proof.Verify.
func (v *View) Prove(key []byte) (value, encoded []byte, err error) {
	w := v.walker()
	defer w.close()
	path := proof.PathOf(key)
	found := w.nearest(w.root(), &path, 0, nil)
	if w.err != nil {
		return nil, nil, w.err
	}
	if found != nil && bytes.Equal(found.Key, key) {
		encoded, err = proof.Presence(found)
		return bytes.Clone(found.Value), encoded, err
	}
	next := w.nearest(w.root(), &path, 1, nil)
	if w.err != nil {
		return nil, nil, w.err
	}
	encoded, err = proof.Absence(key, found, next)
	return nil, encoded, err
}
