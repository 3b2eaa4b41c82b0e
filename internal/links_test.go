package internal

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	fenced     = regexp.MustCompile("(?ms)^ *```.*?^ *```$")
	inlineCode = regexp.MustCompile("`[^`\n]*`")
	link       = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading    = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	notInSlug  = regexp.MustCompile(`[^\pL\pN _-]`)
	bugTest    = regexp.MustCompile(`TestBug\w+`)
)

// prose returns a Markdown file without its blocks of code.
func prose(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return fenced.ReplaceAllString(string(text), "")
}

// anchors names a document's headings as GitHub does.
func anchors(text string) (names []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		slug := strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		name := slug
		for i := 1; slices.Contains(names, name); i++ {
			name = fmt.Sprintf("%s-%d", slug, i)
		}
		names = append(names, name)
	}
	return names
}

// filesEndingIn lists the project's own files with that suffix.
func filesEndingIn(t *testing.T, suffix string) (paths []string) {
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case slices.Contains([]string{".git", "node_modules", "vendor"}, entry.Name()) && entry.IsDir():
			return filepath.SkipDir
		case strings.HasSuffix(path, suffix):
			paths = append(paths, path)
		}
		return nil
	})
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d files: %v", len(paths), err)
	}
	return paths
}

func TestLinksLeadSomewhere(t *testing.T) {
	for _, from := range filesEndingIn(t, ".md") {
		for _, match := range link.FindAllStringSubmatch(inlineCode.ReplaceAllString(prose(t, from), ""), -1) {
			if strings.Contains(match[1], "://") {
				continue
			}
			file, anchor, _ := strings.Cut(match[1], "#")
			to := from
			if file != "" {
				to = filepath.Join(filepath.Dir(from), file)
			}
			_, err := os.Stat(to)
			switch {
			case err != nil:
				t.Errorf("%s: %s: no such file", from, match[1])
			case anchor != "" && !slices.Contains(anchors(prose(t, to)), anchor):
				t.Errorf("%s: %s: no such heading", from, match[1])
			}
		}
	}
}

func TestIndexesListEveryDocument(t *testing.T) {
	for _, folder := range []string{"../docs", "../journal", "../journal/bugs"} {
		index := prose(t, filepath.Join(folder, "README.md"))
		entries, _ := filepath.Glob(filepath.Join(folder, "*.md"))
		for _, entry := range entries {
			name := filepath.Base(entry)
			if name != "README.md" && !strings.Contains(index, "]("+name+")") {
				t.Errorf("%s/README.md does not list %s", folder, name)
			}
		}
	}
}

func TestKnownIssuesAreTheExpectedFailures(t *testing.T) {
	listed := bugTest.FindAllString(prose(t, "../docs/known-issues.md"), -1)
	var open []string
	for _, path := range filesEndingIn(t, "_test.go") {
		for function := range strings.SplitSeq(prose(t, path), "\nfunc ") {
			name, _, _ := strings.Cut(function, "(")
			if strings.Contains(function, "\tif bugtest.Open(t, ") {
				open = append(open, name)
			} else if strings.HasPrefix(name, "TestBug") {
				t.Errorf("%s: %s is not expected to fail, and only open bugs' tests have such a name", path, name)
			}
		}
	}
	for _, name := range slices.Concat(listed, open) {
		if isListed, isOpen := slices.Contains(listed, name), slices.Contains(open, name); isListed != isOpen {
			t.Errorf("%s is in docs/known-issues.md: %t; is expected to fail: %t", name, isListed, isOpen)
		}
	}
}
