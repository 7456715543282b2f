package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"slices"
	"strings"
	"syscall"

	"github.com/pelletier/go-toml/v2"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/migrate"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/outage"
	"github.com/tessel-network/tessel/internal/util/textfile"
	"github.com/tessel-network/tessel/node"
)

// The exit codes let a supervisor choose between restarting and calling a person.
// Those above 1 are from sysexits.h, whose names systemd knows.
const (
	exitFailure   = 1
	exitDiskFull  = 73 // EX_CANTCREAT
	exitDiskError = 74 // EX_IOERR
	exitInUse     = 75 // EX_TEMPFAIL
	exitSettings  = 78 // EX_CONFIG: trying again is of no use
)

// errReported fails a command that has said why already.
var errReported = errors.New("failed")

// settingsError is a fault in the flags, the variables or the files that they name.
type settingsError struct{ error }

func (e settingsError) Unwrap() error { return e.error }

// exits is searched in order, since a port that is taken is also a setting that cannot be used.
var exits = []struct {
	causes []error
	code   int
	advice string // unless the errors bring their own
}{
	{[]error{syscall.ENOSPC, syscall.EDQUOT}, exitDiskFull, "Free some space, and start it again; --history keeps fewer blocks."},
	{[]error{syscall.EIO, syscall.EROFS, outage.Err}, exitDiskError, "Check the disk and how it is mounted, and then run `tessel db check`."},
	{[]error{syscall.EADDRINUSE, blockstore.ErrLocked}, exitInUse, ""},
	{[]error{syscall.EADDRNOTAVAIL}, exitInUse, "This machine has no such address, or not yet."},
	{[]error{fs.ErrPermission}, exitSettings, "Check which user runs this, and who owns the files."},
	{[]error{node.ErrConfig, blockstore.ErrIncompatible, statedb.ErrFormat, statedb.ErrOtherChain, migrate.ErrPending}, exitSettings, ""},
}

func classify(err error) (code int, advice string) {
	if _, ok := errors.AsType[*net.DNSError](err); ok && errors.Is(err, node.ErrConfig) { // at boot, a name to listen on may not resolve yet
		return exitInUse, ""
	}
	if _, ofSocket := errors.AsType[*net.OpError](err); !ofSocket {
		err = outage.AsEIO(err)
	}
	for _, exit := range exits {
		if slices.ContainsFunc(exit.causes, func(cause error) bool { return errors.Is(err, cause) }) {
			return exit.code, exit.advice
		}
	}
	if _, ok := errors.AsType[settingsError](err); ok {
		return exitSettings, ""
	}
	return exitFailure, ""
}

// reportFailure says why a command failed, and returns its exit code.
func reportFailure(err error, args []string, to io.Writer) int {
	code, advice := classify(err)
	message := err.Error()
	if advice != "" {
		message += ". " + advice
	}
	switch {
	case errors.Is(err, errReported):
	case args[0] == "node" && logFormatOf(args) == "json":
		slog.New(slog.NewJSONHandler(to, nil)).Error(message, "exitCode", code)
	default:
		fmt.Fprintln(to, "tessel:", message)
	}
	return code
}

// logFormatOf finds the one setting without the parser, which may have given up on another.
func logFormatOf(args []string) string {
	if format := flagOrVariable(args, "log-format"); format != "" {
		return format
	}
	var file struct {
		LogFormat string `toml:"log-format"`
	}
	// A file that cannot be read is the very failure to report, and then text must do.
	text, _ := textfile.Read(flagOrVariable(args, "config", "-c"))
	_ = toml.Unmarshal(text, &file)
	return cmp.Or(file.LogFormat, variable(defaultVariableFor("log-format")))
}

func flagOrVariable(args []string, setting string, aliases ...string) string {
	names := append(aliases, "--"+setting)
	value := variable(variableFor(setting))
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
