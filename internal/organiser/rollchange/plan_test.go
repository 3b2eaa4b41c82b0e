package rollchange

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

var registrar = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// A club stands in for the store and the ledger of a roll with one open poll.
type club struct {
	Roll
	members []Member
}

// forBothKinds gives a test the same voters on a poll's own roll, and on a standing one.
func forBothKinds(t *testing.T, voters roll.Roll, test func(*testing.T, *club)) {
	for _, kind := range []string{"own", "standing"} {
		t.Run(kind, func(t *testing.T) {
			size := uint32(len(voters))
			spec := &api.JobSpec{Version: records.Version, RollSize: size, MaxVoters: size + 20, MaxWeight: voters.Weight() + 1000}
			if groups := voters.GroupNames(); groups != nil {
				spec.Breakdowns = []*api.Breakdown{{Groups: groups}}
			}
			c := &club{Roll{State: new(State), Job: &api.Job{Id: 1, Requested: &api.Requested{Spec: spec}}, Registrar: registrar}, slices.Collect(Numbered(voters, 0, nil))}
			c.Ledger = Ledger{Size: size, Digest: c.DigestOf(registrar, c.members)}
			if kind == "standing" {
				heads := NewHeadcount(registrar, spec.Breakdowns)
				for _, v := range c.members {
					heads.Add(v)
				}
				c.Standing, c.Ledger.Digest, c.Open = new(Standing), heads.Digest(), []OpenPoll{{Number: 2, Spec: spec}}
			}
			test(t, c)
		})
	}
}

func (c *club) plan(request Request) (Plan, error) {
	c.Members = slices.Values(c.members)
	return c.Plan(request)
}

// change carries a request out, and returns what stands in its way, or 0.
func (c *club) change(t *testing.T, request Request) Obstacle {
	t.Helper()
	plan, err := c.plan(request)
	if refusal, ok := errors.AsType[Error](err); ok {
		return refusal.Obstacle
	} else if err != nil {
		t.Fatal(err)
	}
	var changed []Member
	former := &c.Corrected
	if a := plan.Amendment; a != nil {
		changed, former = a.Members, &c.Standing.Former
		for _, step := range a.Steps {
			c.Ledger.Note(step.Change, Raised(changed))
		}
	} else {
		for v := range plan.Issuing.Members() {
			v.Generation = plan.Issuing.Generation()
			changed = append(changed, v)
		}
		c.Ledger.Note(plan.Issuing.Change, plan.Issuing.Raised())
	}
	for _, v := range changed {
		if int(v.ID) == len(c.members) {
			c.members = append(c.members, v)
		}
		former.Note(c.members[v.ID], v.Voter)
		c.members[v.ID] = v
	}
	return 0
}

func addressOf(n int) string { return fmt.Sprintf("v%d@example.org", n) }

// crowd has so many voters, with addresses from first on.
func crowd(first, n int, weight uint64, group string) (voters roll.Roll) {
	for i := range n {
		voters = append(voters, roll.Voter{Email: addressOf(first + i), Weight: weight, Group: group})
	}
	return voters
}

func (c *club) want(t *testing.T, want Obstacle, request Request) {
	t.Helper()
	_, err := c.plan(request)
	if refusal, _ := errors.AsType[Error](err); refusal.Obstacle != want || (want == 0 && err != nil) {
		t.Errorf("%+v gives %v, and not %v", request, err, Error{Obstacle: want})
	}
}

func TestLatecomersAmongUnequalWeightsTakeConsent(t *testing.T) {
	forBothKinds(t, slices.Concat(crowd(0, 5, 1, "North"), crowd(5, 5, 2, "North"), crowd(10, 5, 1, "South")), func(t *testing.T, c *club) {
		c.want(t, Exposed, Request{Join: crowd(20, 1, 2, "South")})
		c.want(t, 0, Request{Join: crowd(20, 1, 2, "South"), VotesMayShow: true})
		c.want(t, Exposed, Request{Join: crowd(20, 1, 2, "north")})
		c.want(t, Exposed, Request{Join: crowd(20, 5, 9, "South")})
		c.want(t, InNoGroup, Request{Join: crowd(20, 1, 1, "East")})
	})
}

func TestOneDistinctiveVoterAdmitsNoOther(t *testing.T) {
	forBothKinds(t, slices.Concat(crowd(0, 5, 100, ""), crowd(5, 5, 200, ""), crowd(10, 1, 300, "")), func(t *testing.T, c *club) {
		for weight, want := range map[uint64]Obstacle{37: Exposed, 300: Exposed, 200: Exposed} {
			c.want(t, want, Request{Join: crowd(20, 1, weight, "")})
		}
		c.Job.Spec().VotesMayShow = true // a poll that was made with such weights does not ask again
		c.want(t, 0, Request{Join: crowd(20, 1, 37, "")})
	})
}

func TestAnOpenPollTakesNoMoreThanItCounts(t *testing.T) {
	forBothKinds(t, crowd(0, 5, 1, ""), func(t *testing.T, c *club) {
		tooMany, tooHeavy := NoSpareNumber, TooHeavy
		if c.Standing != nil {
			tooMany, tooHeavy = OpenPollFull, OpenPollFull
		}
		c.want(t, 0, Request{Join: crowd(5, 20, 50, ""), VotesMayShow: true})
		c.want(t, tooMany, Request{Join: crowd(5, 21, 1, "")})
		c.want(t, tooHeavy, Request{Join: crowd(5, 1, 1001, ""), VotesMayShow: true})
	})
}

func TestACopyThatHasMissedAChangeAddsNobody(t *testing.T) {
	forBothKinds(t, crowd(0, 5, 1, ""), func(t *testing.T, c *club) {
		old := slices.Clone(c.members)
		c.change(t, Request{Renew: &Renewal{Who: addressOf(1), Email: addressOf(9)}})
		c.members, c.Ledger.Vouched = old, nil
		if _, err := c.plan(Request{Join: crowd(9, 1, 1, ""), DifferentPeople: true}); err == nil {
			t.Error("one address gets two numbers")
		}
	})
}

func TestALinkIsNotMovedToAnotherSpellingOfAMembersMailbox(t *testing.T) {
	voters := roll.Roll{{Name: "Ann Ash", Email: "annash@gmail.com", Weight: 1}, {Name: "Bo Ash", Email: "bo@example.org", Weight: 1}, {Email: "cy@bücher.example", Weight: 1}}
	forBothKinds(t, voters, func(t *testing.T, c *club) {
		for email, want := range map[string]Obstacle{
			"ann.ash@gmail.com":        AddressTaken,
			"AnnAsh@googlemail.com":    AddressTaken,
			"cy@xn--bcher-kva.example": AddressTaken,
			"annash+bo@gmail.com":      0, // as a household does
		} {
			c.want(t, want, Request{Renew: &Renewal{Who: "bo@example.org", Email: email}})
		}
		c.want(t, 0, Request{Renew: &Renewal{Who: "annash@gmail.com", Email: "ann.ash@gmail.com"}})
	})
}

// The organiser is careless, and answers doubts truthfully. People move, and are asked for under any address that they have had.
func TestOnePersonHasOneNumberInAnyOrder(t *testing.T) {
	for seed := range uint64(100) {
		const people, first = 12, 4
		name := func(person int) string { return fmt.Sprint("Member ", person) }
		voters := crowd(0, first, 1, "")
		for i := range voters {
			voters[i].Name = name(i)
		}
		forBothKinds(t, voters, func(t *testing.T, c *club) {
			lots, addresses := rand.New(rand.NewPCG(seed, 0)), map[int][]string{}
			for step := range 60 {
				person := lots.IntN(people)
				if addresses[person] == nil || lots.IntN(3) == 0 {
					addresses[person] = append(addresses[person], addressOf(person+people*len(addresses[person])))
				}
				email := addresses[person][lots.IntN(len(addresses[person]))]
				at := slices.IndexFunc(c.members, func(v Member) bool { return v.Name == name(person) })
				if at >= 0 && lots.IntN(2) == 0 {
					before := c.members[at]
					refusal := c.change(t, Request{Renew: &Renewal{Who: before.Email, Email: email}})
					if now := c.members[at]; refusal != 0 || now.Email != email || now.Serial != before.Serial || now.Generation <= before.Generation {
						t.Fatalf("seed %d, step %d: %+v became %+v, with obstacle %d", seed, step, before, now, refusal)
					}
					continue
				}
				refusal := c.change(t, Request{Join: roll.Roll{{Name: name(person), Email: email, Weight: 1}}, AreNew: true, DifferentPeople: at < 0})
				if (refusal == 0) != (at < 0) {
					t.Fatalf("seed %d, step %d: %s is at %d, and adding them meets obstacle %d", seed, step, name(person), at, refusal)
				}
			}
		})
	}
}

// A command of version 3.1 stored this text's digest, by which it knows its own unfinished change.
func TestARequestIsWrittenAsBefore(t *testing.T) {
	text, err := json.Marshal(Request{Renew: &Renewal{Who: "a"}, NoGroups: true, First: new(uint32(1)), Check: func(roll.Roll) error { return nil }})
	const want = `{"Join":null,"Leave":null,"Renew":{"Who":"a","Email":"","Group":"","Weight":0},"IsWhole":false,"NoWeights":false,"VotesMayShow":false,"Many":false}`
	if string(text) != want {
		t.Errorf("got %s, %v", text, err)
	}
}
