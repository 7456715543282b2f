package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/internal/util/textfile"
)

// Sources fills in the settings that no flag gave: from a TESSEL_ variable, or else from the file, or
// else from a TESSEL_DEFAULT_ variable. The last is for images, which must not overrule their user's file.
// Each program's variables begin with its own name, as in TESSEL_ENGINE_.
type Sources struct {
	program Program

	known  map[string]bool // the names of the settings; nil until loaded
	path   string
	file   map[string]any
	lines  map[string]int    // of the file's keys
	origin map[string]string // by setting, if a variable or the file gave it
	err    error             // kept here, since the parser would blame a flag for it
}

func (s *Sources) variableFor(setting string) string {
	return strings.ToUpper(strings.ReplaceAll(s.program.Name+"-"+setting, "-", "_"))
}

func (s *Sources) defaultVariableFor(setting string) string {
	return s.variableFor("default-" + setting)
}

// variable drops the spaces and carriage returns that a file of variables leaves around a value.
func variable(name string) string { return strings.TrimSpace(os.Getenv(name)) }

// Knows reports whether a flag is also a variable and a key of the file.
func (s *Sources) Knows(setting string) bool { return s.known[setting] }

// Origin names the variable or the line that gave a setting, if one did.
func (s *Sources) Origin(setting string) string { return s.origin[setting] }

// Validate is part of kong.Resolver.
func (s *Sources) Validate(*kong.Application) error { return nil }

// Resolve is part of kong.Resolver.
func (s *Sources) Resolve(ctx *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	if s.known == nil {
		s.err = s.load(ctx)
	}
	if !s.known[flag.Name] || s.err != nil {
		return nil, nil
	}
	text, origin, err := s.find(flag)
	isPath := flag.Tag.Type == "path" || (flag.PlaceHolder == "FILE|URL" && !statefile.IsURL(text))
	if err == nil && isPath && strings.IndexAny(text, `"'$`) == 0 {
		err = fmt.Errorf("is %s, but neither quotes nor variables are expanded there", text)
	}
	if err != nil {
		s.err = fmt.Errorf("%s: %s %w", origin, flag.Name, err)
	}
	if err != nil || text == "" {
		return nil, nil
	}
	s.origin[flag.Name] = origin
	if origin == s.lineOf(flag.Name) && isPath && !filepath.IsAbs(text) && !strings.HasPrefix(text, "~") {
		text = filepath.Join(filepath.Dir(s.path), text) // the file then works from any directory
	}
	return text, nil
}

func (s *Sources) find(flag *kong.Flag) (text, origin string, err error) {
	if name := s.variableFor(flag.Name); variable(name) != "" {
		return variable(name), name, nil
	}
	if value, ok := s.file[flag.Name]; ok {
		text, err = asFlagValue(flag, value)
		return text, s.lineOf(flag.Name), err
	}
	name := s.defaultVariableFor(flag.Name)
	return variable(name), name, nil
}

func (s *Sources) lineOf(key string) string { return fmt.Sprintf("%s:%d", s.path, s.lines[key]) }

// asFlagValue writes a value of the file as it would follow the flag. An error reads on from the setting's name.
func asFlagValue(flag *kong.Flag, value any) (string, error) {
	switch value := value.(type) {
	case string:
		if value == "" && flag.HasDefault {
			return "", fmt.Errorf("is empty: give it a value, or remove the line to have %s", flag.Default)
		}
		return value, nil
	case float64: // 100.000 is a hundred to TOML, and may be a hundred thousand to its writer
		return "", errors.New("takes no bare number with a dot or an exponent: write a whole number such as 100000, or in quotes a size such as 500MB")
	case bool, int64:
		if flag.Target.Kind() == reflect.String {
			return "", fmt.Errorf("takes text in quotes, not %v", value)
		}
		return fmt.Sprint(value), nil
	case []any:
		if !flag.IsSlice() {
			return "", errors.New("takes one value, not a list")
		}
		var items []string
		for _, item := range value {
			text, _ := item.(string)
			if text == "" {
				return "", errors.New("takes a list of texts in quotes, none of them empty")
			}
			items = append(items, text)
		}
		return strings.Join(items, ","), nil
	case map[string]any:
		return "", fmt.Errorf("is no table: write %s = VALUE, under no [heading]", flag.Name)
	}
	return "", errors.New("takes no date or time of day")
}

func (s *Sources) load(ctx *kong.Context) error {
	s.known, s.origin = map[string]bool{}, map[string]string{}
	at := slices.IndexFunc(ctx.Flags(), func(f *kong.Flag) bool { return f.Name == "config" })
	if at < 0 {
		return nil
	}
	flags := ctx.Flags()
	for _, command := range ctx.Model.Children {
		if command.Name == s.program.Service {
			flags = command.Flags
		}
	}
	for _, flag := range flags {
		if !slices.Contains([]string{"config", "help", "version"}, flag.Name) {
			s.known[flag.Name] = true
		}
	}
	s.path, _ = ctx.FlagValue(ctx.Flags()[at]).(string)
	if s.path == "" {
		s.path = variable(s.variableFor("config"))
	}
	if s.path == "" {
		return nil
	}
	return s.readFile()
}

func (s *Sources) readFile() error {
	data, err := textfile.Read(s.path)
	if err != nil {
		return fmt.Errorf("reading the settings: %w", err)
	}
	if err := toml.Unmarshal(data, &s.file); err != nil {
		if at, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, column := at.Position()
			text := bytes.Split(data, []byte("\n"))[line-1]
			return fmt.Errorf("%s:%d: %w", s.path, line, textfile.NameStray(err, text[min(column-1, len(text)):]))
		}
		return fmt.Errorf("%s: %w", s.path, err)
	}
	s.lines = linesOfKeys(data)
	for _, key := range slices.Sorted(maps.Keys(s.file)) {
		if meant := strings.ToLower(strings.ReplaceAll(key, "_", "-")); !s.known[key] && s.known[meant] {
			return fmt.Errorf("%s: unknown setting %q; did you mean %q?", s.lineOf(key), key, meant)
		} else if !s.known[key] {
			return fmt.Errorf("%s: unknown setting %q; `%s` lists them all", s.lineOf(key), key, cmp.Or(s.program.Lister, s.program.Name+" --help"))
		}
	}
	return nil
}

// linesOfKeys says where each key or table of a sound document is first named.
func linesOfKeys(document []byte) map[string]int {
	lines := map[string]int{}
	var parser unstable.Parser
	for parser.Reset(document); parser.NextExpression(); {
		if key := parser.Expression().Key(); key.Next() && lines[string(key.Node().Data)] == 0 {
			lines[string(key.Node().Data)] = parser.Shape(key.Node().Raw).Start.Line
		}
	}
	return lines
}

// Blame names the variable or the line that a bad value came from, if the error begins with its flag or
// is one of node.Config's. Otherwise it adds orElse.
func (s *Sources) Blame(err error, orElse string) error {
	flag, _, _ := strings.Cut(strings.TrimPrefix(err.Error(), "--"), " ")
	if about, ok := errors.AsType[settingError](err); ok {
		flag = about.Setting()
	}
	if origin := s.origin[strings.TrimSuffix(flag, ":")]; origin != "" {
		orElse = " (from " + origin + ")"
	}
	return BadSettings(fmt.Errorf("%w%s", err, orElse))
}

// settingError is how node.Config.Check names the setting that is at fault.
type settingError interface {
	error
	Setting() string
}

// StrayVariables lists TESSEL_ variables that mean nothing. They are worth a
// warning but not an error, as Kubernetes sets some for a service named tessel.
// A misspelt setting is an error, since the default in its place may delete blocks.
func (s *Sources) StrayVariables() (names []string, err error) {
	settings := append(slices.Sorted(maps.Keys(s.known)), "config")
	meant := map[string]bool{s.variableFor("config"): true}
	for setting := range s.known {
		meant[s.variableFor(setting)], meant[s.defaultVariableFor(setting)] = true, true
	}
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		if !strings.HasPrefix(name, s.variableFor("")) || meant[name] {
			continue
		}
		for _, setting := range settings {
			for _, right := range []string{s.variableFor(setting), s.defaultVariableFor(setting)} {
				if meant[right] && misspells(name, right, len(setting)) {
					return nil, fmt.Errorf("%s is not a setting; rename it to %s, or unset it", name, right)
				}
			}
		}
		names = append(names, name)
	}
	return names, nil
}

// misspells allows a plural, letters in another order, and a wrong letter for every three of the setting's beyond the first, up to two. TESSEL_PID is not for --pin.
func misspells(name, right string, letters int) bool {
	name = strings.ToUpper(name)
	sorted := func(s string) []byte { return slices.Sorted(slices.Values([]byte(s))) }
	return name == right+"S" || slices.Equal(sorted(name), sorted(right)) || levenshtein.ComputeDistance(name, right) <= min(2, (letters-1)/3)
}

// decimals has every flag read a whole number in base 10. The parser would take a leading zero for octal.
func decimals() kong.Option {
	plain := kong.NewRegistry().RegisterDefaults()
	mapper := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		if text, ok := ctx.Scan.Peek().Value.(string); ok {
			ctx.Scan.PushTyped(leadingZeros.ReplaceAllString(text, "$1$2"), ctx.Scan.Pop().Type)
		}
		return plain.ForValue(target).Decode(ctx, target)
	})
	return kong.OptionFunc(func(k *kong.Kong) (err error) {
		for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
			err = errors.Join(err, kong.KindMapper(kind, mapper).Apply(k))
		}
		return err
	})
}

var leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*(\d)`)

// lists lets every flag that takes a list have spaces around its commas.
func lists() kong.Option {
	plain := kong.NewRegistry().RegisterDefaults()
	return kong.KindMapper(reflect.Slice, kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		if text, ok := ctx.Scan.Peek().Value.(string); ok && ctx.Value.Flag != nil && ctx.Value.Tag.Sep == ',' {
			items := strings.Split(text, ",")
			for i := range items {
				items[i] = strings.TrimSpace(items[i])
			}
			ctx.Scan.PushTyped(strings.Join(items, ","), ctx.Scan.Pop().Type)
		}
		return plain.ForValue(target).Decode(ctx, target)
	}))
}
