package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// A test is a top-level test function that calls package testmark, itself or in a subtest.
type test struct{ dir, name string }

// find lists the marked tests of the module in the working directory.
func find() (tests []test, err error) {
	err = filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && path != "." && isAnotherModule(path) {
			return fs.SkipDir
		}
		if !strings.HasSuffix(path, "_test.go") {
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			function, ok := declaration.(*ast.FuncDecl)
			if !ok || !isMarked(function) {
				continue
			}
			if !strings.HasPrefix(function.Name.Name, "Test") {
				return &fs.PathError{Op: "a mark outside a test function would never be run:", Path: path, Err: fs.ErrInvalid}
			}
			tests = append(tests, test{filepath.Dir(path), function.Name.Name})
		}
		return nil
	})
	return tests, err
}

func isAnotherModule(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, "go.mod"))
	return err == nil
}

func isMarked(function *ast.FuncDecl) (marked bool) {
	ast.Inspect(function, func(n ast.Node) bool {
		if selector, ok := n.(*ast.SelectorExpr); ok {
			if pkg, ok := selector.X.(*ast.Ident); ok && pkg.Name == "testmark" && selector.Sel.Name != "Seeds" && selector.Sel.Name != "Slow" {
				marked = true
			}
		}
		return !marked
	})
	return marked
}
