package monitor

import (
	"cmp"
	"compress/gzip"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// judgedUntil so many seconds are left. After that a fifth is less than the time
// between two blocks, and a node must wait for one to become live.
const judgedUntil = 10

// readRecord reads what a node logged at the debug level during one catch-up:
// the values of "reading", one to a line.
func readRecord(path string) (readings []reading, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(unzipped)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		var r reading
		for i, field := range strings.Split(strings.TrimSpace(line), ",") {
			if *r.numbers()[i], err = strconv.ParseFloat(field, 64); err != nil {
				return nil, err
			}
		}
		readings = append(readings, r)
	}
	return readings, nil
}

// forecastErrors are relative to the true time left, from a quarter of the way
// between the node's start and the end. No forecast at all is -1.
func forecastErrors(t *testing.T, readings []reading) (errs []float64) {
	var f forecast
	end := readings[len(readings)-1].at + 0.5
	for _, r := range readings {
		if f.observe(r); r.at >= end/4 && end-r.at >= judgedUntil {
			errs = append(errs, f.outlook.all/(end-r.at)-1)
		}
		if f.losing() != nil {
			t.Fatalf("with %.0f s left, it is said that the node will never catch up", end-r.at)
		}
	}
	return errs
}

// The records are real runs, some of those that the costs were fitted to; results/time-left.md
// describes them. The aim is no miss at all, and a change may lower these counts.
func TestRecordedCatchUpsAreForecastNoWorseThanTheyWere(t *testing.T) {
	for name, allowed := range map[string]int{
		"genesis": 0, "long": 0, "checkpoint": 0, "outage": 0, "outage-full": 0, "slow-disk": 0,
		"cold": 25, "cached": 50, "full": 19, "empty": 96, "empty-then-busy": 0,
	} {
		readings, err := readRecord(filepath.Join("testdata", name+".csv.gz"))
		if err != nil {
			t.Fatal(name, err)
		}
		errs := forecastErrors(t, readings)
		worst, all := slices.MaxFunc(errs, func(a, b float64) int { return cmp.Compare(math.Abs(a), math.Abs(b)) }), len(errs)
		missed := len(slices.DeleteFunc(errs, func(e float64) bool { return math.Abs(e) <= 0.2 }))
		if t.Logf("%s: %d of %d within a fifth, and %+.0f%% at worst", name, all-missed, all, 100*worst); missed > allowed {
			t.Errorf("%s: %d forecasts are over a fifth out, and %d were", name, missed, allowed)
		}
	}
}
