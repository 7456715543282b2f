package cli

import "testing"

func TestAnAddressBecomesAnHTTPURL(t *testing.T) {
	for text, want := range map[string]string{"geth:8551": "http://geth:8551", "ws://ws:1": "http://ws:1", "wss://a/b": "https://a/b", "/run/geth.ipc": "", "ftp://a": ""} {
		var a URL
		if err := a.UnmarshalText([]byte(text)); (err == nil) != (want != "") || (err == nil && a.text != want) {
			t.Errorf("%q gives %q, %v", text, a.text, err)
		}
	}
}
