package devseq

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/internal/util/durable"
)

// putName is the height that a put was promised, and its number among all puts.
const putName = "%020d-%020d.put"

// savedPuts is a directory with a file for each put, from before it is
// answered until its block is final. Until then the node may come back without that block.
type savedPuts struct {
	fs    vfs.FS
	dir   string
	files []putFile // by height, and then in order
	next  uint64
}

type putFile struct{ height, number uint64 }

// savedPut is a file's contents. No value means a delete.
type savedPut struct {
	Key   []byte
	Value []byte `json:",omitempty"`
}

// openPuts also returns the queue for the blocks after a head.
func openPuts(fs vfs.FS, dir string, head uint64) (_ *savedPuts, queue putQueue, _ error) {
	if err := durable.MakeDir(fs, dir); err != nil {
		return nil, nil, err
	}
	names, err := fs.List(dir)
	s := &savedPuts{fs: fs, dir: dir}
	for _, name := range slices.Sorted(slices.Values(names)) {
		var f putFile
		if _, err := fmt.Sscanf(name, putName, &f.height, &f.number); err != nil {
			continue
		}
		s.files, s.next = append(s.files, f), max(s.next, f.number+1)
		if f.height <= head {
			continue
		}
		put, err := s.read(f)
		if err != nil {
			return nil, nil, fmt.Errorf("reading the queued put %s: %w", s.path(f), err)
		}
		for head+uint64(len(queue)) < f.height {
			queue = append(queue, putBatch{values: map[string][]byte{}})
		}
		queue.add(put.Key, put.Value)
	}
	return s, queue, err
}

func (s *savedPuts) path(f putFile) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(putName, f.height, f.number))
}

func (s *savedPuts) read(f putFile) (put savedPut, _ error) {
	in, err := s.fs.Open(s.path(f))
	if err != nil {
		return put, err
	}
	defer in.Close()
	err = json.UnmarshalRead(in, &put)
	return put, err
}

// save returns once a put is durable. s may be nil.
func (s *savedPuts) save(height uint64, key, value []byte) error {
	if s == nil {
		return nil
	}
	f := putFile{height, s.next}
	s.files, s.next = append(s.files, f), s.next+1
	err := durable.Replace(s.fs, s.fs.PathJoin(s.dir, "draft"), s.path(f), func(out vfs.File) error {
		return errors.Join(json.MarshalWrite(out, savedPut{key, value}), out.Sync())
	})
	if err != nil {
		return err
	}
	return durable.SyncDir(s.fs, s.dir)
}

// forget removes the puts for a range of heights. s may be nil.
func (s *savedPuts) forget(first, last uint64) (err error) {
	if s == nil {
		return nil
	}
	s.files = slices.DeleteFunc(s.files, func(f putFile) bool {
		within := first <= f.height && f.height <= last
		if within {
			err = errors.Join(err, s.fs.Remove(s.path(f)))
		}
		return within
	})
	return err
}
