package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"slices"
	"strings"
	"syscall"

	"github.com/pelletier/go-toml/v2"

	"github.com/tessel-network/tessel/internal/util/outage"
	"github.com/tessel-network/tessel/internal/util/textfile"
)

// The exit codes let a supervisor choose between restarting and calling a person.
// Those above 1 are from sysexits.h, whose names systemd knows.
const (
	ExitFailure   = 1
	ExitDiskFull  = 73 // EX_CANTCREAT
	ExitDiskError = 74 // EX_IOERR
	ExitInUse     = 75 // EX_TEMPFAIL
	ExitSettings  = 78 // EX_CONFIG: trying again is of no use
)

// ErrReported fails a command that has said why already.
var ErrReported = errors.New("failed")

// BadSettings marks a fault in the flags, the variables or the files that they name.
func BadSettings(err error) error { return settingsError{err} }

type settingsError struct{ error }

func (e settingsError) Unwrap() error { return e.error }

// Exit is how a program ends after any of some errors.
type Exit struct {
	Causes []error
	Code   int
	Advice string // unless the errors bring their own
}

// exits is searched in order, since a port that is taken is also a setting that cannot be used.
var exits = []Exit{
	{[]error{syscall.ENOSPC, syscall.EDQUOT}, ExitDiskFull, "Free some space, and start it again."},
	{[]error{syscall.EIO, syscall.EROFS, outage.Err}, ExitDiskError, "Check the disk and how it is mounted."},
	{[]error{syscall.EADDRINUSE}, ExitInUse, ""},
	{[]error{syscall.EADDRNOTAVAIL}, ExitInUse, "This machine has no such address, or not yet."},
	{[]error{fs.ErrPermission}, ExitSettings, "Check which user runs this, and who owns the files."},
}

// Classify gives the exit code for an error, and what to do about it.
func (p Program) Classify(err error) (code int, advice string) {
	is := func(cause error) bool { return errors.Is(err, cause) }
	_, ofSettings := errors.AsType[settingsError](err)
	ofSettings = ofSettings || slices.ContainsFunc(p.SettingsErrors, is)
	if _, ok := errors.AsType[*net.DNSError](err); ok && ofSettings { // at boot, a name to listen on may not resolve yet
		return ExitInUse, ""
	}
	if _, ofSocket := errors.AsType[*net.OpError](err); !ofSocket {
		err = outage.AsEIO(err)
	}
	for _, exit := range slices.Concat(p.Exits, exits) {
		if slices.ContainsFunc(exit.Causes, is) {
			return exit.Code, exit.Advice
		}
	}
	if ofSettings {
		return ExitSettings, ""
	}
	return ExitFailure, ""
}

// Finish says why a command has failed, if it has, and returns the exit code. Only a service gives
// up on the reader of its last lines, since its supervisor must be able to restart it.
func (p Program) Finish(err error, args []string, stderr *LogWriter) int {
	defer stderr.Flush()
	if err == nil {
		return 0
	}
	to, serves := stderr.Out, p.Service == "" || args[0] == p.Service
	if serves {
		stderr.MakeWay()
		to = stderr
	}
	code, advice := p.Classify(err)
	message := err.Error()
	if advice != "" {
		message += ". " + advice
	}
	switch {
	case errors.Is(err, ErrReported):
	case serves && (&Sources{program: p}).logFormatOf(args) == "json":
		slog.New(slog.NewJSONHandler(to, nil)).Error(message, "exitCode", code)
	default:
		fmt.Fprintln(to, p.Name+":", message)
	}
	return code
}

// logFormatOf finds the one setting without the parser, which may have given up on another.
func (s *Sources) logFormatOf(args []string) string {
	if format := s.flagOrVariable(args, "log-format"); format != "" {
		return format
	}
	var file struct {
		LogFormat string `toml:"log-format"`
	}
	// A file that cannot be read is the very failure to report, and then text must do.
	text, _ := textfile.Read(s.flagOrVariable(args, "config", "-c"))
	_ = toml.Unmarshal(text, &file)
	return cmp.Or(file.LogFormat, variable(s.defaultVariableFor("log-format")))
}

func (s *Sources) flagOrVariable(args []string, setting string, aliases ...string) string {
	names := append(aliases, "--"+setting)
	value := variable(s.variableFor(setting))
	for i, arg := range args {
		name, joined, isJoined := strings.Cut(arg, "=")
		switch {
		case !slices.Contains(names, name):
		case isJoined:
			value = joined
		case i+1 < len(args):
			value = args[i+1]
		}
	}
	return value
}
