package e2e

import (
	"io"
	"net/http"
	"regexp"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/api"
)

// The leaf is hidden, so all that it gets comes through the node without UDP.
func (n *network) reachesThroughANodeWithoutUDP(t *testing.T) {
	middle, leaf := newPlace(t, n.Genesis), newPlace(t, n.Genesis)
	launch(t, middle.args("--no-udp", "--bootstrap", n.Bootstrap[0])...)
	address := awaitStatus(t, middle.Client, "the tip over TCP", liveAt(n.tip(t))).Addresses[0]
	launch(t, leaf.args("--hidden", "--pin", address)...)
	awaitStatus(t, leaf.Client, "history through the node without UDP", liveAt(n.tip(t)))

	relayed := regexp.MustCompile(`(?m)^tessel_relay_events_total\{event="blocks"\} [1-9]`)
	await(t, "a block that was relayed, and not fetched", func() bool { return relayed.Match(leaf.metrics(t)) })
	var report api.Report
	check(t, middle.Call(t.Context(), "tessel_report", nil, &report))
	if len(report.Connections) < 2 || slices.ContainsFunc(report.Connections, func(p api.Peer) bool { return p.Transport != "tcp" }) {
		t.Errorf("its connections are %+v", report.Connections)
	}
}

func (p place) metrics(t *testing.T) []byte {
	response, err := http.Get("http://" + p.rpc + "/metrics")
	check(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(t, err)
	return text
}
