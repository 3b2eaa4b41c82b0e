package roll

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Parts hands over a roll one part at a time, from its start at each call. It stops at the first error.
type Parts func(take func(Roll, Form) error) error

// Whole is for a roll that is in memory.
func Whole(voters Roll, form Form) Parts {
	return func(take func(Roll, Form) error) error { return take(voters, form) }
}

// WholeRows returns those at the start of some CSV, and how many they are.
func WholeRows(text []byte) (whole []byte, rows int) {
	var read, quotes int
	for line := range bytes.Lines(text) {
		read, quotes = read+len(line), quotes+bytes.Count(line, []byte{'"'})
		if quotes%2 == 0 && line[len(line)-1] == '\n' {
			whole, rows = text[:read], rows+1
		}
	}
	return whole, rows
}

// A List is the first members of a standing roll, who need not fit in memory.
type List struct {
	Form
	Size int
	// Checksum tells it from other lists.
	Checksum []byte
	// Groups are for the ledger.
	Groups []*api.Breakdown

	parts Parts
}

// NewList checks what no part can by itself: that nobody is in two, and that all spell a group alike. It takes eight bytes a voter.
func NewList(parts Parts, decided Decisions) (*List, error) {
	l, checksum, seed := &List{parts: parts}, sha256.New(), maphash.MakeSeed()
	var keys []uint64
	var firsts Roll // of each cell
	isSeen := map[string]bool{}
	err := parts(func(voters Roll, form Form) error {
		l.Size, l.Breakdowns, l.Decimals = l.Size+len(voters), form.Breakdowns, max(l.Decimals, form.Decimals)
		for _, v := range voters {
			key := v.Identity()
			keys = append(keys, maphash.String(seed, v.Inbox()))
			fmt.Fprintln(checksum, len(key), key, v.Weight, form.Decimals, v.Group)
			if !isSeen[v.Group] {
				firsts, isSeen[v.Group] = append(firsts, v), true
			}
		}
		if l.Size > records.MaxRollSize || len(firsts) > maxRows {
			return errTooLarge
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if !decided.GroupsAsWritten {
		firsts = l.Regroup(firsts, Roll.JoinGroups)
		if doubts := l.doubts(firsts); doubts != nil {
			return nil, doubts
		}
	}
	spec := new(api.JobSpec)
	l.Describe(spec, firsts)
	l.Checksum, l.Groups = checksum.Sum(nil), organising.WithDefaults(new(client.Genesis), spec).GetBreakdowns()
	return l, l.checkRepeats(seed, keys, decided)
}

// checkRepeats reads the list again only if two voters' inboxes have one hash.
func (l *List) checkRepeats(seed maphash.Seed, keys []uint64, decided Decisions) error {
	slices.Sort(keys)
	suspect := map[uint64]bool{}
	for i := 1; i < len(keys); i++ {
		if keys[i] == keys[i-1] {
			suspect[keys[i]] = true
		}
	}
	if len(suspect) == 0 {
		return nil
	}
	r := reading{sheet: new(Sheet), rowOf: map[string]int{}}
	seen := households{}
	return l.Each(func(_ uint32, v Voter) error {
		if !suspect[maphash.String(seed, v.Inbox())] {
			return nil
		}
		if r.checkIdentity(v); r.problems == nil && v.MemberNo == "" && !decided.DifferentPeople {
			seen.check(v, &r.problems)
		}
		if r.problems != nil {
			return r.problems
		}
		return nil
	})
}

// Each gives the voters in order, with their places from 0, and their weights in the list's units.
func (l *List) Each(take func(place uint32, v Voter) error) error {
	var place uint32
	return l.parts(func(voters Roll, form Form) error {
		if int(place)+len(voters) > l.Size {
			return refuse(0, "try again", "the file changed while it was being read")
		}
		voters, err := voters.Rescaled(form.Decimals, l.Decimals)
		for _, v := range voters {
			if err := take(place, v); err != nil {
				return err
			}
			place++
		}
		return err
	})
}
