package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"
)

// sources fills in the settings that no flag gave: from a TESSEL_ variable, or
// else from the file.
type sources struct {
	known  map[string]bool // the names of a node's settings; nil until loaded
	path   string
	file   map[string]any
	origin map[string]string // by setting, if a variable or the file gave it
	err    error             // kept here, since the parser would blame a flag for it
}

func variableFor(setting string) string {
	return "TESSEL_" + strings.ToUpper(strings.ReplaceAll(setting, "-", "_"))
}

// Validate is part of kong.Resolver.
func (s *sources) Validate(*kong.Application) error { return nil }

// Resolve is part of kong.Resolver.
func (s *sources) Resolve(ctx *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	if s.known == nil {
		s.err = s.load(ctx)
	}
	if !s.known[flag.Name] {
		return nil, nil
	}
	if value := os.Getenv(variableFor(flag.Name)); value != "" {
		s.origin[flag.Name] = variableFor(flag.Name)
		return value, nil
	}
	value, ok := s.file[flag.Name]
	if !ok {
		return nil, nil
	}
	s.origin[flag.Name] = s.path
	if list, ok := value.([]any); ok {
		if !flag.IsSlice() {
			s.err = fmt.Errorf("%s: %s takes one value, not a list", s.path, flag.Name)
		}
		var items []string
		for _, item := range list {
			items = append(items, fmt.Sprint(item))
		}
		value = strings.Join(items, ",")
	}
	text := fmt.Sprint(value)
	if text == "" {
		return nil, nil
	}
	if flag.Tag.Type == "path" && !filepath.IsAbs(text) && !strings.HasPrefix(text, "~") {
		text = filepath.Join(filepath.Dir(s.path), text) // the file then works from any directory
	}
	return text, nil
}

func (s *sources) load(ctx *kong.Context) error {
	s.known, s.origin = map[string]bool{}, map[string]string{}
	at := slices.IndexFunc(ctx.Flags(), func(f *kong.Flag) bool { return f.Name == "config" })
	if at < 0 {
		return nil
	}
	for _, command := range ctx.Model.Children {
		for _, flag := range command.Flags {
			if command.Name == "node" && flag.Name != "config" {
				s.known[flag.Name] = true
			}
		}
	}
	s.path, _ = ctx.FlagValue(ctx.Flags()[at]).(string)
	if s.path == "" {
		s.path = os.Getenv(variableFor("config"))
	}
	if s.path == "" {
		return nil
	}
	data, err := os.ReadFile(s.path)
	if err != nil {
		return fmt.Errorf("reading the settings: %w", err)
	}
	if err := toml.Unmarshal(data, &s.file); err != nil {
		if at, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := at.Position()
			return fmt.Errorf("%s:%d: %w", s.path, line, err)
		}
		return fmt.Errorf("%s: %w", s.path, err)
	}
	for _, key := range slices.Sorted(maps.Keys(s.file)) {
		if meant := strings.ToLower(strings.ReplaceAll(key, "_", "-")); !s.known[key] && s.known[meant] {
			return fmt.Errorf("%s: unknown setting %q; did you mean %q?", s.path, key, meant)
		} else if !s.known[key] {
			return fmt.Errorf("%s: unknown setting %q; `tessel config` lists them all", s.path, key)
		}
	}
	return nil
}

// blame names the variable or file that a bad value came from. The parser would blame a flag.
func (s *sources) blame(err error) error {
	flag, _, _ := strings.Cut(strings.TrimPrefix(err.Error(), "--"), ":")
	if origin := s.origin[flag]; origin != "" {
		return fmt.Errorf("%w (from %s)", err, origin)
	}
	return fmt.Errorf("%w (see --help)", err)
}

// strayVariables lists TESSEL_ variables that mean nothing. They are worth a
// warning but not an error, as Kubernetes sets some for a service named tessel.
func (s *sources) strayVariables() (names []string) {
	meant := map[string]bool{variableFor("config"): true}
	for setting := range s.known {
		meant[variableFor(setting)] = true
	}
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "TESSEL_") && !meant[name] {
			names = append(names, name)
		}
	}
	return names
}

type configCommand struct{ settings }

func (*configCommand) Help() string {
	return "It takes the flags of `tessel node`. What it prints is itself a settings file."
}

func (c *configCommand) Run(command *kong.Context, from *sources, out io.Writer) error {
	for _, path := range command.Path {
		if path.Flag != nil && !path.Resolved {
			from.origin[path.Flag.Name] = "--" + path.Flag.Name
		}
	}
	fmt.Fprintln(out, "# Tessel's settings. A flag wins over a TESSEL_ variable, and that over this file.")
	for _, flag := range command.Selected().Flags {
		if !from.known[flag.Name] {
			continue
		}
		fmt.Fprintf(out, "\n# %s\n%s = %s", flag.Help, flag.Name, tomlValue(flag.Target))
		if origin := from.origin[flag.Name]; origin != "" {
			fmt.Fprintf(out, "  # from %s", origin)
		}
		fmt.Fprintln(out)
	}
	for _, name := range from.strayVariables() {
		fmt.Fprintf(out, "\n# The variable %s is set, but is not a setting.\n", name)
	}
	return nil
}

func tomlValue(v reflect.Value) string {
	switch v.Kind() {
	case reflect.Bool:
		return fmt.Sprint(v)
	case reflect.Slice:
		var items []string
		for _, item := range v.Seq2() {
			items = append(items, tomlValue(item))
		}
		return "[" + strings.Join(items, ", ") + "]"
	}
	return strconv.Quote(fmt.Sprint(v))
}
