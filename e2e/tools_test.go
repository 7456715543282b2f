//go:build tools

// These tests need Prometheus, Chromium and QEMU on the PATH. CI installs them.

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/internal/util/testproc"
)

// prometheus is the URL of a running one.
type prometheus string

func startPrometheus(t *testing.T, targets []string) prometheus {
	dir := t.TempDir()
	alerts, err := filepath.Abs("../deploy/alerts.yml")
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), fmt.Appendf(nil, `
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{job_name: tessel, static_configs: [{targets: ["%s"]}]}]
`, alerts, strings.Join(targets, `", "`)), 0o644))
	address := testport.Address(t)
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
		"--log.level=warn", "--web.listen-address="+address)
	server.Dir, server.Stderr = dir, os.Stderr
	check(t, server.Start())
	t.Cleanup(func() { server.Wait() })
	return prometheus("http://" + address)
}

// finds reports whether a query gives a number. One that does not parse fails the test.
func (p prometheus) finds(t *testing.T, query string) bool {
	response, err := http.PostForm(string(p)+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return false // still starting
	}
	defer response.Body.Close()
	type series struct{ Value [2]any }
	var reply struct {
		Error string
		Data  struct{ Result []series }
	}
	if json.NewDecoder(response.Body).Decode(&reply) == nil && reply.Error != "" {
		t.Fatalf("%s: %s", query, reply.Error)
	}
	return slices.ContainsFunc(reply.Data.Result, func(s series) bool { return s.Value[1] != "NaN" })
}

func TestTheDashboardAndTheAlertsFindTheirData(t *testing.T) {
	n := startDevnet(t, "--nodes", "5", "--interval", "200ms", "--history", "50")
	lonely := newPlace(t, n.Genesis)
	launch(t, lonely.args()...)
	p := startPrometheus(t, []string{strings.TrimPrefix(n.Nodes[0].RPC, "http://"), lonely.rpc})

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../deploy/dashboard.json")
	check(t, err)
	check(t, json.Unmarshal(text, &dashboard))
	var queries []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$instance", ".*", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	text, err = os.ReadFile("../deploy/alerts.yml")
	check(t, err)
	queries = append(queries, regexp.MustCompile(`tessel_\w+(\{.*?\})?`).FindAllString(string(text), -1)...)
	queries = append(queries, `ALERTS{alertname="TesselFinding",code="no-bootstrap"}`)

	for _, query := range queries {
		await(t, query, func() bool {
			n.nodes[0].State(t.Context(), api.Query{Keys: []chain.Bytes{{1}}}) // for the panels on RPC
			return p.finds(t, query)
		})
	}
	t.Logf("%d queries found data", len(queries))
}

func openBrowser(t *testing.T) context.Context {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(timeout),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*")) // nothing may come from outside
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	allocator, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	browser, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	return browser
}

// pageShows waits until a script is true of the page.
func pageShows(t *testing.T, browser context.Context, what, script string) {
	t.Helper()
	await(t, "the page to show "+what, func() bool {
		shown, err := chromedp.Run(browser, chromedp.Evaluate[bool](`{ const text = (id) => document.getElementById(id).textContent;
			const all = (selector) => [...document.querySelectorAll(selector)]; `+script+` }`))
		check(t, err)
		return shown
	})
}

func TestTheStatusPageOfANodeOnTheWrongChainShowsNoProgress(t *testing.T) {
	n, browser := startDevnet(t, "--nodes", "1"), openBrowser(t)
	astray := newPlace(t, writeGenesis(t, refchain.NewNetwork(99).Genesis))
	launch(t, astray.args("--bootstrap", n.Bootstrap[0])...)
	awaitStatus(t, astray.Client, "the node", anyStatus)
	check(t, chromedp.Do(browser, chromedp.Navigate("http://"+astray.rpc)))
	pageShows(t, browser, "the reason", `text("findings").includes("on another chain")`)
	pageShows(t, browser, "no bars", `all("#stages .bar").length === 0 && text("stages").includes("No progress")`)
}

func TestTheStatusPageFollowsTheNodeWithoutAReload(t *testing.T) {
	n, browser := startDevnet(t, "--nodes", "5", "--interval", "200ms", "--history", "50"), openBrowser(t)
	check(t, chromedp.Do(browser, chromedp.Navigate(n.Nodes[4].RPC)))
	shows := func(what, script string) { t.Helper(); pageShows(t, browser, what, script) }
	shows("that the node is live", `text("state") === "live"`)
	shows("a block yet to be made", fmt.Sprintf(`Number(text("head").replaceAll(",", "")) > %d`, n.tip(t)+5))
	shows("its charts", `all("#lag-chart rect").length > 8 && all("polyline").filter((line) => line.points.length > 1).length === 3`)
	shows("stages and peers", `all("#stages tr").length === 4 && all("#connections tr").length > 2`)
	shows("only numbers that exist", `!/NaN|undefined|null|Infinity/.test(document.body.innerHTML)`)
	shows("only its own assets", `performance.getEntriesByType("resource").every((r) => r.name.startsWith(location.origin))`)

	check(t, n.sequencer.Call(t.Context(), "dev_reorg", map[string]int{"depth": 20}, nil))
	shows("the reorg", `/\d+ blocks replaced/.test(text("reorgs")) && all("#head-chart line.reorg").length > 0`)

	for _, width := range []int64{320, 390, 768, 1024, 1280} {
		check(t, chromedp.Do(browser, chromedp.EmulateViewport(width, 800)))
		shows(fmt.Sprint("all of its tables at a width of ", width), fmt.Sprintf(
			`innerWidth === %d && all("html, section").every((e) => e.scrollWidth <= e.clientWidth)`, width))
	}

	check(t, syscall.Kill(n.Nodes[4].PID, syscall.SIGKILL))
	shows("that the node has gone", `text("state") === "no answer"`)
	check(t, n.sequencer.Call(t.Context(), "dev_pause", nil, nil))
	launch(t, n.Nodes[4].Command[1:]...)
	shows("why it is not live", `text("state") === "syncing" && text("findings").includes("--allow-stale-start")`)
}

// The hashing, the erasure code and the sockets all take other paths there.
func TestTheARMReleaseCatchesUpAndProvesAValue(t *testing.T) {
	release := exec.Command("../deploy/release", "e2e", "linux/arm64")
	t.Cleanup(func() { exec.Command("sh", "-c", "rm -r ../dist/tessel-e2e*").Run() })
	if out, err := release.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	const emulator, arm = "qemu-aarch64", "../dist/tessel-e2e-linux-arm64/tessel"
	n := startDevnet(t, "--nodes", "3", "--interval", "500ms", "--history", "100", "--finality-lag", "30")
	at := newPlace(t, n.Genesis)
	node := testproc.Start(t, nil, emulator, append([]string{arm}, at.args("--bootstrap", n.Bootstrap[0])...)...)
	awaitStatus(t, at.Client, "it to catch up", liveAt(n.tip(t)))

	check(t, n.sequencer.Call(t.Context(), "dev_put", map[string]chain.Bytes{"key": []byte("hello"), "value": []byte("world")}, nil))
	await(t, "a proved value", func() bool {
		out, _ := exec.Command(emulator, arm, "get", "--genesis", n.Genesis, "--rpc", at.rpc, "hello").Output()
		return strings.Contains(string(out), `"world"`)
	})
	check(t, n.sequencer.Call(t.Context(), "dev_reorg", map[string]int{"depth": 5}, nil))
	awaitStatus(t, at.Client, "it to follow a reorg", liveAt(n.tip(t)+1))
	if code := node.Stop(syscall.SIGTERM); code != 0 {
		t.Errorf("it exited with %d", code)
	}
}
