package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// Each script asks the program itself, so it never goes out of date. Where the
// program offers nothing, the shell completes file names.
var completionScripts = map[string]string{
	"bash": `_tessel() { mapfile -t COMPREPLY < <("$1" completion bash -- "${COMP_WORDS[@]:1:COMP_CWORD}"); }
complete -o default -F _tessel tessel`,
	"zsh": `_tessel() {
  local -a offered=(${(f)"$($words[1] completion zsh -- "${(@)words[2,CURRENT]}")"})
  if (( $#offered )); then compadd -a offered; else _files; fi
}
compdef _tessel tessel`,
	"fish": `complete -c tessel -a '(tessel completion fish -- (commandline -opc)[2..] (commandline -ct | string collect -a))'`,
}

type completionCommand struct {
	Shell string   `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish."`
	Words []string `arg:"" optional:"" sep:"none" help:"What has been typed so far; the script passes this."`
}

func (*completionCommand) Help() string {
	return "Add this to ~/.bashrc, or the like for your shell:\n\n  source <(tessel completion bash)"
}

func (c *completionCommand) Run(command *kong.Context, out io.Writer) error {
	lines := []string{completionScripts[c.Shell]}
	if len(c.Words) > 0 {
		lines = completions(command.Model.Node, c.Words[:len(c.Words)-1], c.Words[len(c.Words)-1])
	}
	for _, line := range lines {
		fmt.Fprintln(out, line)
	}
	return nil
}

func completions(at *kong.Node, typed []string, partial string) (offered []string) {
	var awaiting *kong.Flag // the flag whose value comes next
	for _, word := range typed {
		flags := slices.Concat(at.AllFlags(true)...)
		if awaiting != nil && word != "=" {
			awaiting = nil
		} else if i := slices.IndexFunc(flags, func(f *kong.Flag) bool { return word == "--"+f.Name || word == "-"+string(f.Short) }); i >= 0 && !flags[i].IsBool() {
			awaiting = flags[i]
		} else if i := slices.IndexFunc(at.Children, func(n *kong.Node) bool { return n.Name == word }); i >= 0 {
			at = at.Children[i]
		}
	}
	switch {
	case awaiting != nil:
		offered = strings.Split(awaiting.Enum, ",")
	case strings.HasPrefix(partial, "-"):
		for _, flag := range slices.Concat(at.AllFlags(true)...) {
			offered = append(offered, "--"+flag.Name)
		}
	case len(at.Positional) > 0:
		offered = strings.Split(at.Positional[0].Enum, ",")
	default:
		for _, child := range at.Children {
			offered = append(offered, child.Name)
		}
	}
	return slices.DeleteFunc(offered, func(s string) bool { return s == "" || !strings.HasPrefix(s, partial) })
}
