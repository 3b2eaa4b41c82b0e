//go:build linux

package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

var (
	// Shows that the checker can fail: it caught 54 planted lies (journal/outside-check-2.md). Off, because it
	// needs a history with all kinds of call. Turn it on after a change to the checker, as run.sh does.
	plant = flag.Bool("plant", false, "also plant lies in the first history, each of which the checker must catch")
	// Shows what two known issues cost: 464 ballots were excused in one run (journal/outside-check-1.md). Off,
	// because their runs would always fail. Turn it on to try a fix for either.
	strict = flag.Bool("strict", false, "take the README at its word: a starved node is live, and a ballot with a ticket is owed even if the ledger is out until the close + G")
	show   = flag.Int("show", 4, "violations to print for each promise and run")
)

func read(file string) *History {
	h, text := new(History), must(os.ReadFile(file))
	if strings.HasSuffix(file, ".gz") {
		text = must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(text)))))
	}
	return must(h, json.Unmarshal(text, h))
}

// judge prints the violations, some figures, and last a summary. It returns the exit code.
func judge(files []string) int {
	var polls, ballots, strikes, reads, violations, told, caught int
	sections, figures := map[string]int{}, map[string]int{}
	for i, file := range files {
		h := read(file)
		c, name := check(h), filepath.Base(filepath.Dir(file))
		for _, v := range c.violations {
			promise, _, _ := strings.Cut(v, ":")
			sections[name+"/"+promise]++
			if sections[name+"/"+promise] <= *show {
				fmt.Printf("VIOLATION in %s: %s\n", name, v)
			}
		}
		violations += len(c.violations)
		if *plant && i == 0 {
			told, caught = len(liesAbout(h)), tellLies(file, c.violations)
		}
		digests := map[string]bool{}
		for _, s := range h.Strikes {
			if s.Landed {
				strikes++
			}
		}
		for _, p := range h.Polls {
			if p.Job.GetFinal() != nil {
				polls++
				figures[strings.Replace(p.Job.Final.Failure.String()[len("FAILURE_"):], "UNSPECIFIED", "COMPLETE", 1)]++
				figures[fmt.Sprint("audit exit ", p.Audit)]++
			}
		}
		for _, cast := range h.Casts {
			digests[cast.Digest] = true
		}
		maps.Copy(c.tally, h.Figures)
		for what, n := range c.tally {
			figures[what] += n
		}
		ballots, reads, figures["stalls of the host"] = ballots+len(digests), reads+h.ReadCount, figures["stalls of the host"]+len(h.Stalls)
	}
	verdict, code := "PASS", 0
	if violations > 0 || caught < told || ballots+reads == 0 {
		verdict, code = "FAIL", 1
	}
	for _, what := range slices.Sorted(maps.Keys(figures)) {
		fmt.Printf("%s: %d; ", what, figures[what])
	}
	fmt.Printf("\nblackbox %s: %d violations %s; %d runs, %d polls, %d ballots, %d reads, %d faults; %d of %d planted lies caught\n",
		verdict, violations, fmt.Sprint(sections)[3:], len(files), polls, ballots, reads, strikes, caught, told)
	return code
}
