// Package textfile reads the files that people write.
package textfile

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader is Read for a stream.
func NewReader(saved io.Reader) io.Reader {
	return transform.NewReader(bufio.NewReaderSize(saved, 1<<20), unicode.BOMOverride(transform.Nop))
}

// Read returns a file as plain UTF-8, even if it was saved with a byte-order mark or as UTF-16, as on Windows.
func Read(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(saved)
}

// Decode is Read for a file's contents.
func Decode(saved []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	return text, err
}

// NameStray corrects a parser's error at the start of some text. Parsers name only the first byte of
// a character that is not ASCII, so they call a no-break space 'Â'.
func NameStray(err error, rest []byte) error {
	if stray, size := utf8.DecodeRune(rest); size > 1 {
		return fmt.Errorf("the character %#U is not allowed here; if it looks like a space, a quote or a dash, type that again", stray)
	}
	return err
}
