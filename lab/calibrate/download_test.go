package calibrate

import "testing"

// Reno alone gets between a tenth and a half of these links.
func TestASimulatedDownloadFillsALongLossyPath(t *testing.T) {
	for _, p := range Downloads {
		if r, err := p.Simulate(1, 20); err != nil || r.Mbit < 0.75*float64(p.HubRate)/1e6 {
			t.Errorf("%s: %v, %v", p.Name, r, err)
		}
	}
}
