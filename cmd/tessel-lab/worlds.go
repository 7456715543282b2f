package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/internal/util/hugepages"
	"github.com/tessel-network/tessel/internal/util/version"
	"github.com/tessel-network/tessel/lab/worlds"
)

type worldsCommand struct {
	Count   uint64   `default:"200" help:"How many worlds to run."`
	Seed    uint64   `default:"1" help:"The seed of the first world. The others have the following seeds."`
	Only    []uint64 `placeholder:"SEED" help:"Run the worlds of these seeds instead."`
	Report  string   `placeholder:"FILE.json" help:"Write the scores here, also if the run is interrupted, and a plot of lag against floor beside them."`
	Merge   []string `type:"existingfile" placeholder:"FILE.json" help:"Take the scores from these reports, and run nothing."`
	Workers int      `help:"Worlds to run at once; by default one for each core."`
	// These two show what a seed draws, and are off because they run nothing. Turn one on to study
	// a world that failed. No gain was measured. See journal/worlds.md.
	List  bool `help:"Describe each world in a line, and run nothing."`
	Print bool `help:"Print the first world as a scenario file, for 'run' with the same seed, and run nothing."`
}

// worldsReport is the file that --report writes.
type worldsReport struct {
	Commit  string         `json:"commit"`
	Summary worlds.Summary `json:"summary"`
	Worlds  []worlds.Score `json:"worlds"`
}

func (c *worldsCommand) seeds() []uint64 {
	if len(c.Only) > 0 {
		return c.Only
	}
	seeds := make([]uint64, c.Count)
	for i := range seeds {
		seeds[i] = c.Seed + uint64(i)
	}
	return seeds
}

func (c *worldsCommand) workers() int {
	return min(cmp.Or(c.Workers, runtime.GOMAXPROCS(0)), len(c.seeds()))
}

// A typical world needs heapPerWorld, with the collector's slack, and the largest
// needs largestHeap.
const (
	heapPerWorld = 1 << 30
	largestHeap  = 4 << 30
)

// tuneHeap asks for huge pages, which save a third of the time, and has the
// collector work harder before the heap grows past what the worlds need.
func tuneHeap(worlds int) {
	hugepages.Prefer(worlds * heapPerWorld)
	preferTimeToMemory()
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(largestHeap + int64(worlds-1)*heapPerWorld)
	}
}

// Run fails on a broken promise or a crash. How close the worlds came to par is a
// measurement, which it only reports.
func (c *worldsCommand) Run(ctx context.Context, out io.Writer) error {
	if c.Print || c.List {
		return c.describe(out)
	}
	gather := c.runAll
	if len(c.Merge) > 0 {
		gather = c.merge
	}
	result, interrupted := gather(ctx, out)
	scores := result.Worlds
	if len(scores) == 0 {
		return interrupted
	}
	slices.SortFunc(scores, func(a, b worlds.Score) int { return cmp.Compare(a.Seed, b.Seed) })
	result.Summary = worlds.Summarise(scores)
	fmt.Fprintln(out, result.Summary)
	problems := []error{interrupted, c.write(result)}
	for _, s := range scores {
		if s.BrokenPromises > 0 || s.Crash != "" {
			problems = append(problems, fmt.Errorf("a node crashed or broke a promise in world %d", s.Seed))
		}
	}
	return errors.Join(problems...)
}

func (c *worldsCommand) describe(out io.Writer) error {
	for _, seed := range c.seeds() {
		w, err := worlds.Generate(seed)
		if err != nil {
			return err
		}
		if c.Print {
			fmt.Fprint(out, w.Text)
			break
		}
		fmt.Fprintf(out, "%7d  %s; %s\n", seed, w.Plan.About, cmp.Or(w.Strain(), "room"))
	}
	return nil
}

// runAll returns the scores of the worlds that ended, even if some did not.
func (c *worldsCommand) runAll(ctx context.Context, out io.Writer) (worldsReport, error) {
	tuneHeap(c.workers())
	var mu sync.Mutex // for scores and out
	var scores []worlds.Score
	fmt.Fprintln(out, worlds.Heading)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(c.workers())
	for _, seed := range c.seeds() {
		workers.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			w, err := worlds.Generate(seed)
			if err != nil {
				return err
			}
			score, err := w.Run(ctx)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			scores = append(scores, score)
			fmt.Fprintln(out, score)
			return nil
		})
	}
	err := workers.Wait()
	return worldsReport{Commit: version.String(), Worlds: scores}, err
}

// merge takes the commit from the last report, and a seed's score from the first.
func (c *worldsCommand) merge(_ context.Context, out io.Writer) (worldsReport, error) {
	var all worldsReport
	seen := make(map[uint64]bool)
	fmt.Fprintln(out, worlds.Heading)
	for _, path := range c.Merge {
		var part worldsReport
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &part)
		}
		if err != nil {
			return worldsReport{}, fmt.Errorf("%s: %w", path, err)
		}
		all.Commit = part.Commit
		for _, s := range part.Worlds {
			if !seen[s.Seed] {
				seen[s.Seed], all.Worlds = true, append(all.Worlds, s)
				fmt.Fprintln(out, s)
			}
		}
	}
	return all, nil
}

func (c *worldsCommand) write(result worldsReport) error {
	if c.Report == "" {
		return nil
	}
	text, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(c.Report, append(text, '\n'), 0o644); err != nil {
		return err
	}
	svg, err := worlds.Plot(result.Worlds)
	if err != nil || svg == nil {
		return err
	}
	return os.WriteFile(strings.TrimSuffix(c.Report, filepath.Ext(c.Report))+".svg", svg, 0o644)
}
