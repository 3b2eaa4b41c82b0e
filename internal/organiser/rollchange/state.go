package rollchange

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A State is all that is stored of a roll but its members.
type State struct {
	Ledger Ledger `json:"ledger,omitzero"`
	// Standing is nil unless the roll serves many polls. If it does, nothing that follows is used.
	Standing *Standing `json:"standing,omitempty"`
	// Issuing is the addition or replacement that is under way.
	Issuing *Issuing `json:"issuing,omitempty"`
	// Recalled are members who got their links from a copy that is lost, under numbers that are not known.
	Recalled roll.Roll `json:"recalled,omitempty"`
	// Revocations are the voter numbers that the log is known to have revoked, in order. This store has Replaced some,
	// and has been Told where the new links of others went: to their holders' present addresses, or to one of Reached.
	Revocations []uint32 `json:"revocations,omitempty"`
	Replaced    []uint32 `json:"replaced,omitempty"`
	Told        []uint32 `json:"told,omitempty"`
	Reached     []string `json:"reached,omitempty"`
	// Former says who held each replaced number, where that is known.
	Former map[uint32]roll.Voter `json:"former,omitempty"`
	// Corrected keeps a voter from being added again at the address that they had.
	Corrected FormerKeys `json:"corrected,omitempty"`
	// Revoking has the numbers that the command of version 2.0 may have revoked, and had not replaced.
	Revoking []uint32 `json:"revoking,omitempty"`
}

// Standing is what only a standing roll has.
type Standing struct {
	// Front is the id of the roll's own row among the polls, and Number is the network's, once the roll is made.
	Front    string         `json:"front"`
	Number   uint64         `json:"number,omitempty"`
	Decimals count.Decimals `json:"decimals,omitempty"`
	// Members does not count those who have left.
	Members   uint32     `json:"members"`
	Amendment *Amendment `json:"amendment,omitempty"`
	Former    FormerKeys `json:"former,omitempty"`
	// MostProxies is how many one member may hold, or 0 for any number. ProxiesEndMs is the ledger's, and means nothing while none is held.
	MostProxies  uint32 `json:"most_proxies,omitempty"`
	ProxiesEndMs int64  `json:"proxies_end_ms,omitempty"`
	// LeaversDated says that the history has those whom version 3.0 removed.
	LeaversDated bool `json:"leavers_dated,omitempty"`
	// HistoryFrom and HistoryTo are the history's [Span]. They are nil until that has a change, and version 4.0 kept only the first.
	HistoryFrom *uint64 `json:"history_from,omitempty"`
	HistoryTo   *uint64 `json:"history_to,omitempty"`
	// BeforeGap is what that span was when the store last fell behind the ledger, if it has.
	BeforeGap *Span `json:"before_gap,omitempty"`
}

// IsBeingAmended reports whether a standing roll's change is under way.
func (s *State) IsBeingAmended() bool { return s.Standing != nil && s.Standing.Amendment != nil }

// LacksLink reports whether the only link that the store could make for a member has been revoked.
func (s *State) LacksLink(v Member) bool {
	return s.IsRevoked(v.Serial) || v.Generation < s.Ledger.Generations[v.Serial]
}

// WithRecalled returns all who are known to have a link, given those whose numbers are known.
func (s *State) WithRecalled(holders []Member) roll.Roll {
	all := make(roll.Roll, 0, len(holders)+len(s.Recalled))
	for _, v := range holders {
		all = append(all, v.Voter)
	}
	return append(all, s.Recalled...)
}

// Since version 3 a member keeps one voter number, and a new link only raises its generation. So whatever is lost or
// restored, no replacement can make a member count twice. What is left is to keep one address from getting two numbers.
// Each change names the revision that it follows, so no two copies of the store can both make theirs. It also leaves a keyed
// digest of the list, by which a copy that has missed changes can tell whether it still knows who everybody is.

// A Ledger is a roll as the log was last seen to have it.
type Ledger struct {
	Revision    uint64            `json:"revision"`
	Size        uint32            `json:"size"`
	Digest      []byte            `json:"digest,omitempty"`
	Generations map[uint32]uint32 `json:"generations,omitempty"`
	// Told has, by voter number, the generation of whose link the organiser has said where it went.
	Told map[uint32]uint32 `json:"told,omitempty"`
	// Vouched is a digest that this store wrote, or of whose list the organiser has named all whom it lacked.
	Vouched []byte `json:"vouched,omitempty"`
}

// A Change is one write to the ledger's roll. It is made just as it was planned, or not at all.
type Change struct {
	Follows uint64 `json:"follows"`
	// Size is the roll's new one, if it grows. Generation is that of an [Issuing]'s new link, if it replaces one.
	Size       uint32 `json:"size,omitempty"`
	Generation uint32 `json:"generation,omitempty"`
	// Digest is of the store's Own list, or else the one that the ledger has.
	Digest []byte `json:"digest,omitempty"`
	Own    bool   `json:"own,omitempty"`
	// UnlessVotedIn is set if it moves members between contests, or takes weight from the Lighter voter numbers.
	UnlessVotedIn []uint64 `json:"unless_voted_in,omitempty"`
	Lighter       []uint32 `json:"lighter,omitempty"`
	// ProxiesEndMs, if set, becomes a standing roll's.
	ProxiesEndMs int64 `json:"proxies_end_ms,omitempty"`
	// Write is the signed write, once there is one.
	Write []byte `json:"write,omitempty"`
}

// Note applies a change which the log has shown, unless the roll has been read since.
func (l *Ledger) Note(change *Change, raised []*api.Generation) {
	if change.Own {
		l.Vouched = change.Digest
	}
	if l.Revision != change.Follows {
		return
	}
	l.Revision, l.Size, l.Digest = l.Revision+1, max(l.Size, change.Size), change.Digest
	for _, g := range raised {
		l.Generations = withEntry(l.Generations, g.Serial, g.Generation)
	}
}

func withEntry[K comparable, V any](entries map[K]V, key K, value V) map[K]V {
	if entries == nil {
		entries = map[K]V{}
	}
	entries[key] = value
	return entries
}
