package main

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"os"

	"github.com/tessel-network/tessel/chain"
)

// recording is a real chain's writes, played again and again.
type recording struct {
	blocks [][]chain.Write
	times  map[string]int // that each key is written
}

// recordedLaps have keys of their own, in place of those that the recording writes only once. Later laps overwrite them.
const recordedLaps = 16

func readRecording(path string) (*recording, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := &recording{times: map[string]int{}}
	for lines := json.NewDecoder(unzipped); lines.More(); {
		var line struct {
			Diff []struct{ Key, Value *chain.Bytes }
		}
		if err := lines.Decode(&line); err != nil {
			return nil, err
		}
		var writes []chain.Write
		for _, w := range line.Diff {
			writes = append(writes, chain.Write{Key: *w.Key, Value: *cmp.Or(w.Value, new(chain.Bytes))})
			r.times[string(*w.Key)]++
		}
		r.blocks = append(r.blocks, writes)
	}
	return r, nil
}

func (r *recording) diffAt(height uint64) *chain.Diff {
	lap := height / uint64(len(r.blocks))
	var writes []chain.Write
	for _, w := range r.blocks[height%uint64(len(r.blocks))] {
		if r.times[string(w.Key)] == 1 {
			w.Key = append(bytes.Clone(w.Key), byte(lap%recordedLaps))
		}
		if w.Value = bytes.Clone(w.Value); len(w.Value) > 0 {
			w.Value[len(w.Value)-1] ^= byte(lap)
		}
		writes = append(writes, w)
	}
	return chain.NewDiff(writes)
}
