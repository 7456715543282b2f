package statefile

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/chain"
)

// pageBytes of text are parsed at a time. The longest pair takes an eighth of that.
const pageBytes = 1 << 20

const lineForm = `{"key": "0x…", "value": "0x…"}`

// page is whole lines of the input.
type page struct {
	firstLine uint64
	text      []byte
}

func pagesOf(in io.Reader) iter.Seq2[page, error] {
	return func(yield func(page, error) bool) {
		var rest []byte
		for line := uint64(1); ; {
			text := append(make([]byte, 0, pageBytes), rest...)
			n, err := io.ReadFull(in, text[len(rest):pageBytes])
			text = text[:len(rest)+n]
			end := bytes.LastIndexByte(text, '\n') + 1
			switch {
			case err == io.EOF || err == io.ErrUnexpectedEOF:
				yield(page{line, text}, nil)
				return
			case err != nil:
				yield(page{}, err)
				return
			case end == 0:
				yield(page{}, fmt.Errorf("line %d is longer than any pair can be; each line must be one %s%s", line, lineForm, adviceFor(text)))
				return
			}
			if !yield(page{line, text[:end]}, nil) {
				return
			}
			line, rest = line+uint64(bytes.Count(text[:end], []byte{'\n'})), text[end:]
		}
	}
}

// pairs calls add for each pair of the page, which it must not keep. Blank lines are passed over.
func (p page) pairs(add func(line uint64, w chain.Write) error) error {
	var w chain.Write
	number := p.firstLine
	for line := range bytes.Lines(p.text) {
		if line = bytes.TrimSpace(line); len(line) > 0 {
			if err := parsePair(line, &w); err != nil {
				return fmt.Errorf("line %d: %w", number, err)
			}
			if err := add(number, w); err != nil {
				return err
			}
		}
		number++
	}
	return nil
}

func parsePair(line []byte, w *chain.Write) error {
	if !parseUsualPair(line, w) {
		if err := parseAnyPair(line, w); err != nil {
			return err
		}
	}
	switch {
	case len(w.Key) == 0 || len(w.Key) > chain.MaxKeyBytes:
		return fmt.Errorf("the key has %d bytes, and must have 1 to %d", len(w.Key), chain.MaxKeyBytes)
	case len(w.Value) == 0:
		return fmt.Errorf("the value of key %#x is empty; a state has no empty values, so leave the key out", w.Key)
	case len(w.Value) > chain.MaxValueBytes:
		return fmt.Errorf("the value of key %#x has %d bytes, above the limit of %d", w.Key, len(w.Value), chain.MaxValueBytes)
	}
	return nil
}

// parseUsualPair reads a line as nearly every program writes it, without garbage, and says whether it could.
func parseUsualPair(line []byte, w *chain.Write) bool {
	field := func(before, name string, into *[]byte) bool {
		for _, token := range [...]string{before, name, `"0x`} {
			var found bool
			if line, found = bytes.CutPrefix(bytes.TrimLeft(line, " "), []byte(token)); !found {
				return false
			}
		}
		digits, rest, closed := bytes.Cut(line, []byte{'"'})
		decoded, err := hex.AppendDecode((*into)[:0], digits)
		*into, line = decoded, rest
		return closed && err == nil
	}
	return field("{", `"key":`, &w.Key) && field(",", `"value":`, &w.Value) && string(line) == "}"
}

// adviceFor names the cause if a bad line is a whole file of another form.
func adviceFor(line []byte) string {
	switch {
	case bytes.HasPrefix(line, []byte("[")):
		return "; to turn a JSON array into lines, use jq -c '.[]'"
	case bytes.Contains(line, []byte("}\r")):
		return "; these lines end in a carriage return alone, and need a line feed"
	}
	return ""
}

func parseAnyPair(line []byte, w *chain.Write) error {
	var pair struct {
		Key   *string `json:"key"`
		Value *string `json:"value"`
	}
	err := json.Unmarshal(line, &pair, json.RejectUnknownMembers(true))
	if err == nil && (pair.Key == nil || pair.Value == nil) {
		err = errors.New("the key or the value is missing")
	}
	if err != nil {
		return fmt.Errorf("expected %s and found %.60q: %w%s", lineForm, line, err, adviceFor(line))
	}
	if err := (*chain.Bytes)(&w.Key).UnmarshalText([]byte(*pair.Key)); err != nil {
		return fmt.Errorf("the key %.60q: %w", *pair.Key, err)
	}
	if err := (*chain.Bytes)(&w.Value).UnmarshalText([]byte(*pair.Value)); err != nil {
		return fmt.Errorf("the value %.60q: %w", *pair.Value, err)
	}
	return nil
}
