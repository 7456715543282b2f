package seal

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/tessel-network/tessel/internal/util/textfile"
)

// GenerateKey writes a new key to a file that only its owner can read, as
// PKCS #8 in PEM like `openssl genpkey -algorithm ed25519`. It never replaces a file.
func GenerateKey(path string) (ed25519.PrivateKey, error) { return generateKey(path, syncDir) }

func generateKey(path string, syncDir func(string) error) (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	err = errors.Join(pem.Encode(f, &pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), f.Sync(), f.Close(), syncDir(filepath.Dir(path)))
	if err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	return key, nil
}

// syncDir makes a new file's name survive a power cut.
func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// ReadKey reads what GenerateKey wrote, even if it has been indented, or saved with a byte-order mark or in UTF-16.
func ReadKey(path string) (ed25519.PrivateKey, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	key, err := parseKey(text)
	if err != nil {
		return nil, fmt.Errorf("%s is not an Ed25519 key as `tessel keygen` writes them: %w", path, err)
	}
	return key, nil
}

// KeysIn lists the key files that a directory has at each call, for Watcher.Keys and sequencer.Config.Keys.
// So a key can be added while the program runs. Other files are passed over.
func KeysIn(dir string) func() []crypto.Signer {
	return func() (keys []crypto.Signer) {
		files, _ := os.ReadDir(dir) // whoever lacks a key says which
		for _, f := range files {
			if key, err := ReadKey(filepath.Join(dir, f.Name())); err == nil {
				keys = append(keys, key)
			}
		}
		return keys
	}
}

var indentation = regexp.MustCompile(`(?m)^[ \t]+`)

func parseKey(text []byte) (ed25519.PrivateKey, error) {
	block, rest := pem.Decode(indentation.ReplaceAll(text, nil))
	switch {
	case block != nil && bytes.Contains(rest, []byte("PRIVATE KEY-----")):
		return nil, errors.New("it has more than one key; keep each in a file of its own")
	case block == nil:
		return nil, errors.New("it has no whole PEM block, which begins with -----BEGIN PRIVATE KEY-----")
	case block.Type == "ENCRYPTED PRIVATE KEY":
		return nil, errors.New("it is encrypted; decrypt it with `openssl pkey`")
	case block.Type != "PRIVATE KEY":
		return nil, fmt.Errorf("its PEM block is of the type %q, and not \"PRIVATE KEY\"", block.Type)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("it is damaged, or of an unknown algorithm: %w", err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("it is of another algorithm (%T)", parsed)
	}
	return key, nil
}
