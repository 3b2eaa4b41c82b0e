package organiser

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/mailbox"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// A shareholder keeps every pass that they were ever given, with whose vote it was.
type shareholder struct {
	roll.Voter
	isMember bool
	holder   *shareholder
	passes   map[string]*shareholder
	hasVoted bool
}

// A company is the plain model of proxies: a member's one vote is in their holder's hands if they have one, and otherwise in their own.
type company struct {
	society
	all []*shareholder
	// isOver says that the meeting has ended, and no giver has a link again yet.
	isOver bool
}

const mostHeld = 2

func TestOneMemberHasOneVoteWhoeverHoldsIt(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
				c := newCompany(wiredOfficeIn(t, n), seed)
				for range 2 {
					c.holdMotion(false)
				}
				c.holdMotion(true)
			})
		})
	}
}

// newCompany has member numbers with an even seed, and then everybody has the same name and address.
func newCompany(o *office, seed uint64) *company {
	c, file := &company{society: society{office: o, lots: rand.New(rand.NewPCG(seed, 1))}}, "name,email,no\n"
	for i := range 8 {
		p := &shareholder{Voter: roll.Voter{Name: fmt.Sprint("Member ", i), Email: address(i), Weight: 1}, isMember: i < 6, passes: map[string]*shareholder{}}
		if seed%2 == 0 {
			p.Name, p.Email, p.MemberNo = "Ann Berg", address(0), fmt.Sprint("00", i)
		}
		if c.all = append(c.all, p); p.isMember {
			file += p.Name + "," + p.Email + "," + p.MemberNo + "\n"
		}
	}
	o.must(o.Import(o.id, "list.csv", []byte(file)))
	o.draftRoll()
	if seed%2 == 0 {
		o.must(o.SetReading(o.id, Reading{Layout: roll.Layout{Header: true, Name: 1, Email: 2, Member: 3}}))
	}
	o.run()
	o.must(o.launching(o.Context()))
	o.await(isOpen)
	c.front = o.id
	o.must(o.CapProxies(c.front, mostHeld))
	return c
}

func (c *company) holdMotion(meetingsEnd bool) {
	c.id = c.motion(c.front)
	c.must(c.launching(c.Context()))
	c.number = c.await(isOpen).Number
	for _, p := range c.all {
		p.hasVoted = false
	}
	acts := []func(p, other *shareholder){c.give, c.give, c.give, c.give, c.withdraw, c.join, c.join, c.leave, c.replace, c.cast, c.cast}
	if meetingsEnd {
		acts = append(acts, c.endMeeting, c.endMeeting)
	}
	for range 40 {
		c.handOut()
		acts[c.lots.IntN(len(acts))](c.all[1+c.lots.IntN(len(c.all)-1)], c.all[c.lots.IntN(4)]) // the first stays, so that there is a roll
	}
	if c.lots.IntN(2) == 0 {
		c.handOut()
		c.must(c.EndProxies(c.Context(), c.front))
		for _, p := range c.all {
			p.holder = nil
		}
	}
	c.handOut()
	voted := 0
	for _, p := range c.all {
		c.cast(p, nil)
	}
	for _, p := range c.all {
		if p.hasVoted {
			voted++
		}
	}
	c.await(func(s Status) bool { return s.Voted >= voted })
	c.must(c.CloseNow(c.Context(), c.id))
	if counted := c.await(func(Status) bool { return c.poll().IsOver() }).Voted; counted != voted {
		c.Errorf("%d ballots were counted, and %d members' votes cast", counted, voted)
	}
}

func (c *company) heldBy(holder *shareholder) (givers []*shareholder) {
	return slices.DeleteFunc(slices.Clone(c.all), func(p *shareholder) bool { return p.holder != holder })
}

// handOut gives each member their link, and holds what is in it to the model.
func (c *company) handOut() {
	members, err := c.Voters(c.front, "all", "")
	c.must(err)
	owner := map[uint32]*shareholder{}
	for _, v := range members {
		owner[v.Serial] = c.all[slices.IndexFunc(c.all, func(p *shareholder) bool { return p.Who() == v.Who() })]
	}
	for _, v := range members {
		p := owner[v.Serial]
		link, err := c.Link(c.front, v.ID)
		if !p.isMember || errors.Is(err, store.ErrProxyGiven) != (p.holder != nil) {
			c.Fatalf("the link of %+v gives %v", p, err)
		}
		if p.holder != nil {
			continue
		}
		c.must(err)
		_, fragment, _ := strings.Cut(link, "#")
		parts := strings.Split(fragment, organising.ProxyMark)
		for _, part := range parts {
			text, _, _ := strings.Cut(part, "~")
			pass, err := client.ParsePass(text)
			c.must(err)
			p.passes[text] = owner[pass.Serial]
		}
		if len(parts) != 1+len(c.heldBy(p)) {
			c.Fatalf("%s holds %d proxies, and their link has %d passes", p.Who(), len(c.heldBy(p)), len(parts))
		}
	}
}

func (c *company) delegate(g rollchange.Delegation) bool {
	dated, err := c.Dated(c.front, g)
	c.must(err)
	return c.amend(rollchange.Request{Delegate: dated})
}

func (c *company) give(giver, holder *shareholder) {
	isAllowed := giver.isMember && holder.isMember && giver != holder && holder.holder == nil && len(c.heldBy(giver)) == 0 && len(c.heldBy(holder)) < mostHeld
	if giver == holder {
		return
	}
	if made := c.delegate(rollchange.Delegation{Giver: giver.Who(), Holder: holder.Who()}); made != (isAllowed || giver.holder == holder) {
		c.Fatalf("the proxy of %+v to %+v: made is %v", giver, holder, made)
	} else if made {
		giver.holder = holder
	}
}

func (c *company) withdraw(giver, _ *shareholder) {
	if c.delegate(rollchange.Delegation{Giver: giver.Who()}) != giver.isMember {
		c.Fatalf("the withdrawal of %+v", giver)
	}
	giver.holder = nil
}

func (c *company) join(p, _ *shareholder) {
	if c.amend(rollchange.Request{Join: roll.Roll{p.Voter}, AreNew: true, DifferentPeople: true}) == p.isMember {
		c.Fatalf("the joining of %+v", p)
	}
	p.isMember = true
}

func (c *company) leave(p, _ *shareholder) {
	if p.isMember && !c.amend(rollchange.Request{Leave: []string{p.Who()}}) {
		c.Fatalf("%s cannot leave", p.Who())
	}
	for _, giver := range c.heldBy(p) {
		giver.holder = nil
	}
	p.isMember, p.holder = false, nil
}

// replace is for a stolen link, so nothing that it had may vote.
func (c *company) replace(_, p *shareholder) {
	if !p.isMember || p.holder != nil {
		return
	}
	if !c.amend(rollchange.Request{Renew: &rollchange.Renewal{Who: p.Who()}}) {
		c.Fatalf("the link of %s cannot be replaced", p.Who())
	}
	for _, pass := range slices.Sorted(maps.Keys(p.passes)) {
		if c.voteIn(c.number, organising.VotePath+pass) == nil {
			c.Fatalf("the thief of %s's link has voted for %s", p.Who(), p.passes[pass].Who())
		}
	}
	clear(p.passes)
}

// endMeeting lets the time come with no desk running, so that only the ledger can end the proxies. One member votes just before.
func (c *company) endMeeting(_, early *shareholder) {
	if !slices.ContainsFunc(c.all, func(p *shareholder) bool { return p.holder != nil }) {
		return
	}
	ends := time.Now().Add(time.Minute)
	if !c.amend(rollchange.Request{MoveMeetingEnd: ends.UnixMilli()}) {
		c.Fatal("the meeting's end cannot be moved")
	}
	c.stop()
	c.cast(early, nil)
	time.Sleep(time.Until(ends))
	c.isOver = true
	if c.Amend(c.Context(), c.front, rollchange.Request{MoveMeetingEnd: ends.Add(time.Hour).UnixMilli()}) == nil {
		c.Fatal("proxies that had ended have a later end")
	}
	for _, p := range c.all {
		c.cast(p, nil)
	}
	c.isOver = false
	c.restart()
	c.await(func(Status) bool {
		all, err := c.Proxies(c.front)
		return err == nil && len(all.Held) == 0 && !c.poll().IsBeingAmended()
	})
	for _, p := range c.all {
		p.holder = nil
	}
}

// cast tries all that somebody has ever had. They must cast just the votes that are in their hands and not yet cast.
func (c *company) cast(p, _ *shareholder) {
	due := map[*shareholder]bool{}
	for _, owner := range c.all {
		if owner.isMember && !owner.hasVoted && ((owner.holder == p && !c.isOver) || (owner == p && p.holder == nil)) {
			due[owner] = true
		}
	}
	for _, pass := range slices.Sorted(maps.Keys(p.passes)) {
		if owner := p.passes[pass]; c.voteIn(c.number, organising.VotePath+pass) == nil {
			if !due[owner] {
				c.Fatalf("%s has cast the vote of %+v", p.Who(), owner)
			}
			delete(due, owner)
			owner.hasVoted = true
		}
	}
	for owner := range due {
		c.Fatalf("%s cannot cast the vote of %s", p.Who(), owner.Who())
	}
}

func TestProxiesEndWithTheMeeting(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front, ctx := o.makeRollCalmly(), context.Background()
		give := rollchange.Delegation{Giver: "Cy Lée", Holder: "bo@example.org", EndsMs: time.Now().Add(10 * time.Minute).UnixMilli()}
		written := o.poll().Plan
		written.Questions, written.Closes, written.MinBallots = []plan.Question{{Text: "Next year?", Kind: "motion"}}, "2h", 1
		other, err := o.NewDraftOn(front, written)
		o.must(err)
		o.must(o.Launch(ctx, other, funds))
		o.must(o.AwaitOpening(ctx, other))
		if refusal, _ := errors.AsType[rollchange.Error](o.Delegate(ctx, front, give)); refusal.Obstacle != rollchange.OtherPollOpen {
			t.Fatalf("with another poll open: %v", refusal)
		}
		own, err := o.Link(front, 2)
		o.must(err)
		give.OtherPollsToo = true
		o.must(o.Delegate(ctx, front, give))
		link, err := o.Link(front, 1)
		o.must(err)
		_, proxy, _ := strings.Cut(link, organising.ProxyMark)
		proxy, _, _ = strings.Cut(proxy, "~")

		time.Sleep(10 * time.Minute)
		o.await(func(Status) bool {
			all, err := o.Proxies(front)
			return err == nil && len(all.Held) == 0
		})
		status, err := o.Status(other)
		o.must(err)
		if o.voteIn(status.Number, organising.VotePath+proxy) == nil || o.voteIn(status.Number, own) == nil {
			t.Error("an ended link has voted")
		}
		own, err = o.Link(front, 2)
		o.must(errors.Join(err, o.voteIn(status.Number, own)))
	})
}

func TestAMotionClosesBeforeItsProxiesEnd(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front, ctx := o.makeRollCalmly(), o.Context()
		o.must(o.Delegate(ctx, front, rollchange.Delegation{Giver: "Cy Lée", Holder: "bo@example.org", EndsMs: time.Now().Add(time.Minute).UnixMilli()}))
		o.id = o.motion(front)
		if err := o.Launch(ctx, o.id, funds); err == nil || !strings.Contains(err.Error(), "about to end") {
			t.Fatalf("a motion in the meeting's last minute: %v", err)
		}
		ends := time.Now().Add(10 * time.Minute)
		o.must(errors.Join(o.MoveMeetingEnd(ctx, front, ends.UnixMilli()), o.Launch(ctx, o.id, funds)))
		if o.await(isOpen); !o.poll().Closes().Equal(ends.Truncate(time.Second)) {
			t.Errorf("it closes at %v, and the meeting ends at %v", o.poll().Closes(), ends)
		}
		later := ends.Add(time.Minute)
		if err := o.Extend(ctx, o.id, later); err == nil || !strings.Contains(err.Error(), "proxies") {
			t.Fatalf("a motion that outlasts its proxies: %v", err)
		}
		o.must(errors.Join(o.MoveMeetingEnd(ctx, front, later.UnixMilli()), o.Extend(ctx, o.id, later)))
	})
}

// The desk reads all its rows, and then tends one after another.
func TestARowThatWasReadBeforeAProxyDoesNotEndIt(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front := o.makeRollCalmly()
		before, err := o.db.Polls.Get(front)
		o.must(err)
		o.must(o.Delegate(o.Context(), front, rollchange.Delegation{Giver: "Cy Lée", Holder: "bo@example.org"}))
		o.tend(o.Context(), before)
		if all, err := o.Proxies(front); err != nil || len(all.Held) != 1 {
			t.Errorf("the proxies are %+v: %v", all, err)
		}
	})
}

func TestMailGoesInEachLanguageAndProxiesToTheirHolder(t *testing.T) {
	o, _ := newLoneOffice(t)
	o.must(o.Import(o.id, "list.csv", []byte("no,name,email,lang,Branch\n1,Ann,ann@example.org,FR,Quai\n2,Bo,bo@example.org,en,Dock\n3,Cy,cy@example.org,cy,Pier\n")))
	o.draftRoll()
	o.must(o.SaveDraft(o.id, plan.Poll{Title: "Club", Committee: 3, Language: "en", Translations: organising.Phrasebook{"fr-CA": {"Club": "Le cercle"}}}))
	o.must(o.SetReading(o.id, Reading{Layout: roll.Layout{Header: true, Member: 1, Name: 2, Email: 3, Language: 4}}))
	o.run()
	o.must(o.launching(o.Context()))
	wording := o.await(isOpen).Wording
	wording.In = map[string]Wording{"cy": {Invitation: Text{Subject: "Croeso {member}", Body: "{Branch} {link}"}}}
	o.must(o.Outbox.SetWording(o.id, wording))
	box := o.mailbox(func(mailbox.Message) error { return nil })
	seen := len(box.Messages())
	// next returns what has come once so many more messages have, by address.
	next := func(count int) map[string]mailbox.Message {
		o.await(func(s Status) bool { return len(box.Messages()) >= seen+count && !s.HasMailToSend() })
		byAddress := map[string]mailbox.Message{}
		all := box.Messages()
		slices.SortFunc(all, func(a, b mailbox.Message) int { return a.Time.Compare(b.Time) })
		for _, m := range all[seen:] {
			byAddress[m.To[strings.LastIndexAny(m.To, "< ")+1:][:2]] = m
		}
		if seen += count; len(all) != seen {
			t.Fatalf("got %+v", all)
		}
		return byAddress
	}
	o.must(o.Outbox.Invite(o.id))
	if got := next(3); got["an"].Subject != "Votre lien de vote : Le cercle" || got["bo"].Subject != "Your voting link: Club" || got["cy"].Subject != "Croeso 3" || !strings.HasPrefix(got["cy"].Body, "Pier http") {
		t.Errorf("got %+v", got)
	}
	o.must(o.Delegate(o.Context(), o.id, rollchange.Delegation{Giver: "2", Holder: "1"}))
	if m := next(1)["an"]; !strings.Contains(m.Body, "procuration :\nBo") && !strings.Contains(m.Body, "procuration :\r\nBo") || !strings.Contains(m.Link(), organising.ProxyMark) {
		t.Errorf("the holder got %+v", m)
	}
	if err := o.Outbox.Resend(o.id, 1); !errors.Is(err, store.ErrProxyGiven) {
		t.Errorf("sending the giver their link again: %v", err)
	}
	if _, err := o.doorTo(o.db.Path()).Admit(visitor("bo", "bo@example.org")); !errors.Is(err, errProxyGiven) {
		t.Errorf("the giver signs in: %v", err)
	}
	o.must(o.EndProxies(o.Context(), o.id))
	if m := next(1)["bo"]; m.Link() == "" {
		t.Errorf("the giver got %+v", m)
	}
}

func TestAHolderIsRemindedWhileAProxysVoteIsDue(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		front, ctx := o.makeRollCalmly(), o.Context()
		o.id = o.motion(front)
		o.must(o.Launch(ctx, o.id, funds))
		number := o.await(isOpen).Number
		reminded := func() (count int64) {
			o.must(o.db.Transact(func(tx *store.Tables) (err error) {
				if count, err = tx.Messages.QueueReminders(o.id); err == nil {
					err = tx.Messages.DropWaiting(o.id)
				}
				return err
			}))
			return count
		}
		o.must(errors.Join(o.voteIn(number, o.link(0)), o.voteIn(number, o.link(1))))
		o.must(o.Delegate(ctx, front, rollchange.Delegation{Giver: "Cy Lée", Holder: "bo@example.org"}))
		awaitVoters := func(count int) {
			o.await(func(Status) bool {
				voted, err := o.Voters(o.id, "voted", "")
				return err == nil && len(voted) == count
			})
		}
		if awaitVoters(2); reminded() != 1 {
			t.Error("the holder, who has cast only their own vote, is not reminded")
		}
		_, proxy, _ := strings.Cut(o.link(1), organising.ProxyMark)
		proxy, _, _ = strings.Cut(proxy, "~")
		o.must(o.voteIn(number, organising.VotePath+proxy))
		if awaitVoters(3); reminded() != 0 {
			t.Error("the holder is reminded with no vote left to cast")
		}
	})
}
