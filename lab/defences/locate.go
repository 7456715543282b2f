package main

import (
	"errors"
	"fmt"
	"go/scanner"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	marker   = regexp.MustCompile(`(?m)^\s*// Defence: (.*)\.$`)
	testFunc = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

// site is the line of code below a defence's comment.
type site struct {
	file, source string
	offset       int // of the comment's end
}

// index is where the defences and the tests are.
type index struct {
	sites map[string][]site   // by name, in lower case
	tests map[string][]string // the directories that have a test of each name
}

func (x *index) add(file, source string) {
	if strings.HasSuffix(file, "_test.go") {
		for _, match := range testFunc.FindAllStringSubmatch(source, -1) {
			x.tests[match[1]] = append(x.tests[match[1]], filepath.Dir(file))
		}
		return
	}
	for _, match := range marker.FindAllStringSubmatchIndex(source, -1) {
		name := strings.ToLower(source[match[2]:match[3]])
		x.sites[name] = append(x.sites[name], site{file, source, match[1]})
	}
}

func readIndex() (*index, error) {
	x := &index{sites: map[string][]site{}, tests: map[string][]string{}}
	return x, filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && slices.Contains([]string{".git", "node_modules"}, entry.Name()) && entry.IsDir() {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, ".go") {
			return err
		}
		source, err := os.ReadFile(name)
		x.add(name, string(source))
		return err
	})
}

// word is one token of Go.
type word struct {
	text   string
	isName bool
	offset int
}

func (w word) end() int { return w.offset + len(w.text) }

// words splits any piece of Go into tokens, without comments and implied semicolons.
func words(source string) (all []word) {
	file := token.NewFileSet().AddFile("", -1, len(source))
	var s scanner.Scanner
	s.Init(file, []byte(source), nil, 0)
	for {
		pos, kind, text := s.Scan()
		if kind == token.EOF {
			return all
		}
		if text == "" {
			text = kind.String()
		}
		if text != "\n" {
			all = append(all, word{text, kind == token.IDENT, file.Offset(pos)})
		}
	}
}

// differences counts the names that differ between two runs of tokens, or is -1 if
// anything else does.
func differences(a, b []word) (count int) {
	for i := range a {
		switch {
		case a[i].text == b[i].text:
		case a[i].isName && b[i].isName:
			count++
		default:
			return -1
		}
	}
	return count
}

// find returns the tokens that begin on the site's line and are most like a pattern.
// They may differ from it in names, so the list still holds after a rename.
func (s site) find(pattern []word) ([]word, error) {
	code := slices.DeleteFunc(words(s.source), func(w word) bool { return w.offset < s.offset })
	var best []word
	least, tied := len(pattern)+1, false
	for i := 0; i+len(pattern) <= len(code) && !strings.Contains(s.source[code[0].offset:code[i].offset], "\n"); i++ {
		run := code[i : i+len(pattern)]
		count := differences(pattern, run)
		if count < 0 || count > least {
			continue
		}
		tied = count == least
		best, least = run, count
	}
	switch {
	case best == nil:
		return nil, fmt.Errorf("its code is not on the line below its comment in %s", s.file)
	case tied:
		return nil, errors.New("its code fits that line in more than one place")
	}
	return best, nil
}

// renamed gives a text the names that the code now has for those of a pattern.
func renamed(text string, pattern, code []word) string {
	for _, w := range slices.Backward(words(text)) {
		if i := slices.IndexFunc(pattern, func(p word) bool { return p.text == w.text }); i >= 0 {
			text = text[:w.offset] + code[i].text + text[w.end():]
		}
	}
	return text
}
