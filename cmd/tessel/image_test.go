package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheImageHasTheAuthoritiesThatHTTPSNeeds(t *testing.T) {
	dockerfile, err := os.ReadFile("../../Dockerfile")
	if err != nil {
		t.Fatal(err)
	}
	stages := strings.Split(string(dockerfile), "\nFROM ")
	// This is the first place in which crypto/x509 looks.
	if !regexp.MustCompile(`(?m)^COPY .*/ca-certificates\.crt /etc/ssl/certs/$`).MatchString(stages[len(stages)-1]) {
		t.Error("the last stage has no /etc/ssl/certs/ca-certificates.crt")
	}
}
