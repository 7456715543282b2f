package monitor

import (
	"cmp"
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
func readRecord(t *testing.T, path string) (readings []reading) {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		var r reading
		for i, field := range strings.Split(strings.TrimSpace(line), ",") {
			if *r.numbers()[i], err = strconv.ParseFloat(field, 64); err != nil {
				t.Fatal(path, err)
			}
		}
		readings = append(readings, r)
	}
	return readings
}

// forecastErrors are relative to the true time left, from a quarter of the way
// between the linking of the headers and the end. No forecast at all is -1.
func forecastErrors(readings []reading) (errs []float64) {
	var f forecast
	began, end := math.Inf(1), readings[len(readings)-1].at-0.5
	for _, r := range readings {
		if f.observe(r); r.headersMissing < 100 {
			began = min(began, r.at-1)
		}
		if left := end - r.at; r.at >= 0.75*began+0.25*end && left >= judgedUntil {
			errs = append(errs, f.outlook.all/left-1)
		}
	}
	return errs
}

// The records are real runs to which the forecast was not fitted; journal/time-left.md
// describes them. The aim is no miss at all, and a change may lower these counts.
func TestRecordedCatchUpsAreForecastNoWorseThanTheyWere(t *testing.T) {
	for name, allowed := range map[string]int{
		"outage": 0, "checkpoint": 0, "empty-link": 0, "history-link": 6,
		"history-cpu": 1, "spilled": 1, "cold": 14, "full-cpu": 7, "empty-cpu": 18,
	} {
		errs := forecastErrors(readRecord(t, filepath.Join("testdata", name+".csv")))
		worst, all := slices.MaxFunc(errs, func(a, b float64) int { return cmp.Compare(math.Abs(a), math.Abs(b)) }), len(errs)
		missed := len(slices.DeleteFunc(errs, func(e float64) bool { return math.Abs(e) <= 0.2 }))
		if t.Logf("%s: %d of %d within a fifth, and %+.0f%% at worst", name, all-missed, all, 100*worst); missed > allowed {
			t.Errorf("%s: %d forecasts are over a fifth out, and %d were", name, missed, allowed)
		}
	}
}
