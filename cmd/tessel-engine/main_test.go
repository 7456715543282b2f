package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/engineapi"
	"github.com/tessel-network/tessel/internal/cli"
)

func TestAFailureNamesItsSettingAndHasTesselsExitCode(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{"jwt": strings.Repeat("a", 64), "bad.toml": "jwt-secret = 'jwt'\napi = ['admin']", "odd.toml": "datadir = 'x'"} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	taken := httptest.NewServer(nil)
	defer taken.Close()
	t.Setenv("TESSEL_NODE", "is tessel's, and not this program's")
	t.Setenv("TESSEL_ENGINE_JWT_SECRET", "jwt")
	ended, end := context.WithCancel(t.Context())
	end()
	for line, want := range map[string]struct {
		code  int
		words string
	}{
		"--client-sync":     {0, ""},
		"--jwt-secret lost": {cli.ExitSettings, "--jwt-secret"},
		"--node ftp://a":    {cli.ExitSettings, "--node"},
		"--listen 9000":     {cli.ExitSettings, "--listen"},
		"--config bad.toml": {cli.ExitSettings, "from bad.toml:2"},
		"--config odd.toml": {cli.ExitSettings, "tessel-engine --help"},
		"--log-format json --metrics " + taken.Listener.Addr().String(): {cli.ExitInUse, `"exitCode":75`},
	} {
		var log strings.Builder
		args, stderr := strings.Fields(line), &cli.LogWriter{Out: &log}
		if code := program.Finish(program.Run(ended, new(settings), args, io.Discard, stderr), args, stderr); code != want.code || !strings.Contains(log.String(), want.words) {
			t.Errorf("%s: exit code %d, and %s", line, code, &log)
		}
	}
}

func TestBothPortsGiveTheLagOfTheClientsHead(t *testing.T) {
	follower := new(engineapi.Follower)
	wallets, monitors := instrument(follower, http.NotFoundHandler(), func(context.Context) error { return follower.Ready() })
	follower.OnHead(8, time.Now().Add(-time.Second))
	follower.OnHead(7, time.Now().Add(-time.Minute))
	for _, port := range []http.Handler{wallets, monitors} {
		page := httptest.NewRecorder()
		port.ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		for _, want := range []string{"head_number 7", "head_lag_seconds_count 1", `head_lag_seconds_bucket{le="0.64"} 0`, "ready 0"} {
			if !strings.Contains(page.Body.String(), "tessel_engine_"+want) {
				t.Errorf("the page lacks %s", want)
			}
		}
	}
}
