package organiser

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/roll"
)

func TestAnOfficesSpreadsheet(t *testing.T) {
	o := &office{T: t}
	var err error
	o.Desk, err = Open(Config{Path: filepath.Join(t.TempDir(), "desk.sqlite")})
	o.must(err)
	defer o.Close()
	id, err := o.NewDraft(draft("1h"))
	o.must(err)
	o.must(o.Import(id, "list.csv", []byte("Members 2027,,,\nSurname,First name,Contact,Region\nLind,Ana,a@example.org,North\nDiaz,Ana,b@example.org,Nrth\nEze,Bo,,\n")))
	status, err := o.Status(id)
	o.must(err)
	status.Reading.Layout.Group, status.Reading.Regroup = 4, map[string]string{"Nrth": "North", "": "South"}
	o.must(o.SetReading(id, status.Reading))
	in, err := o.ReadRoll(id)
	o.must(err)
	want := roll.Roll{
		{Row: 3, Name: "Ana Lind", Email: "a@example.org", Weight: 1, Group: "North"},
		{Row: 4, Name: "Ana Diaz", Email: "b@example.org", Weight: 1, Group: "North"},
		{Row: 5, Name: "Bo Eze", Weight: 1, Group: "South"},
	}
	if !slices.Equal(in.roll, want) || in.Faults != nil || in.Top[1].Cell(2) != "Ana" {
		t.Errorf("got %+v", in)
	}
}
