package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/cli"
)

type statusCommand struct {
	target
	// Watch is for following a node by eye, and off so that the command ends. No gain was
	// measured, and it has no journal entry.
	Watch bool `short:"w" help:"Keep it up to date, until Ctrl-C."`
}

func (c *statusCommand) Run(ctx context.Context, from *cli.Sources, out io.Writer) error {
	if c.Watch {
		return c.watch(ctx, from, out)
	}
	r, err := c.find(ctx, from).report(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(out, r)
	}
	_, err = io.WriteString(out, painterFor(out).status(r))
	return err
}

// watch outlasts a restart of the node.
func (c *statusCommand) watch(ctx context.Context, from *cli.Sources, out io.Writer) error {
	var screen *screen
	if isTerminal(out) && !c.JSON {
		screen = newScreen(out)
	}
	for tick := time.Tick(time.Second); ; {
		node := c.find(ctx, from)
		r, err := node.report(ctx)
		node.Close()
		if ctx.Err() != nil {
			return nil
		}
		if err := c.update(out, screen, r, err); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
	}
}

func (c *statusCommand) update(out io.Writer, screen *screen, r api.Report, failure error) (err error) {
	paint, oneLine := painterFor(out), jsontext.Multiline(false)
	switch {
	case c.JSON && failure != nil:
		err = printJSON(out, map[string]string{"error": failure.Error()}, oneLine)
	case c.JSON:
		err = printJSON(out, r, oneLine)
	case screen != nil && failure != nil:
		screen.show(failure.Error() + "\n")
	case screen != nil:
		screen.show(paint.status(r))
	case failure != nil:
		_, err = fmt.Fprintln(out, time.Now().Format(time.TimeOnly), failure)
	default:
		_, err = fmt.Fprintf(out, "%s %s\n%s", time.Now().Format(time.TimeOnly), paint.headline(r), paint.bars(r))
	}
	return err
}
