package organiser

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

func TestARestoreBringsBackNoOutdatedReturn(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		o.config.Render = func(*observing.Result) (map[string][]byte, error) { return nil, nil }
		o.config.RenderElection = func(*election.Election, []*observing.Result, error) (map[string][]byte, error) {
			return map[string][]byte{"txt": []byte("the winners")}, nil
		}
		o.draftElection()
		written := twoRegions()
		written.Paper, written.Contests = true, written.Contests[:1]
		o.must(o.SaveDraft(o.id, written))
		o.open()
		atLaunch := o.backedUp()
		o.must(o.voteIn(o.poll().Number, o.link(0)))
		o.await(func(Status) bool { return o.CloseNow(o.Context(), o.id) == nil })
		o.await(func(s Status) bool { return s.HasResult })
		o.stop()
		desk := func() *PaperDesk {
			desk, err := o.Paper(o.id)
			o.must(err)
			return desk
		}
		strike := func(senders ...string) { o.must(desk().StrikeOff([]byte(strings.Join(senders, "\n")))) }
		sign := func(papers int) {
			state, err := desk().State()
			o.must(err)
			count := &state.Counts[0]
			count.Papers, count.Questions[0].Options[0].Total, count.Questions[0].Options[1].Total = fmt.Sprint(papers), "0", fmt.Sprint(papers)
			o.must(o.AddPaper(o.Context(), o.id, state.Counts))
		}
		restore := func(backup []byte, wantOutdated bool) {
			o.Helper()
			o.restoreFrom(backup)
			state, err := desk().State()
			o.must(err)
			if _, err := o.Result(o.id, "txt"); state.Outdated != wantOutdated || (err == ErrListChanged) != wantOutdated {
				o.Errorf("the count is outdated: %v, and the result gives %v", state.Outdated, err)
			}
		}
		strike(address(1))
		sign(1)
		early := o.backedUp()
		restore(early, false)

		strike(address(1), address(3))
		restore(early, true)
		strike(address(1), address(3))
		sign(2)
		restore(early, true)
		restore(early, true)
		strike(address(1), address(3))
		sign(2)
		restore(o.backedUp(), false)

		o.restoreFrom(atLaunch)
		restore(early, true)
		strike(address(1)) // which the outdated count went by
		_, err := o.Result(o.id, "txt")
		o.refused(err, "Sign the count again")
	})
}

func TestARestoreKeepsThatAMeetingLackedItsQuorum(t *testing.T) {
	inClub(t, func(o *office, _ *bubble.Network) {
		o.config.Render = func(r *observing.Result) (map[string][]byte, error) {
			return map[string][]byte{"txt": []byte("Carried. " + r.Inquorate)}, nil
		}
		front := o.makeRollCalmly()
		o.must(o.SetMeetingQuorum(front, store.MeetingQuorum{Written: "1"}))
		o.must(o.CheckIn(front, 0, true))
		o.id = o.motion(front)
		onTheAgenda := o.backedUp()
		o.must(o.launching(o.Context()))
		o.await(isOpen)
		whileOpen := o.backedUp()
		o.must(o.voteIn(o.poll().Number, o.link(0)))
		o.must(o.CheckIn(front, 0, false))
		o.await(func(Status) bool { return o.CloseNow(o.Context(), o.id) == nil })
		o.await(func(s Status) bool { return s.HasResult })

		for _, backup := range [][]byte{whileOpen, onTheAgenda} {
			o.stop()
			if o.restoreFrom(backup); o.poll().Number == 0 {
				o.must(o.launching(o.Context()))
			}
			o.run()
			o.await(func(s Status) bool { return s.HasResult })
			if text, err := o.Result(o.id, "txt"); !strings.Contains(string(text), "lacked its quorum when voting closed") {
				o.Errorf("the result is %q: %v", text, err)
			}
		}
	})
}

func TestAMotionThatIsClosedAfterItsMeetingGoesByThoseWhoWereThere(t *testing.T) {
	for want, stays := range map[string]bool{"Carried. ": true, "Carried. The meeting lacked its quorum when it ended: it needed 1, and had 0.": false} {
		t.Run(fmt.Sprint("stays ", stays), func(t *testing.T) {
			inClub(t, func(o *office, _ *bubble.Network) {
				o.config.Render = func(r *observing.Result) (map[string][]byte, error) {
					return map[string][]byte{"txt": []byte("Carried. " + r.Inquorate)}, nil
				}
				front := o.makeRollCalmly()
				o.must(o.SetMeetingQuorum(front, store.MeetingQuorum{Written: "1"}))
				o.must(o.CheckIn(front, 0, true))
				o.id = o.motion(front)
				o.must(o.launching(o.Context()))
				o.await(isOpen)
				o.must(o.voteIn(o.poll().Number, o.link(0)))
				o.must(o.CheckIn(front, 0, stays))
				o.must(o.EndMeeting(o.Context(), front))
				o.must(o.EndMeeting(o.Context(), front))
				o.await(func(Status) bool { return o.CloseNow(o.Context(), o.id) == nil })
				o.await(func(s Status) bool { return s.HasResult })
				if text, err := o.Result(o.id, "txt"); string(text) != want {
					o.Errorf("the result is %q: %v", text, err)
				}
			})
		})
	}
}
