package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/tessel-network/tessel/lab/record"
)

// A host was short of CPU if it was this busy on average, or if for this share
// of the time some task was waiting for a core. Blocks come in bursts, so a
// host can look idle on average and still delay every one of them.
const (
	shortWhenBusy    = 0.6
	shortWhenWaiting = 0.1
)

// Hosts describes the machines over the measured time.
type Hosts struct {
	Count             int    `json:"count"`
	Cores             int    `json:"cores"`
	BusyMean          Figure `json:"busy_mean"`
	BusyMax           Figure `json:"busy_max"` // the busiest host's mean
	WaitingMean       Figure `json:"waiting_mean"`
	StolenMean        Figure `json:"stolen_mean"`
	DiskWaitingMean   Figure `json:"disk_waiting_mean"`
	Short             int    `json:"short_of_cpu"`
	NodeCPUMsPerBlock Figure `json:"node_cpu_ms_per_block"`
	NodeResidentMB    int64  `json:"node_resident_mb"`
	// BusyPercent has each host's mean, in order, in a string so that it takes one line.
	BusyPercent string `json:"busy_percent"`
}

func summariseHosts(run *record.Run) *Hosts {
	if len(run.Hosts) == 0 {
		return nil
	}
	h := &Hosts{Count: len(run.Hosts)}
	var cpu time.Duration
	for _, host := range run.Hosts {
		busy, waiting := mean(host.CPU), mean(host.Waiting)
		h.Cores += host.Cores
		h.BusyMax = max(h.BusyMax, busy)
		cpu += host.NodeCPU
		h.BusyMean, h.WaitingMean = h.BusyMean+busy/Figure(h.Count), h.WaitingMean+waiting/Figure(h.Count)
		h.StolenMean, h.DiskWaitingMean = h.StolenMean+mean(host.Stolen)/Figure(h.Count), h.DiskWaitingMean+mean(host.DiskWaiting)/Figure(h.Count)
		h.BusyPercent = strings.TrimSpace(fmt.Sprintf("%s %.0f", h.BusyPercent, 100*float64(busy)))
		if busy > shortWhenBusy || waiting > shortWhenWaiting {
			h.Short++
		}
	}
	for _, n := range run.Nodes {
		h.NodeResidentMB = max(h.NodeResidentMB, n.Resident>>20)
	}
	blocks := 0
	for _, b := range run.Blocks {
		if run.From <= b.SignedAt && b.SignedAt < run.To {
			blocks++
		}
	}
	h.NodeCPUMsPerBlock = Figure(cpu.Milliseconds()) / Figure(max(blocks*len(run.Nodes), 1))
	return h
}

func mean(xs []float32) (m Figure) {
	for _, x := range xs {
		m += Figure(x) / Figure(len(xs))
	}
	return m
}
