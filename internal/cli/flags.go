package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os/signal"
	"strings"
	"syscall"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/textfile"
)

// SettingsFile makes a command read the program's variables, and a file of settings.
type SettingsFile struct {
	Config string `short:"c" placeholder:"FILE" help:"Read settings from a TOML file."`
}

// Log is the settings of a log.
type Log struct {
	LogFormat string     `group:"Log" enum:"text,json" default:"text" help:"text or json."`
	LogLevel  slog.Level `group:"Log" default:"info" help:"debug, info, warn or error."`
}

// Logger writes in that format.
func (l Log) Logger(to io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: l.LogLevel}
	if l.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(to, options))
	}
	return slog.New(slog.NewTextHandler(to, options))
}

// Service is embedded in a command that runs until it is stopped.
type Service struct {
	SettingsFile
	Log
}

// Start refuses a misspelt variable, and returns the log. Neither a closed terminal nor the loss of the log's reader ends the program after it.
func (s Service) Start(from *Sources, stderr *LogWriter) (*slog.Logger, error) {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	strays, err := from.StrayVariables()
	if err != nil {
		return nil, BadSettings(err)
	}
	log := s.Logger(stderr)
	stderr.Begin(log, strays)
	return log, nil
}

// URL is an HTTP URL. It may be written as a WebSocket's, or as HOST:PORT.
type URL struct{ text string }

// UnmarshalText reads a flag.
func (u *URL) UnmarshalText(text []byte) error {
	scheme, rest, found := strings.Cut(string(text), "://")
	if !found {
		scheme, rest = "http", scheme
	}
	u.text = strings.Replace(scheme, "ws", "http", 1) + "://" + rest
	if parsed, err := url.Parse(u.text); err != nil || parsed.Hostname() == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return errors.New("expected a URL such as http://127.0.0.1:8551")
	}
	return nil
}

func (u URL) String() string { return u.text }

// ReadGenesis reads a chain's genesis file.
func ReadGenesis(path string) (*chain.Genesis, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("reading the genesis: %w", err)
	}
	genesis, err := chain.ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}
