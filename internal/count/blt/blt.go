// Package blt reads and writes BLT files, in which counting programs exchange ranked ballots.
// docs/counting.md has the format.
package blt

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/quorumglass/quorumglass/internal/count"
)

// A File is an election, with a name for each of its options.
type File struct {
	count.Election
	Names []string
	Title string
}

// Add takes in the ballots of another file of the same election. The title stays.
func (f *File) Add(other *File) error {
	if len(other.Names) != len(f.Names) {
		return fmt.Errorf("it has %d candidates, not %d", len(other.Names), len(f.Names))
	}
	for i, name := range other.Names {
		if name != f.Names[i] {
			return fmt.Errorf("its candidate %d is %q, not %q", i+1, name, f.Names[i])
		}
	}
	if other.Seats != f.Seats {
		return fmt.Errorf("its number of seats is %d, not %d", other.Seats, f.Seats)
	}
	if !slices.Equal(slices.Sorted(slices.Values(other.Withdrawn)), slices.Sorted(slices.Values(f.Withdrawn))) {
		return errors.New("it does not have the same candidates withdrawn")
	}
	f.Ballots = append(f.Ballots, other.Ballots...)
	return nil
}

var inQuotes = strings.NewReplacer(`"`, `""`, "\r", " ", "\n", " ")

// Bytes returns the file's text. A line break in a name becomes a space, since the format has no way to write one.
func (f *File) Bytes() []byte {
	text := fmt.Appendf(nil, "%d %d\n", f.Options, f.Seats)
	for _, option := range f.Withdrawn {
		text = fmt.Appendf(text, "-%d ", option+1)
	}
	text[len(text)-1] = '\n'
	for _, ballot := range f.Ballots {
		if ballot.Weight == 0 {
			continue // other programs would take it for the end of the ballots
		}
		text = strconv.AppendUint(text, ballot.Weight, 10)
		for _, option := range ballot.Ranking {
			text = strconv.AppendInt(append(text, ' '), int64(option+1), 10)
		}
		text = append(text, " 0\n"...)
	}
	text = append(text, "0\n"...)
	for _, name := range append(slices.Clip(f.Names), f.Title) {
		text = fmt.Appendf(text, "\"%s\"\n", inQuotes.Replace(name))
	}
	return text
}
