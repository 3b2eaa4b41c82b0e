package console

import (
	"net/http"
	"strconv"

	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

type arrival struct {
	Voter   uint32
	Present bool
}

// attendanceRoutes are for the desk at a meeting's door, and the room's screen.
func (c *Console) attendanceRoutes() []route {
	return []route{
		reads(staff.Look, "/api/polls/{poll}/attendance", func(r call) (any, error) { return r.desk.Attendance(r.poll) }),
		reads(staff.Look, "/api/polls/{poll}/attendees", attendees),
		does(staff.Help, "PUT /api/polls/{poll}/attendees", loggedByTheDesk, taking(func(r call, a arrival) error { return r.desk.CheckIn(r.poll, a.Voter, a.Present) })),
		does(staff.Run, "PUT /api/polls/{poll}/quorum", loggedByTheDesk, taking(func(r call, q store.MeetingQuorum) error { return r.desk.SetMeetingQuorum(r.poll, q) })),
		does(staff.Run, "DELETE /api/polls/{poll}/attendance", loggedByTheDesk, func(r call) (any, error) { return nil, r.desk.EndMeeting(r.ctx, r.poll) }),
		does(staff.Run, "POST /api/polls/{poll}/screen", "put it on the room's screen", func(r call) (any, error) { return nil, r.desk.Show(r.poll, true) }),
		does(staff.Run, "DELETE /api/polls/{poll}/screen", "take it off the room's screen", func(r call) (any, error) { return nil, r.desk.Show(r.poll, false) }),
		gives(staff.Read, "/files/{poll}/attendance", func(w http.ResponseWriter, r call) error {
			saveAs(w, "attendance.csv")
			return r.desk.WriteAttendance(w, r.poll)
		}),
	}
}

func attendees(r call) (any, error) {
	all, err := r.desk.Attendees(r.poll, r.FormValue("selection"), r.FormValue("search"))
	return pageOf(r, all), err
}

// pageOf returns the page of some voters that a call asks for.
func pageOf[V any](r call, voters []V) any {
	page, _ := strconv.Atoi(r.FormValue("page"))
	page = max(0, min(page, (len(voters)-1)/votersPerPage))
	first := page * votersPerPage
	return map[string]any{"total": len(voters), "page": page, "first": first, "voters": voters[first:min(first+votersPerPage, len(voters))]}
}
