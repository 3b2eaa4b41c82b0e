package check

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// The names of failures.
const (
	randomnessTimeout    = "RandomnessTimeout"
	notEnoughOperators   = "NotEnoughOperators"
	keyGenTimeout        = "KeyGenTimeout"
	tooFewBallots        = "TooFewBallots"
	committeeUnreachable = "CommitteeUnreachable"
	decryptionTimeout    = "DecryptionTimeout"
	ledgerUnavailable    = "LedgerUnavailable"
)

// finalState checks promise 1, and settles on the poll's record.
func (j *judge) finalState(p *Poll) {
	slices.SortStableFunc(p.sightings, func(a, b history.Sighting) int { return cmp.Compare(a.At, b.At) })
	for _, sighting := range p.sightings {
		if p.Record == nil || !p.Record.Final() {
			p.Record = &sighting.Record
		}
	}
	switch r := p.Record; {
	case r == nil:
		if p.Request != nil && p.Request.Job != 0 {
			j.violateIn(p, OneFinalState, "was accepted as job %d, and never seen again", p.Request.Job)
		}
	case !r.Final():
		j.violateIn(p, OneFinalState, "never ended: it hangs in %s", r.Stage)
	case r.Ended == nil || (r.Stage == history.Failed) != (r.Failure != "") || (r.Failure != "" && len(r.Counts) > 0):
		j.violateIn(p, OneFinalState, "is %s with the reason %q and %d counts", r.Stage, r.Failure, len(r.Counts))
	default:
		j.neverChanged(p)
		j.everyReplicaAnswered(p)
	}
}

func (j *judge) neverChanged(p *Poll) {
	if p.Request != nil && p.Request.Job != 0 && p.Request.Job != p.Record.Job {
		j.violateIn(p, OneFinalState, "was accepted as job %d, and ran as job %d", p.Request.Job, p.Record.Job)
	}
	saidFinal := map[string]bool{}
	for _, s := range p.sightings {
		switch r := &s.Record; {
		case r.Job != p.Record.Job:
			j.violateIn(p, OneFinalState, "was requested once, and is both job %d and job %d", p.Record.Job, r.Job)
		case r.Final() && !reflect.DeepEqual(r, p.Record):
			j.violateIn(p, OneFinalState, "has two final records: %s gave another at %.2f s (%s %s, then %s %s)",
				s.Source, s.At, p.Record.Stage, p.Record.Fingerprint, r.Stage, r.Fingerprint)
		case !r.Final() && (saidFinal[s.Source] || s.Round > 0):
			j.violateIn(p, OneFinalState, "was final, and yet %s had it in %s at %.2f s", s.Source, r.Stage, s.At)
		case r.Committee != nil && !slices.Equal(r.Committee, p.Record.Committee):
			j.violateIn(p, OneFinalState, "has had two committees")
		}
		saidFinal[s.Source] = saidFinal[s.Source] || s.Record.Final()
	}
}

func (j *judge) everyReplicaAnswered(p *Poll) {
	for _, node := range j.history.Run.Nodes {
		if node.Kind != history.Ledger {
			continue
		}
		for round := 1; round <= 2; round++ {
			answered := slices.ContainsFunc(p.sightings, func(s history.Sighting) bool { return s.Source == node.Name && s.Round == round })
			if !answered && j.live[node.Name].contains(j.lastSighting) {
				j.violateIn(p, OneFinalState, "has no record from %s in round %d of asking", node.Name, round)
			}
		}
	}
}

// secrecy checks as much of promise 3 as shows in a record: the key was made by
// a threshold for this poll, and nothing was decrypted but its sum, after its close.
func (j *judge) secrecy(p *Poll) {
	r, group := p.Record, p.Group
	if r.Drawn != nil && distinct(r.Committee) != group.Committee {
		j.violateIn(p, Secrecy, "has %d different members, not %d", distinct(r.Committee), group.Committee)
	}
	if r.Keyed != nil && contributors(r.Dealings, r.Committee) < group.Threshold {
		j.violateIn(p, Secrecy, "has a key that fewer than %d members dealt", group.Threshold)
	}
	if slices.ContainsFunc(r.Dealings, func(d history.Contribution) bool { return d.At < r.Requested }) {
		j.violateIn(p, Secrecy, "has a dealing from before its request")
	}
	if slices.ContainsFunc(r.Shares, func(s history.Contribution) bool { return s.At < p.Closes-tolerance }) {
		j.violateIn(p, Secrecy, "has a decryption share from before its close")
	}
	if r.Sealed != nil && slices.ContainsFunc(r.Shares, func(s history.Contribution) bool { return s.At < *r.Sealed }) {
		j.violateIn(p, Secrecy, "has a decryption share from before its seal")
	}
	if len(p.Acknowledged) < group.MinBallots && (r.Closed != nil || len(r.Shares) > 0 || p.Complete()) {
		j.violateIn(p, Secrecy, "went to decryption with %d ballots; its minimum is %d", len(p.Acknowledged), group.MinBallots)
	}
	if p.Complete() && contributors(r.Shares, r.Committee) < group.Threshold {
		j.violateIn(p, Secrecy, "was decrypted by fewer than %d members", group.Threshold)
	}
}

func distinct(names []string) int {
	return len(slices.Compact(slices.Sorted(slices.Values(names))))
}

// contributors counts the different members among the contributions.
func contributors(contributions []history.Contribution, committee []string) int {
	var members []string
	for _, contribution := range contributions {
		if slices.Contains(committee, contribution.Member) {
			members = append(members, contribution.Member)
		}
	}
	return distinct(members)
}
