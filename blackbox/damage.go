//go:build linux

package main

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
)

func copyFolder(from, to string) {
	must(0, os.RemoveAll(to))
	exec.Command("cp", "-a", from, to).Run()
}

// rollBack swaps the data folder with the old one, so that the next rollback has another age.
func (n *node) rollBack() {
	n.noteLostBallots()
	for _, folder := range n.dataFolders() {
		os.Rename(n.path(folder), n.path("swap"))
		os.Rename(n.path("old-"+folder), n.path(folder))
		os.Rename(n.path("swap"), n.path("old-"+folder))
	}
}

func (s *strike) damageDisk(n *node, flip bool) {
	n.noteLostBallots()
	for _, folder := range n.dataFolders() {
		s.damage(n, folder, flip)
	}
}

var numbers = regexp.MustCompile(`[0-9a-f]{16}|[0-9]+`)

// damage flips a bit of one file, or cuts it short. Each kind of file is as likely as any other.
func (s *strike) damage(n *node, folder string, flip bool) {
	kinds := map[string][]string{}
	var names []string
	filepath.WalkDir(n.path(folder), func(path string, d fs.DirEntry, err error) error {
		if err != nil || !d.Type().IsRegular() || filepath.Base(filepath.Dir(path)) == "db.corrupt" {
			return nil
		}
		if info, err := d.Info(); err == nil && info.Size() > 0 {
			kind := numbers.ReplaceAllString(d.Name(), "")
			kinds[kind] = append(kinds[kind], path)
			if len(kinds[kind]) == 1 {
				names = append(names, kind)
			}
		}
		return nil
	})
	if len(names) == 0 {
		return
	}
	s.record(func() {
		path := pick(s.rng, kinds[pick(s.rng, names...)]...)
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return
		}
		defer f.Close()
		size, b := max(1, must(f.Stat()).Size()), []byte{0}
		at := s.rng.Int64N(size)
		f.ReadAt(b, at)
		if flip {
			must(f.WriteAt([]byte{b[0] ^ 1<<s.rng.IntN(8)}, at))
		} else {
			must(0, f.Truncate(at))
		}
		s.Detail += fmt.Sprintf(" %s@%d/%d", path[len(s.root)+1:], at, size)
		if n.role == "ledger" { // it may find out at any time, and then starts itself afresh
			s.Spans = append(s.Spans, &Span{n.name, "doubt", now(), now() + 15_000})
		}
	})
}
