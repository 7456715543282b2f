package main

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
		if secret, err := readSecret(path); (err == nil) != valid || (valid && secret[31] != 0xab) {
			t.Errorf("%q gives %x, %v", text, secret, err)
		}
	}
}

func TestAnAddressBecomesAnHTTPURL(t *testing.T) {
	for text, want := range map[string]string{"geth:8551": "http://geth:8551", "ws://ws:1": "http://ws:1", "wss://a/b": "https://a/b", "/run/geth.ipc": "", "ftp://a": ""} {
		var a address
		if err := a.UnmarshalText([]byte(text)); (err == nil) != (want != "") || (err == nil && a.url != want) {
			t.Errorf("%q gives %q, %v", text, a.url, err)
		}
	}
}
