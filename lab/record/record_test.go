package record

import (
	"path/filepath"
	"testing"
	"time"
)

func TestMergingFollowsAClockThatIsWrongAndDrifts(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	host := func(index int, clocks ...ClockSample) *Run {
		path := filepath.Join(t.TempDir(), "record")
		node := &Node{Index: index, Steps: []Step{{At: 50 * s}}}
		if err := (&Run{Nodes: []*Node{node}, Hosts: []Host{{Index: index, Clocks: clocks}}}).Write(path); err != nil {
			t.Fatal(err)
		}
		r, err := Read(path)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	slow := ClockSample{At: 50 * s, Behind: 900 * ms, RoundTrip: 2 * s}
	all, err := Merge([]*Run{host(1, ClockSample{0, 20 * ms, ms}, slow, slow, ClockSample{100 * s, 40 * ms, ms}), host(0)})
	if err != nil {
		t.Fatal(err)
	}
	if a, b := all.Nodes[0].Steps[0].At, all.Nodes[1].Steps[0].At; a != 50*s || b != 50*s+30*ms {
		t.Errorf("the steps are at %v and %v", a, b)
	}
	if _, err := Merge([]*Run{host(0), host(0)}); err == nil {
		t.Error("one host was counted twice")
	}
}
