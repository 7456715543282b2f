package scenario

// This file reads measurements of real networks and chains, which are kept outside
// the project and named by their paths.

import (
	"compress/gzip"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/tessel-network/tessel/chain"
)

// UseRoundTrips replaces the regions with those of a CSV file that holds a square
// matrix of round trips in ms, from row to column. They have equal shares. A
// sequencer whose region is no longer there is placed by chance.
func (s *Scenario) UseRoundTrips(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	rows, err := csv.NewReader(f).ReadAll()
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	regions := make([]Region, len(rows))
	for i, row := range rows {
		if len(row) != len(rows) {
			return fmt.Errorf("%s has %d rows of %d round trips, and must be square", path, len(rows), len(row))
		}
		regions[i] = Region{Name: fmt.Sprint("site", i), Share: 1, RTTMs: make([]float64, len(row))}
		for j, cell := range row {
			regions[i].RTTMs[j], err = strconv.ParseFloat(strings.TrimSpace(cell), 64)
			if err != nil {
				return fmt.Errorf("%s, row %d: %w", path, i+1, err)
			}
		}
	}
	s.Network.Regions, s.Network.RoundTrips = regions, path
	for i := range s.Nodes {
		if g := &s.Nodes[i]; g.Role == Sequencer && s.region(g.Region) < 0 {
			g.Region = ""
		}
	}
	return nil
}

func hasRecorded(eras []Era) bool {
	recorded := func(z Size) bool { return z.Kind == RecordedBlock }
	return slices.ContainsFunc(eras, func(e Era) bool { return recorded(e.Size) || slices.ContainsFunc(e.Mix, recorded) })
}

// LoadDiffs reads the file that Diffs names, if the chain has recorded blocks. It
// has a JSON object for each block, {"diff": [{"key", "value"}]}, with bytes in 0x
// hex and a null value for a delete. A name that ends in .gz means gzip.
func (c *Chain) LoadDiffs() error {
	if !hasRecorded(c.Eras) {
		return nil
	}
	if c.Diffs == "" {
		return errors.New("the chain has recorded blocks: name a file of diffs with --diffs")
	}
	f, err := os.Open(c.Diffs)
	if err != nil {
		return err
	}
	defer f.Close()
	c.recorded, err = readDiffs(f, strings.HasSuffix(c.Diffs, ".gz"))
	if err != nil {
		return fmt.Errorf("%s: %w", c.Diffs, err)
	}
	return nil
}

func readDiffs(r io.Reader, gzipped bool) (diffs [][]chain.Write, err error) {
	if gzipped {
		r, err = gzip.NewReader(r)
		if err != nil {
			return nil, err
		}
	}
	for lines := json.NewDecoder(r); ; {
		var block struct {
			Diff []struct{ Key, Value *chain.Bytes }
		}
		err := lines.Decode(&block)
		if errors.Is(err, io.EOF) && len(diffs) > 0 {
			return diffs, nil
		}
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", len(diffs)+1, err)
		}
		writes := make([]chain.Write, len(block.Diff))
		for i, w := range block.Diff {
			if w.Key == nil {
				return nil, fmt.Errorf("block %d has a write without a key", len(diffs)+1)
			}
			writes[i].Key = *w.Key
			if w.Value != nil {
				writes[i].Value = *w.Value
			}
		}
		diffs = append(diffs, writes)
	}
}

// RecordedDiff is the writes of the recorded block at a height. The file repeats.
// LoadDiffs must have been called.
func (c *Chain) RecordedDiff(height uint64) []chain.Write {
	return c.recorded[(height-1)%uint64(len(c.recorded))]
}
