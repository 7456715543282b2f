package engineapi

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestASecretIsReadAsToolsSaveIt(t *testing.T) {
	digits, path := strings.Repeat("aB", 32), filepath.Join(t.TempDir(), "jwt")
	for text, valid := range map[string]bool{digits: true, "0x" + digits + "\n": true, "\ufeff" + digits + "\r\n": true, "": false, digits[2:]: false, digits + "z": false} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if secret, err := ReadSecret(path); (err == nil) != valid || (valid && secret[31] != 0xab) {
			t.Errorf("%q gives %x, %v", text, secret, err)
		}
	}
}
