package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// standardInput stands for that in place of a file's name.
const standardInput = "-"

// checkOutput refuses the name that other programs take for standard output.
func checkOutput(name string) error {
	if name == standardInput {
		return cli.BadSettings(errors.New("this command cannot write to standard output; name a file in place of -"))
	}
	return nil
}

func nameOfInput(name string) string {
	if name == standardInput {
		return "standard input"
	}
	return name
}

func openFileOrStdin(name string) (*os.File, error) {
	if name == standardInput {
		return os.Stdin, nil
	}
	return os.Open(name)
}

// openInput reads a file or a pipe until ctx ends.
func openInput(ctx context.Context, name string) (io.ReadCloser, error) {
	f, err := openFileOrStdin(name)
	if err != nil {
		return nil, err
	}
	return interruptible(ctx, f), nil
}

// interruptible takes over a file, whose own reads may block beyond the reach of ctx.
func interruptible(ctx context.Context, f *os.File) io.ReadCloser {
	r, w := io.Pipe()
	context.AfterFunc(ctx, func() { w.CloseWithError(context.Cause(ctx)) })
	go func() {
		defer f.Close()
		_, err := io.CopyBuffer(w, struct{ io.Reader }{f}, make([]byte, 1<<20))
		w.CloseWithError(err)
	}()
	return r
}

// openForSeeking opens an input whose beginning passes a check. A pipe is copied to a file without a name in dir.
func openForSeeking(ctx context.Context, name, dir string, check func(io.ReaderAt) error) (*os.File, error) {
	f, err := openFileOrStdin(name)
	if err != nil {
		return nil, err
	}
	if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
		if err := check(f); err != nil {
			return nil, errors.Join(err, f.Close())
		}
		return f, nil
	}
	pipe := interruptible(ctx, f)
	defer pipe.Close()
	start, err := io.ReadAll(io.LimitReader(pipe, 4<<10))
	if err == nil {
		err = check(bytes.NewReader(start))
	}
	if err == nil {
		err = durable.MakeDir(vfs.Default, dir)
	}
	if err != nil {
		return nil, err
	}
	spool, err := os.CreateTemp(dir, "pipe-*")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(spool.Name()); err == nil {
		_, err = io.Copy(spool, io.MultiReader(bytes.NewReader(start), pipe))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("copying the pipe to %s: %w", dir, err), spool.Close())
	}
	return spool, nil
}
