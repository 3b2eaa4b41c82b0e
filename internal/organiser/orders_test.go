package organiser

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// A person keeps every link that they were ever given, and tries them all.
type person struct {
	// Voter is as the organiser's list has them now, and listed is the address on the roll, if they are a member.
	roll.Voter
	listed string
	links  map[string]bool
	// ballots counts in the present motion.
	ballots int
}

// A society is the plain model of a standing roll. Its organiser is careless, and answers questions truthfully.
type society struct {
	*office
	lots   *rand.Rand
	front  string
	door   *Door
	people []*person
	number uint64
	moves  int
	// entries has the addresses of all who have been members during the present motion.
	entries map[string]bool
}

func TestOnePersonIsOneVoterInAnyOrder(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
				s := newSociety(wiredOfficeIn(t, n), seed)
				var checks []func()
				for range 2 {
					checks = append(checks, s.holdMotion())
					for _, check := range checks { // a motion's list stands, whatever becomes of the roll
						check()
					}
				}
			})
		})
	}
}

// newSociety has names on the roll only with an even seed.
func newSociety(o *office, seed uint64) *society {
	s, file := &society{office: o, lots: rand.New(rand.NewPCG(seed, 0))}, "name,email\n"
	for i := range 10 {
		p := &person{Voter: roll.Voter{Email: address(i), Weight: 1}, links: map[string]bool{}}
		if seed%2 == 0 {
			p.Name = fmt.Sprint("Member ", i)
		}
		if s.people = append(s.people, p); i < 6 {
			p.listed, file = p.Email, file+p.Name+","+p.Email+"\n"
		}
	}
	o.must(o.Import(o.id, "list.csv", []byte(file)))
	s.front = o.makeRollCalmly()
	s.door = o.doorTo(o.db.Path())
	return s
}

func (s *society) holdMotion() (check func()) {
	id := s.motion(s.front)
	s.id = id
	s.must(s.launching(s.Context()))
	s.number = s.await(isOpen).Number
	s.entries = map[string]bool{}
	for _, p := range s.people {
		p.ballots = 0
	}
	acts := []func(*person){s.add, s.add, s.remove, s.remove, s.move, s.move, s.replace, s.update, s.signIn, s.cast, s.cast}
	for range 50 {
		s.handOutLinks()
		acts[s.lots.IntN(len(acts))](s.people[1+s.lots.IntN(len(s.people)-1)]) // the first stays, so that there is a roll
	}
	s.handOutLinks()
	want := Turnout{Voters: len(s.entries)}
	for _, p := range s.people {
		if s.cast(p); p.listed != "" && p.ballots == 0 {
			s.Errorf("%s is a member, and cannot vote", p.listed)
		}
		want.Voted += p.ballots
	}
	s.await(func(status Status) bool { return status.Voted == want.Voted })
	s.must(s.CloseNow(s.Context(), id))
	s.await(func(Status) bool { return s.poll().IsOver() })
	return func() {
		status, err := s.Status(id)
		all, allErr := s.Voters(id, "all", "")
		voted, votedErr := s.Voters(id, "voted", "")
		if s.must(errors.Join(err, allErr, votedErr)); status.Turnout != want || len(all) != want.Voters || len(voted) != want.Voted {
			s.Errorf("poll %d has %+v, and lists %d of %d; want %+v", status.Number, status.Turnout, len(voted), len(all), want)
		}
	}
}

// handOutLinks also holds the roll to the model.
func (s *society) handOutLinks() {
	members, err := s.Voters(s.front, "all", "")
	s.must(err)
	unclaimed := len(members)
	for _, p := range s.people {
		at := slices.IndexFunc(members, func(v Voter) bool { return v.Email == p.listed })
		if (at >= 0) != (p.listed != "") {
			s.Fatalf("the roll lacks %q", p.listed)
		}
		if at >= 0 {
			link, err := s.Link(s.front, members[at].ID)
			s.must(err)
			p.links[link], s.entries[p.listed], unclaimed = true, true, unclaimed-1
		}
	}
	if unclaimed != 0 {
		s.Fatalf("the roll has %d too many: %v", unclaimed, members)
	}
}

// amend reports whether the edit was made. At times its reply is lost, and the desk is restarted.
func (s *society) amend(edit rollchange.Request) bool {
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	s.stop()
	s.lost = cancel
	s.deaf.Store(s.lots.IntN(4) == 0)
	err := s.Amend(ctx, s.front, edit)
	s.deaf.Store(false)
	if s.restart(); ctx.Err() != nil {
		s.await(func(Status) bool { return !s.poll().IsBeingAmended() })
		return true
	}
	if _, isRefused := errors.AsType[rollchange.Error](err); !isRefused {
		s.must(err)
	}
	return err == nil
}

func (p *person) isNew() bool { return len(p.links) == 0 }

func (s *society) add(p *person) {
	if p.Name == "" && p.listed != "" { // under a new address, nothing could tell them from a stranger
		return
	}
	if s.amend(rollchange.Request{Join: roll.Roll{p.Voter}, AreNew: true, DifferentPeople: p.isNew()}) {
		p.listed = p.Email
	} else if p.isNew() {
		s.Fatalf("%s is new, and was refused", p.Email)
	}
}

func (s *society) remove(p *person) {
	if p.listed != "" && !s.amend(rollchange.Request{Leave: []string{p.listed}}) {
		s.Fatalf("%s cannot leave", p.listed)
	}
	p.listed = ""
}

func (s *society) move(p *person) {
	s.moves++
	p.Email = fmt.Sprintf("moved%d@example.org", s.moves)
}

func (s *society) replace(p *person) {
	if p.listed != "" && s.amend(rollchange.Request{Renew: &rollchange.Renewal{Who: p.listed, Email: p.Email}}) {
		delete(s.entries, p.listed)
		p.listed = p.Email
	}
}

// update gives the whole list, in which this person joins or leaves.
func (s *society) update(changed *person) {
	stays := func(p *person) bool { return (p.listed != "") != (p == changed) }
	edit := rollchange.Request{IsWhole: true, Many: true}
	for _, p := range s.people {
		if stays(p) {
			edit.Join = append(edit.Join, p.Voter)
		}
	}
	if !s.amend(edit) {
		return
	}
	for _, p := range s.people {
		if stays(p) {
			p.listed = p.Email
		} else {
			p.listed = ""
		}
	}
}

func (s *society) signIn(p *person) {
	admission, err := s.door.Admit(visitor(fmt.Sprint(slices.Index(s.people, p)), p.Email))
	if err == nil {
		p.links[admission.Link] = true
	} else if p.listed == p.Email {
		s.Errorf("%s cannot sign in: %v", p.Email, err)
	}
}

func (s *society) cast(p *person) {
	for _, link := range slices.Sorted(maps.Keys(p.links)) {
		if s.voteIn(s.number, link) != nil {
			continue
		}
		if p.ballots++; p.ballots > 1 || p.listed == "" {
			s.Fatalf("%s, listed as %q, has cast ballot %d", p.Email, p.listed, p.ballots)
		}
	}
}
