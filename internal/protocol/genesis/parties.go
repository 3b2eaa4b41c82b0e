package genesis

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// AloneMark ends the name of a network that was founded on one machine. The id covers it, and programs of every version show it.
const AloneMark = " (founded alone)"

// maxName is in characters.
const maxName = 80

// A Party is the organisation that keeps a replica.
type Party struct {
	Name string `json:"name"`
	// Replica is that replica's key, which no handover changes.
	Replica Hex `json:"replica"`
	// Operator and Gateway are the keys of those that it runs too, if any.
	Operator Hex `json:"operator,omitempty"`
	Gateway  Hex `json:"gateway,omitempty"`
}

// NeedsFifthEdition reports whether the settings have one that edition 5 brought. No genesis has those, since version 3.1 would refuse it.
func (s Settings) NeedsFifthEdition() bool {
	return len(s.Parties) > 0 || s.PartiesOnly || s.DormantAfterMs != 0
}

// CheckFifth is [Settings.Check] for those. It is apart because earlier editions must refuse them as unknown, whatever is in them.
func (s Settings) CheckFifth() error {
	replicas, operators := keySet{}, keySet{}
	for i, party := range s.Parties {
		if err := CheckName(party.Name); err != nil {
			return fmt.Errorf("party %d: %w", i+1, err)
		}
		if !replicas.add(party.Replica) || (party.Operator != nil && !operators.add(party.Operator)) || (party.Gateway != nil && len(party.Gateway) != ed25519.PublicKeySize) {
			return fmt.Errorf("party %d has a key that is malformed, or is not its alone", i+1)
		}
	}
	switch {
	case len(s.Parties) > MaxReplicas:
		return fmt.Errorf("there are %d parties, and the limit is %d", len(s.Parties), MaxReplicas)
	case s.PartiesOnly && uint64(len(operators)) < max(s.MinCommittee, 1):
		return fmt.Errorf("only the parties' %d operators could be drawn, which is too few for a committee of %d", len(operators), max(s.MinCommittee, 1))
	case s.DormantAfterMs < 0 || s.DormantAfterMs > (365*day).Milliseconds():
		return errors.New("the time until an absent operator leaves the draw must be no longer than a year")
	}
	return nil
}

// CheckName refuses a name that could hide or reorder the text around it. The rules use it, so it needs no table of Unicode, which builds differ on.
func CheckName(name string) error {
	isHidden := func(r rune) bool {
		return unportable(r) || (r >= 0x7f && r <= 0x9f) || r == 0x61c || r == 0x200b || r == 0x200e || r == 0x200f ||
			(r >= 0x202a && r <= 0x202e) || (r >= 0x2060 && r <= 0x206f) || r == 0xfeff
	}
	if name == "" || utf8.RuneCountInString(name) > maxName || name != strings.Trim(name, " ") || strings.ContainsFunc(name, isHidden) {
		return fmt.Errorf("a name has 1 to %d printable characters, with no space at either end", maxName)
	}
	return nil
}

// Admits reports whether an operator may be drawn.
func (s Settings) Admits(operator []byte) bool {
	return !s.PartiesOnly || slices.ContainsFunc(s.Parties, func(p Party) bool { return bytes.Equal(p.Operator, operator) })
}

// PartyOf returns the party that keeps a replica, or one with no name.
func (s Settings) PartyOf(replica Hex) Party {
	if at := slices.IndexFunc(s.Parties, func(p Party) bool { return bytes.Equal(p.Replica, replica) }); at >= 0 {
		return s.Parties[at]
	}
	return Party{Replica: replica}
}

// Keepers says who keeps a network.
type Keepers struct {
	// Names has each named party once, in the replicas' order.
	Names []string `json:"names"`
	// Unnamed counts the replicas whose keeper has given no name.
	Unnamed int `json:"unnamed"`
	// Alone says that one party founded the network, and that no handover has followed.
	Alone bool `json:"founded_alone"`
	// PartiesOnly says that committees are drawn from the parties' operators.
	PartiesOnly bool `json:"parties_only"`

	// These have, by name, how many replicas and operators each party runs.
	replicas, operators map[string]int
	// forkers is how many replicas can fork the log, which with their own operators' help shows votes.
	forkers int
}

// KeepersUnder returns those of g's era, as some settings name them.
func (g *Genesis) KeepersUnder(s Settings) Keepers {
	k := Keepers{
		Alone: g.era == nil && strings.HasSuffix(g.Name, AloneMark), PartiesOnly: s.PartiesOnly,
		Names: []string{}, replicas: map[string]int{}, operators: map[string]int{}, forkers: 2*g.Signers - len(g.Replicas),
	}
	for _, replica := range g.Replicas {
		if name := s.PartyOf(replica.Key).Name; name == "" {
			k.Unnamed++
		} else if k.replicas[name]++; k.replicas[name] == 1 {
			k.Names = append(k.Names, name)
		}
	}
	for _, party := range s.Parties {
		if party.Operator != nil {
			k.operators[party.Name]++
		}
	}
	return k
}

// Readers returns how few parties could together read the ballots of a poll with some threshold. That is one unless all are named.
func (k Keepers) Readers(threshold int) int {
	if k.Alone || k.Unnamed > 0 {
		return 1
	}
	readers := fewestWith(k.forkers, k.replicas)
	if k.PartiesOnly {
		readers = min(readers, fewestWith(threshold, k.operators))
	}
	return readers
}

func fewestWith(seats int, held map[string]int) (parties int) {
	for _, count := range slices.Backward(slices.Sorted(maps.Values(held))) {
		if seats > 0 {
			seats, parties = seats-count, parties+1
		}
	}
	return parties
}
