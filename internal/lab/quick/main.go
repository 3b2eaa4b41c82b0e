// Quick runs a package's test binary without the tests that start processes. It is for
// "go test -exec", which calls it in the package's folder: see "make quick".
//
// It finds those tests by reading the package's test files. Only those that
// are slow for another reason need a line in slow.txt.
package main

import (
	_ "embed"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// starters are the functions through which tests come to run other programs.
var starters = []string{
	"clitest.New", "clitest.NewThirdEdition", "clitest.NetworkEnv",
	"devnettest.Binary", "devnettest.Start", "bugtest.Open", "bugtest.Tool",
	"exec.Command", "exec.CommandContext", "exec.LookPath", "testscript.Run",
}

//go:embed slow.txt
var slowList string

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "quick:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 0 {
		return fmt.Errorf("usage: go test -exec %s PACKAGES", os.Args[0])
	}
	dir, err := os.Getwd()
	if err != nil {
		return err
	}
	listed, flags := listedFor(filepath.ToSlash(dir), slowList)
	slow, err := slowTests(os.DirFS(dir), listed)
	if err != nil {
		return err
	}
	flags = append(flags, "-test.skip=^("+strings.Join(slow, "|")+")$")
	tests := exec.Command(args[0], append(flags, args[1:]...)...)
	tests.Stdout, tests.Stderr = os.Stdout, os.Stderr
	return tests.Run()
}

// listedFor returns what a list like slow.txt says of the package in dir.
func listedFor(dir, list string) (names, flags []string) {
	for line := range strings.Lines(list) {
		folder, rest, _ := strings.Cut(line, " ")
		if !strings.HasSuffix(dir, "/"+folder) {
			continue
		}
		for word := range strings.FieldsSeq(rest) {
			if strings.HasPrefix(word, "-") {
				flags = append(flags, word)
			} else {
				names = append(names, word)
			}
		}
	}
	return names, flags
}

var testName = regexp.MustCompile(`^(Test|Fuzz|Example)`)

// slowTests names the tests in a folder that lead to a starter or a listed name. It goes by names alone,
// so a test that only shares a word with a slow helper is left out too. "make test" runs them all.
func slowTests(folder fs.FS, listed []string) ([]string, error) {
	users, err := usersOfNames(folder)
	if err != nil {
		return nil, err
	}
	slow := slices.Concat(starters, listed)
	for i := 0; i < len(slow); i++ {
		for _, user := range users[slow[i]] {
			if !slices.Contains(slow, user) {
				slow = append(slow, user)
			}
		}
	}
	slices.Sort(slow)
	return slices.DeleteFunc(slow, func(name string) bool { return !testName.MatchString(name) }), nil
}

// usersOfNames maps each name in a folder's test files to the functions and variables that
// mention it. A method's name begins with a dot.
func usersOfNames(folder fs.FS) (map[string][]string, error) {
	users := map[string][]string{}
	note := func(user string, declaration ast.Node) {
		for _, name := range mentions(declaration) {
			users[name] = append(users[name], user)
		}
	}
	paths, _ := fs.Glob(folder, "*_test.go")
	for _, path := range paths {
		source, err := fs.ReadFile(folder, path)
		if err != nil {
			return nil, err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.FuncDecl:
				name := node.Name.Name
				if node.Recv != nil {
					name = "." + name
				}
				note(name, node)
				return false
			case *ast.ValueSpec:
				for _, name := range node.Names {
					note(name.Name, node)
				}
				return false
			}
			return true
		})
	}
	return users, nil
}

func mentions(root ast.Node) (names []string) {
	ast.Inspect(root, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.Ident:
			names = append(names, node.Name)
		case *ast.SelectorExpr:
			if qualifier, ok := node.X.(*ast.Ident); ok {
				names = append(names, qualifier.Name+"."+node.Sel.Name)
			}
			names = append(append(names, "."+node.Sel.Name), mentions(node.X)...)
			return false
		}
		return true
	})
	return names
}
