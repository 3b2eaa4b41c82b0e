package records

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// MaxContests is how many polls a roll can have open.
const MaxContests = 256

// NewElection lists some requests as one ballot. Each then needs it in its details, with its own place.
func NewElection(title, description string, contests []*api.JobSpec) *api.Election {
	election := &api.Election{Nonce: make([]byte, len(Nonce{})), Title: title, Description: description}
	rand.Read(election.Nonce)
	for _, spec := range contests {
		election.Contests = append(election.Contests, &api.Election_Contest{Title: spec.GetTitle(), Limits: spec.GetElectorate().GetLimits()})
	}
	return election
}

// ElectionDigest names an election. Polls of one roll are of the same election just if their details give the same digest.
func ElectionDigest(election *api.Election) [32]byte {
	// Only text that is not UTF-8 cannot be encoded, and no details have that.
	data, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte("quorumglass/v3/election\n"), election)
	return sha256.Sum256(data)
}

// ContestsFor returns the places of the contests that admit a cell of the roll, in the ballot's order.
func ContestsFor(election *api.Election, breakdowns []*api.Breakdown, cell uint32) (places []int) {
	for place, contest := range election.GetContests() {
		if MeetsLimits(contest.GetLimits(), breakdowns, cell) {
			places = append(places, place)
		}
	}
	return places
}

func checkElection(spec *api.JobSpec, details *api.Details) error {
	election := details.Election
	switch {
	case election == nil && details.Contest == 0:
		return nil
	case uint64(details.Contest) >= uint64(len(election.GetContests())) || len(election.Contests) > MaxContests:
		return invalid("an election has from 1 to %d contests, and the poll must be one of them", MaxContests)
	case spec.Roll == 0 || len(election.Nonce) != len(Nonce{}):
		return invalid("an election needs a standing roll, and a nonce of %d bytes", len(Nonce{}))
	}
	if err := checkText(election.Title, MaxTitle); err != nil {
		return invalid("the election's title %v", err)
	}
	if err := checkLines(election.Description); err != nil {
		return invalid("the election's description %v", err)
	}
	for i, contest := range election.Contests {
		isNamesake := func(other *api.Election_Contest) bool { return other.GetTitle() == contest.GetTitle() }
		if contest.GetTitle() == "" || checkText(contest.Title, MaxTitle) != nil || slices.ContainsFunc(election.Contests[:i], isNamesake) {
			return invalid("contest %d needs a title of its own, in one short line", i+1)
		}
		if err := checkLimitsOf(contest.Limits, spec.Breakdowns); err != nil {
			return err
		}
	}
	if !proto.Equal(election.Contests[details.Contest], &api.Election_Contest{Title: spec.Title, Limits: spec.Electorate.GetLimits()}) {
		return invalid("the poll does not have the title and the electorate of contest %d of its election", details.Contest+1)
	}
	return nil
}

// electionMarkSize is how much of an election's nonce goes into a [ContestNote].
const electionMarkSize = 3

// ContestNote is for the [NamingNonce] of a contest's request. It outlasts the details, and is all that the ledger knows of an election.
func ContestNote(election *api.Election, place int) []byte {
	return append(slices.Clone(election.Nonce[:electionMarkSize]), byte(place))
}

// ElectionIn returns a number that the contests of one election share, from the nonce of a request. It is 0 if that has no note.
func ElectionIn(nonce []byte) uint32 {
	note := NoteIn(nonce)
	if note == nil {
		return 0
	}
	return binary.BigEndian.Uint32(append([]byte{1}, note[:electionMarkSize]...))
}
