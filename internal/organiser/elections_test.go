package organiser

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

func TestADraftWithDetailsBreakdownsAndDecimals(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	written := draft("1h")
	o.must(json.Unmarshal([]byte(`{"quorum": "50%", "votes_may_show": true,
		"questions": [{"kind": "stv", "options": [{"text": "a", "description": "The first"}, "b"]}]}`), &written))
	o.must(o.SaveDraft(o.id, written))
	o.must(o.Import(o.id, "list.csv", []byte("name,weight,age,town\nAnn,0.7516,old,Other\nBo,1.5,Other,Other\nCy,1,old,Ayr\n")))
	o.must(o.SetReading(o.id, Reading{Layout: roll.Layout{Header: true, Name: 1, Weight: 2, Group: 3, MoreGroups: []int{4}}}))
	o.refused(o.Launch(o.Context(), o.id, funds), "this roll has weights")
	written.Questions[0].Kind = "pick"
	o.must(o.SaveDraft(o.id, written))
	o.open()

	p, err := o.db.Polls.Get(o.id)
	o.must(err)
	details, err := o.config.Client.Details(o.Context(), p.Job)
	o.must(err)
	if spec := p.Job.Spec(); spec.WeightDecimals != 2 || spec.Quorum != 163 || details.Options[0].Description != "The first" {
		t.Errorf("the request is %v, with the details %v", spec, details)
	}
	_, err = o.Units(o.id, "0.125")
	o.refused(err, "at most 2 decimals")
	weight, err := o.Units(o.id, "0.5")
	o.must(err)
	o.must(o.AddVoter(o.Context(), o.id, roll.Voter{Name: "Di", Weight: weight, Group: "other|ayr"}))
	status, err := o.Status(o.id)
	o.must(err)
	if got, want := fmt.Sprint(status.Groups), "[{age old 2 0} {age Other 2 0} {town Other 2 0} {town Ayr 2 0}]"; got != want {
		t.Errorf("the groups are %s, want %s", got, want)
	}

	copied, err := o.Copy(o.id)
	o.must(err)
	in, err := o.ReadRoll(copied)
	o.must(err)
	if got, want := fmt.Sprint(in.Groups), "[{age old 2 175} {age Other 2 200} {town Other 2 225} {town Ayr 2 150}]"; got != want {
		t.Errorf("a copy's groups are %s, want %s", got, want)
	}
}
