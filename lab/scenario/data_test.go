package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
)

func writeFile(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "data")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAMatrixOfRoundTripsIsReadFromRowToColumn(t *testing.T) {
	s := parse(t, "nodes: [{count: 9}]")
	if err := s.UseRoundTrips(writeFile(t, "2,30.5\n50,4\n")); err != nil {
		t.Fatal(err)
	}
	if err := s.Complete(); err != nil {
		t.Fatal(err)
	}
	if there, back := s.Network.RTT(0, 1), s.Network.RTT(1, 0); there != 30500*time.Microsecond || back != 50*time.Millisecond {
		t.Errorf("got %v there and %v back", there, back)
	}
	if err := s.UseRoundTrips(writeFile(t, "2,30\n")); err == nil {
		t.Error("took a matrix that is not square")
	}
}

func TestRecordedDiffsRepeatAndNeedTheirFile(t *testing.T) {
	c := &parse(t, "{nodes: [{}], chain: {eras: [{kind: recorded}]}}").Chain
	if err := c.LoadDiffs(); err == nil {
		t.Error("loaded diffs from nowhere")
	}
	c.Diffs = writeFile(t, `{"block": 7, "diff": [{"key": "0x01", "value": "0x02"}, {"key": "0x03", "value": null}]}
{"block": 8, "diff": []}`)
	if err := c.LoadDiffs(); err != nil {
		t.Fatal(err)
	}
	want := []chain.Write{{Key: []byte{1}, Value: []byte{2}}, {Key: []byte{3}}}
	if got := c.RecordedDiff(3); !reflect.DeepEqual(got, want) || len(c.RecordedDiff(2)) != 0 {
		t.Errorf("the third block writes %v", got)
	}
}
