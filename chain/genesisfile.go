package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"time"

	"github.com/tessel-network/tessel/internal/util/textfile"
)

// ParseGenesis reads and validates a genesis file, which may have a byte-order mark or be in UTF-16.
func ParseGenesis(saved []byte) (*Genesis, error) {
	g, err := parseGenesis(saved)
	if err != nil {
		return nil, fmt.Errorf("malformed genesis: %w", err)
	}
	return g, nil
}

// parseFile decodes a file that people edit, strictly, and returns its text.
func parseFile(saved []byte, into any) ([]byte, error) {
	text, err := textfile.Decode(saved)
	if err != nil {
		return nil, err
	} else if len(bytes.TrimSpace(text)) == 0 {
		return nil, errors.New("the file is empty")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return nil, withLine(err, text)
	}
	if rest := bytes.TrimSpace(text[decoder.InputOffset():]); len(rest) > 0 {
		return nil, fmt.Errorf("line %d: text follows the JSON object", lineAt(text, int64(bytes.LastIndex(text, rest))))
	}
	return text, refuseRepeats(json.NewDecoder(bytes.NewReader(text)), text)
}

func parseGenesis(saved []byte) (*Genesis, error) {
	g := new(Genesis)
	text, err := parseFile(saved, g)
	if err != nil {
		return nil, err
	}
	if err := g.Validate(); err != nil {
		return nil, err
	}
	// The time is part of the network's identity, and any value is a valid one. So only its absence shows the mistake.
	var given struct{ Block0 struct{ Time *uint64 } }
	if json.Unmarshal(text, &given); given.Block0.Time == nil { // the text has been decoded once
		return nil, errors.New(`block0.time is missing: copy it from the chain's own file or, if the chain was started without it, write "block0": {"time": 0}`)
	}
	return g, nil
}

// refuseRepeats reads one sound JSON value, and finds any name that an object in it has twice. Package json takes the last, in any case.
func refuseRepeats(d *json.Decoder, text []byte) error {
	d.UseNumber()
	opening, err := d.Token()
	if _, nests := opening.(json.Delim); !nests {
		return err
	}
	for seen := map[string]bool{}; d.More(); {
		if opening == json.Delim('{') {
			name, _ := d.Token()
			folded := strings.ToLower(strings.ToUpper(fmt.Sprint(name)))
			if seen[folded] {
				return fmt.Errorf("line %d: %q is given twice; keep the right one, which for a node that has run with this file is the last", lineAt(text, d.InputOffset()), name)
			}
			seen[folded] = true
		}
		if err := refuseRepeats(d, text); err != nil {
			return err
		}
	}
	_, err = d.Token()
	return err
}

// withLine puts an error of package json in the file's own terms.
func withLine(err error, text []byte) error {
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", lineAt(text, syntax.Offset), textfile.NameStray(err, text[max(syntax.Offset-1, 0):]))
	} else if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the file is cut short, or lacks its last }")
	}
	mistyped, ok := errors.AsType[*json.UnmarshalTypeError](err)
	if !ok {
		return err
	}
	wanted := "text in quotes"
	switch t := mistyped.Type; {
	case t.Kind() == reflect.Uint64:
		wanted = "a whole number, without quotes"
	case t.Kind() == reflect.Struct:
		wanted = "an object in braces"
	case t.Kind() == reflect.Slice && t != reflect.TypeFor[Bytes]():
		wanted = "a list in brackets"
	}
	what := mistyped.Field
	if what == "" {
		what = "the file"
	}
	return fmt.Errorf("line %d: %s must be %s, and is this: %s", lineAt(text, mistyped.Offset), what, wanted, mistyped.Value)
}

func lineAt(text []byte, offset int64) int {
	return 1 + bytes.Count(text[:min(int(offset), len(text))], []byte("\n"))
}

// Duration is written in JSON as text, such as "24h" or "90m".
type Duration time.Duration

// MarshalText leaves out minutes and seconds that are zero.
func (d Duration) MarshalText() ([]byte, error) {
	return []byte(strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(time.Duration(d).String())), nil
}

// UnmarshalText reads what time.ParseDuration does.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("%q is not a duration such as 24h or 90m", text)
	}
	*d = Duration(parsed)
	return nil
}
