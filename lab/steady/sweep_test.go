package steady_test

import (
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/steady"
)

func TestSweep(t *testing.T) {
	n, _ := strconv.Atoi(os.Getenv("N"))
	seed, _ := strconv.Atoi(os.Getenv("SEED"))
	for _, z := range [][2]int{{1000, 100}, {4000, 100}, {15000, 100}, {17500, 100}, {40000, 200}, {100000, 500}, {300000, 1000}, {1040000, 2000}} {
		for _, x := range []float64{0.5, 0.8, 1.1, 1.3, 1.5, 2, 3} {
			t.Run(fmt.Sprintf("%d_%.1f", z[0], x), func(t *testing.T) {
				t.Parallel()
				s := scenarioAt(t, "../../scenarios/stalls/overloaded-publisher.yaml")
				s.Chain.Interval = time.Duration(z[1]) * time.Millisecond
				s.Chain.Eras[0].Size = scenario.Size{Bytes: scenario.Bytes(z[0]), Writes: 1}
				s.Blocks = 140000 / z[1]
				if n > 0 {
					s.Nodes[1].Count = n
				}
				s.Nodes[0].Links[0].Up = scenario.Rate(x * float64(z[0]+360) * 8 / s.Chain.Interval.Seconds())
				run := simulateAny(t, s.Plan(uint64(seed+1)))
				from, to := 50*time.Second, 140*time.Second
				v := steady.Judge(run, from, to)
				least := 1 << 30
				for _, r := range run.Nodes[1:] {
					var a, b uint32
					for _, st := range r.Steps {
						if st.At <= from {
							a = st.Height
						}
						if st.At <= to {
							b = st.Height
						}
					}
					least = min(least, int(b-a))
				}
				could := min(x, 1) * float64((to-from)/s.Chain.Interval)
				fmt.Printf("ROW %d %.1f %.0f %.1f %.1f %.1f %d\n", z[0], x, 100*float64(least)/could, v.MeanLag().Seconds(), v[0].Most.Seconds(), 100*v.RefusingShare(), len(run.Bans))
			})
		}
	}
}

func TestScen(t *testing.T) {
	seed, _ := strconv.Atoi(os.Getenv("SEED"))
	run := simulateAny(t, scenarioAt(t, os.Getenv("SCEN")).Plan(uint64(seed+1)))
	for from := 20 * time.Second; from < run.End; from += 10 * time.Second {
		m := map[string]time.Duration{}
		for _, n := range steady.Judge(run, from, from+10*time.Second) {
			m[n.Group] = max(m[n.Group], n.Most.Round(100*time.Millisecond))
		}
		fmt.Println("L", from, m)
	}
}
