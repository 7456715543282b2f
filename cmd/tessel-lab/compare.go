package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/report"
)

type compareCommand struct {
	Records []string `arg:"" placeholder:"NAME=FILE" help:"What --record wrote, each behind its name in the legend. Join those of many hosts with commas."`
	Plot    string   `required:"" placeholder:"FILE.svg" help:"Write the plot here."`
	Title   string   `default:"Tip lag" help:"The plot's title."`
}

func (c *compareCommand) Run() error {
	var names []string
	var runs []*record.Run
	for _, arg := range c.Records {
		name, paths, ok := strings.Cut(arg, "=")
		if !ok {
			return fmt.Errorf("%q is not NAME=FILE", arg)
		}
		run, err := readRecords(strings.Split(paths, ","))
		if err != nil {
			return err
		}
		names, runs = append(names, name), append(runs, run)
	}
	svg, err := report.Compare(c.Title, names, runs)
	if err != nil {
		return err
	}
	return os.WriteFile(c.Plot, svg, 0o644)
}
