package organiser

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// restoreAt takes a backup, and restores it in another console.
func (o *office) restoreAt(other *office) {
	o.Helper()
	var backup bytes.Buffer
	o.must(o.Backup(&backup, passphrase))
	_, err := other.Restore(&backup, typing(passphrase))
	o.must(err)
}

func (o *office) checkInLater(isPresent bool, members ...uint32) {
	o.Helper()
	time.Sleep(time.Second)
	for _, member := range members {
		o.must(o.CheckIn(o.id, member, isPresent))
	}
}

func (o *office) endMeetingLater() {
	time.Sleep(time.Second)
	o.must(o.EndMeeting(o.Context(), o.id))
}

func (o *office) wantPresent(want ...uint32) {
	o.Helper()
	present, err := o.Attendees(o.id, "present", "")
	o.must(err)
	var got []uint32
	for _, a := range present {
		got = append(got, a.ID)
	}
	if !slices.Equal(got, want) {
		o.Errorf("%v are present, and not %v", got, want)
	}
}

// asVersion4 leaves the attendance as version 4.0 kept it, and opens the store again.
func (o *office) asVersion4() {
	_, err := o.db.TestingOnlyDB().Exec(`INSERT OR IGNORE INTO attendance SELECT DISTINCT front, m.id, 0 FROM departures, members m; DROP TABLE departures`)
	o.must(err)
	o.reopen()
}

// twoComputers have the same standing roll, and neither is running.
func twoComputers(t *testing.T, test func(desktop, laptop *office)) {
	inClub(t, func(o *office, _ *bubble.Network) {
		o.makeRollCalmly()
		o.stop()
		laptop := o.elsewhere()
		o.Cleanup(func() { laptop.Close() })
		test(o, laptop)
	})
}

func TestARestoreTakesEachMembersLaterComingOrGoing(t *testing.T) {
	for name, age := range map[string]func(*office){"of this version": func(*office) {}, "of version 4.0": (*office).asVersion4} {
		t.Run(name, func(t *testing.T) {
			twoComputers(t, func(desktop, laptop *office) {
				desktop.checkInLater(true, 0, 1)
				desktop.endMeetingLater()
				age(desktop)
				desktop.restoreAt(laptop)
				laptop.checkInLater(true, 1, 2)
				age(laptop)
				laptop.restoreAt(desktop)
				desktop.wantPresent(1, 2)

				desktop.checkInLater(false, 2)
				desktop.checkInLater(true, 0)
				age(desktop)
				laptop.restoreAt(desktop) // an old backup undoes nothing
				desktop.wantPresent(0, 1)
				desktop.restoreAt(laptop)
				laptop.wantPresent(0, 1)

				desktop.checkInLater(true, 2) // of which the laptop never hears
				laptop.endMeetingLater()
				age(laptop)
				laptop.restoreAt(desktop)
				desktop.wantPresent()
			})
		})
	}
}

func TestAttendanceOutlastsARestoreFromAComputerWhoseClockIsBehind(t *testing.T) {
	twoComputers(t, func(desktop, laptop *office) {
		desktop.checkInLater(true, 0, 1, 2)
		desktop.checkInLater(false, 0)
		_, err := desktop.db.TestingOnlyDB().Exec("UPDATE attendance SET since_ms = since_ms + 3600000; UPDATE departures SET time_ms = time_ms + 3600000")
		desktop.must(err)
		desktop.restoreAt(laptop)
		laptop.checkInLater(true, 0)
		laptop.checkInLater(false, 1)
		laptop.restoreAt(desktop)
		desktop.wantPresent(0, 2)
		laptop.endMeetingLater()
		laptop.checkInLater(true, 1)
		laptop.restoreAt(desktop)
		desktop.wantPresent(1)
	})
}

func TestARestoreTakesEachLinksLaterSignIn(t *testing.T) {
	twoComputers(t, func(desktop, laptop *office) {
		ann, bo, thief := visitor("ann", "ann@example.org"), visitor("bo", "bo@example.org"), visitor("thief", "ann@example.org")
		door, ctx := desktop.doorTo(desktop.db.Path()), desktop.Context()
		desktop.admits(door, thief, 0)
		desktop.admits(door, bo, 1)
		desktop.restoreAt(laptop)
		old := desktop.elsewhere()
		laptop.must(laptop.Replace(ctx, laptop.id, 0, "ann@example.org"))
		laptop.admits(laptop.doorTo(laptop.db.Path()), ann, 0)
		for member := range uint32(2) {
			laptop.must(laptop.AmendMember(ctx, laptop.id, member, &rollchange.Renewal{Weight: 2, VotesMayShow: true}))
		}
		for _, from := range []*office{laptop, old} {
			from.restoreAt(desktop)
			desktop.bars(door, thief, ErrOtherAccount)
			desktop.bars(door, visitor("heir", "bo@example.org"), ErrOtherAccount)
			desktop.admits(door, ann, 0)
			desktop.admits(door, bo, 1)
		}
	})
}

func TestARestoreGivesNoAccountALinkThatWasTakenFromIt(t *testing.T) {
	twoComputers(t, func(desktop, old *office) {
		door, ctx := desktop.doorTo(desktop.db.Path()), desktop.Context()
		desktop.admits(door, visitor("thief", "ann@example.org"), 0)
		desktop.must(desktop.Replace(ctx, desktop.id, 0, "ann@example.org"))
		desktop.must(desktop.AmendMember(ctx, desktop.id, 0, &rollchange.Renewal{Weight: 2, VotesMayShow: true}))
		old.restoreAt(desktop)
		desktop.admits(door, visitor("ann", "ann@example.org"), 0)
	})
}

func TestARestoreKeepsTheProxiesOfALaterMeeting(t *testing.T) {
	twoComputers(t, func(desktop, laptop *office) {
		ctx := desktop.Context()
		give := func(o *office) {
			o.must(o.Delegate(ctx, o.id, rollchange.Delegation{Giver: "Cy Lée", Holder: "bo@example.org", EndsMs: time.Now().Add(20 * time.Second).UnixMilli()}))
		}
		give(desktop)
		desktop.endMeetingLater()
		time.Sleep(20 * time.Second)
		desktop.restoreAt(laptop)
		give(laptop)
		laptop.restoreAt(desktop)
		desktop.tend(ctx, desktop.poll())
		if all, err := desktop.Proxies(desktop.id); err != nil || len(all.Held) != 1 {
			t.Errorf("the proxies are %+v: %v", all, err)
		}
	})
}

func TestARestoreErasesTheNamesOfARollThatItsBackupHadDeleted(t *testing.T) {
	twoComputers(t, func(desktop, laptop *office) {
		desktop.checkInLater(true, 0)
		desktop.restoreAt(laptop)
		laptop.must(laptop.Delete(laptop.id))
		laptop.restoreAt(desktop)
		entries, err := desktop.WholeLog()
		desktop.must(err)
		if log := fmt.Sprint(slices.Collect(entries)); strings.Contains(log, "ann@") || strings.Contains(log, "Ann") {
			t.Errorf("the log still has a name: %s", log)
		}
	})
}

func TestAnOldBackupEndsNoProxiesWhoseEndWasPutOff(t *testing.T) {
	twoComputers(t, func(desktop, laptop *office) {
		ctx := desktop.Context()
		desktop.must(desktop.Delegate(ctx, desktop.id, rollchange.Delegation{Giver: "Cy Lée", Holder: "bo@example.org", EndsMs: time.Now().Add(20 * time.Second).UnixMilli()}))
		desktop.restoreAt(laptop)
		desktop.must(desktop.MoveMeetingEnd(ctx, desktop.id, time.Now().Add(time.Hour).UnixMilli()))
		time.Sleep(20 * time.Second)
		laptop.tend(ctx, laptop.poll())
		if all, err := laptop.Proxies(laptop.id); err != nil || len(all.Held) != 1 {
			t.Errorf("the proxies are %+v: %v", all, err)
		}
	})
}

func TestACopyThatCatchesUpGivesNoAccountALinkThatWasTakenFromIt(t *testing.T) {
	twoComputers(t, func(desktop, old *office) {
		door, ctx := old.doorTo(old.db.Path()), desktop.Context()
		old.admits(door, visitor("thief", "ann@example.org"), 0)
		desktop.must(desktop.Replace(ctx, desktop.id, 0, "ann@example.org"))
		for _, o := range []*office{desktop, old} {
			o.must(o.AmendMember(ctx, o.id, 0, &rollchange.Renewal{Weight: 2, VotesMayShow: true}))
		}
		old.admits(door, visitor("ann", "ann@example.org"), 0)
	})
}
