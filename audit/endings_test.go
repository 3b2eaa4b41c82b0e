package audit_test

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A stop is how far a poll came before it failed.
type stop struct {
	// milestones is how many it has of Drawn, Keyed, Sealed and Closed.
	milestones int
	voted      bool
}

var (
	stops = []stop{{0, false}, {1, false}, {2, false}, {2, true}, {3, false}, {3, true}, {4, false}, {4, true}}
	// endings is the table of docs/archives.md. Each fails only at the last deadline.
	endings = []struct {
		failure api.Failure
		stop
		absent []uint32
	}{
		{api.Failure_FAILURE_RANDOMNESS_TIMEOUT, stop{0, false}, nil},
		{api.Failure_FAILURE_KEYGEN_TIMEOUT, stop{1, false}, []uint32{1, 2}},
		{api.Failure_FAILURE_TOO_FEW_BALLOTS, stop{3, false}, nil},
		{api.Failure_FAILURE_DECRYPTION_TIMEOUT, stop{4, true}, []uint32{1, 2}},
		{api.Failure_FAILURE_CANCELLED, stop{0, false}, nil},
		{api.Failure_FAILURE_CANCELLED, stop{1, false}, nil},
		{api.Failure_FAILURE_CANCELLED, stop{2, false}, nil},
		{api.Failure_FAILURE_LEDGER_UNAVAILABLE, stop{0, false}, nil},
		{api.Failure_FAILURE_LEDGER_UNAVAILABLE, stop{1, false}, nil},
		{api.Failure_FAILURE_LEDGER_UNAVAILABLE, stop{3, true}, nil},
		{api.Failure_FAILURE_LEDGER_UNAVAILABLE, stop{4, true}, nil},
	}
)

// blemishes each make any ending wrong, unless they report that they do not apply to it.
var blemishes = map[string]func(*forgery) bool{
	"strangers absent": func(g *forgery) bool {
		g.job.Final.Absent = []uint32{7, 8}
		return true
	},
	"a member absent twice": func(g *forgery) bool {
		g.job.Final.Absent = []uint32{1, 2, 2}
		return true
	},
	"too early": func(g *forgery) bool {
		g.job.Final.TimeMs = g.job.Requested.TimeMs
		return g.job.Final.Failure != api.Failure_FAILURE_CANCELLED
	},
	"ballots with no key": func(g *forgery) bool {
		g.job.Final.Turnout = &api.Turnout{Ballots: 3, Weight: 3, Batches: 3}
		return g.job.Keyed == nil
	},
	"a request that is not admitted": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) { r.Spec.Threshold = r.Spec.Committee + 1 })
	},
	"groups of one voter": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) { r.Spec.Groups, r.Spec.GroupMinimum = []string{"a", "b"}, 1 })
	},
	"a title that drives a terminal": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) { r.Spec.Title = "\x1b[2J" })
	},
	"two groups of one name": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) { r.Spec.Groups, r.Spec.GroupMinimum = []string{"a", "a"}, 2 })
	},
	"labels and no scale": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) { r.Spec.Questions[0].Labels = []string{"good"} })
	},
	"a group minimum and no groups": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) { r.Spec.GroupMinimum = 2 })
	},
	"more on the roll than may vote": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) { r.Spec.RollSize = r.Spec.MaxVoters + 1 })
	},
	"a least weight beyond the most": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) { r.Spec.MinWeight = r.Spec.MaxWeight + 1 })
	},
	"opening at its close": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) { r.Spec.OpensMs = r.Spec.ClosesMs })
	},
	"no time for a key": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) { r.Spec.KeygenWindowMs = 99 })
	},
	"no registrar": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) { r.Spec.Registrar = nil })
	},
	"requested after its close": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) { r.TimeMs = r.Spec.ClosesMs })
	},
	"its own gateway at a script":  withOwnGateway("javascript:alert(1)", "own.example:7402"),
	"its own gateway with no port": withOwnGateway("https://own.example", "own.example"),
	"its own gateway left out": func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) {
			r.Spec.Gateways = []*api.Gateway{{Key: keyfile.Public(g.network.Treasury), Url: "https://own.example", Address: "own.example:7402"}}
		})
	},
}

func withOwnGateway(url, address string) func(*forgery) bool {
	return func(g *forgery) bool {
		return g.rerequest(func(r *api.Requested) {
			r.Spec.Gateways = []*api.Gateway{{Key: r.Gateways[0].Key, Url: url, Address: address}}
		})
	}
}

// end has the ledger fail the poll at its last deadline, as if it had come only so far.
func (g *forgery) end(failure api.Failure, at stop, absent []uint32) {
	g.fail(failure, absent...)
	job := g.job
	if !at.voted {
		g.batches, job.Final.Turnout, job.Closed.Turnout = nil, new(api.Turnout), new(api.Turnout)
		job.Final.BatchesSigned = make([]uint32, len(job.Drawn.Committee))
		g.lapse(1500, 0, 1) // the true release may name members as out of reach
		for name := range g.files {
			if strings.HasPrefix(name, "batches/") {
				g.remove(name)
			}
		}
	}
	if at.milestones < 4 {
		job.Closed, job.Sealed.TimeMs = nil, g.lastDeadline()
	}
	if at.milestones < 3 {
		job.Sealed = nil
	}
	if at.milestones < 2 {
		job.Keyed = nil
	}
	if at.milestones < 1 {
		job.Drawn, job.Final.BatchesSigned = nil, nil
	}
	if failure == api.Failure_FAILURE_CANCELLED {
		g.ending = g.byTheOrganiser(&api.Write{Action: &api.Write_Cancel{Cancel: &api.Cancel{Job: g.id}}})
	}
}

func (g *forgery) byTheOrganiser(write *api.Write) []*api.Signed {
	signed := must(records.SignWrite(g.network.Treasury, g.network.Genesis.ID(), time.Now(), write))
	return []*api.Signed{records.Abridge(keyfile.Public(g.network.Treasury), write, signed.Signature)}
}

// rerequest changes the request with its organiser's help. It reports whether no draw rests on the old one.
func (g *forgery) rerequest(change func(*api.Requested)) bool {
	change(g.job.Requested)
	digest := must(evidence.NewNetwork(g.network.Genesis)).RequestDigest(g.id, g.job.Requested)
	g.job.Requested.Digest = digest[:]
	g.request = g.byTheOrganiser(&api.Write{Action: &api.Write_Request{Request: g.job.Spec()}})
	return g.job.Drawn == nil
}

// testEveryEnding tries each failure at each stop, and each true ending with each blemish.
func (f *fixture) testEveryEnding(t *testing.T) {
	want := func(name string, g *forgery, verdict audit.Verdict) {
		t.Run(name, func(t *testing.T) {
			g.resign()
			if report := g.audit(t, audit.Full); report.Verdict != verdict {
				t.Errorf("got %s with %v, want %s", report.Verdict, report.Findings, verdict)
			}
		})
	}
	for number := range api.Failure_name {
		failure := api.Failure(number)
		if failure == api.Failure_FAILURE_UNSPECIFIED {
			continue
		}
		for _, at := range stops {
			g, verdict := f.forge(), audit.Faulty
			var absent []uint32
			for _, ending := range endings {
				if ending.failure == failure {
					absent = ending.absent
				}
				if ending.failure == failure && ending.stop == at {
					verdict = audit.OK
				}
			}
			g.end(failure, at, absent)
			want(fmt.Sprint(failure.Name(), at), g, verdict)
		}
	}
	for _, ending := range endings {
		for name, spoil := range blemishes {
			g := f.forge()
			g.end(ending.failure, ending.stop, ending.absent)
			if spoil(g) {
				want(fmt.Sprint(ending.failure.Name(), ending.stop, " with ", name), g, audit.Faulty)
			}
		}
	}
}

// testMembersOutOfReach has the only gateway say which members it could not reach, in a poll that got no ballots.
func (f *fixture) testMembersOutOfReach(t *testing.T) {
	const unreachable, tooFew = api.Failure_FAILURE_COMMITTEE_UNREACHABLE, api.Failure_FAILURE_TOO_FEW_BALLOTS
	network := seal.NewNetwork(f.network.Genesis)
	gateway := f.forge().gatewayKey()
	report := func(key ed25519.PrivateKey, members ...int) func(*forgery) {
		return func(g *forgery) { g.job.Sealed.Holds[0].Report = network.Report(key, g.job, members...) }
	}
	release := func(g *forgery) {
		g.job.Sealed.Holds[0] = &api.Hold{Release: network.Release(gateway, g.job, 0, time.UnixMilli(0), 1, 2)}
		g.job.Sealed.CutShort = false
	}
	for _, test := range []struct {
		name    string
		failure api.Failure
		absent  []uint32
		say     func(*forgery)
		want    []audit.Fault
	}{
		{"a report", unreachable, []uint32{1, 2}, report(gateway, 1, 2), nil},
		{"a release", unreachable, []uint32{1, 2}, release, nil},
		{"a report that leaves a threshold", tooFew, nil, report(gateway, 1), nil},
		{"a report by another", unreachable, []uint32{1, 2}, report(f.network.Treasury, 1, 2), faults(audit.WrongSeal)},
		{"a report that was added to", unreachable, []uint32{1, 2}, func(g *forgery) {
			report(gateway, 1)(g)
			g.job.Sealed.Holds[0].Report.Unreached |= 2
		}, faults(audit.WrongSeal)},
		{"a report passed off as a release", unreachable, []uint32{1, 2}, func(g *forgery) {
			g.job.Sealed.Holds[0], g.job.Sealed.CutShort = &api.Hold{Release: network.Report(gateway, g.job, 1, 2)}, false
		}, faults(audit.WrongSeal)},
		{"others blamed", unreachable, []uint32{1, 3}, report(gateway, 1, 2), faults(audit.BrokenRule)},
		{"too few blamed", unreachable, []uint32{1}, report(gateway, 1), faults(audit.BrokenRule)},
		{"the voters blamed", tooFew, nil, report(gateway, 1, 2), faults(audit.BrokenRule)},
	} {
		t.Run(test.name, func(t *testing.T) {
			g := f.forge()
			g.end(test.failure, stop{3, false}, test.absent)
			test.say(g)
			g.resign()
			tampering{want: test.want, quick: test.want != nil}.check(t, g)
		})
	}
}
