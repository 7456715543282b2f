package seal_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/seal"
)

// editedKey reads a new key after an edit of its file, and fails the test if that gives another key.
func editedKey(t *testing.T, edit func(string) string) error {
	path := filepath.Join(t.TempDir(), "key")
	want, err := seal.GenerateKey(path)
	text, _ := os.ReadFile(path)
	if err != nil || os.WriteFile(path, []byte(edit(string(text))), 0o600) != nil {
		t.Fatal("the key could not be written:", err)
	}
	got, err := seal.ReadKey(path)
	if err == nil && !got.Equal(want) {
		t.Error("it has read another key")
	}
	return err
}

func TestASignersFilesAreReadHoweverTheyWereSaved(t *testing.T) {
	want := refchain.NewNetwork(1).Genesis
	genesis, _ := json.MarshalIndent(want, "", " ")
	for name, save := range map[string]func(string) string{
		"with a byte-order mark": func(s string) string { return "\ufeff" + s },
		"indented, with CRLF":    func(s string) string { return "  " + strings.ReplaceAll(s, "\n", "\r\n  ") },
		"in UTF-16": func(s string) string {
			wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(s)
			return wide
		},
	} {
		if err := editedKey(t, save); err != nil {
			t.Errorf("a key %s: %v", name, err)
		}
		if got, err := chain.ParseGenesis([]byte(save(string(genesis)))); err != nil || got.Network() != want.Network() {
			t.Errorf("a genesis %s: %v", name, err)
		}
	}
}

func TestARefusalOfASignersFileNamesTheCause(t *testing.T) {
	for kind, cause := range map[string]string{"PUBLIC KEY": "PUBLIC KEY", "ENCRYPTED PRIVATE KEY": "encrypted", "\n": "no whole PEM block"} {
		if err := editedKey(t, strings.NewReplacer("PRIVATE KEY", kind).Replace); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("a key of the type %q gave %v", kind, err)
		}
	}
	for text, cause := range map[string]string{" \n": "empty", "{\n\"chainId\": 1,\n}": "line 3", "{\n\"chainId\": \"one\"\n}": "line 2"} {
		if _, err := chain.ParseGenesis([]byte(text)); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("the genesis %q gave %v", text, err)
		}
	}
}

func TestAFileOfTwoKeysIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	if _, err := seal.GenerateKey(path); err != nil {
		t.Fatal(err)
	}
	one, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, append(one, one...), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := seal.ReadKey(path); !strings.Contains(fmt.Sprint(err), "more than one key") {
		t.Error("it gives", err)
	}
}
