package party

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestAReplacementNamesThePollsThatThoseWhoStayCannotCount(t *testing.T) {
	const leaver, earlierLeaver = 8, 9
	poll := func(id uint64, lost []uint32, operators ...byte) *api.Job {
		job := &api.Job{Id: id, Lost: lost, Requested: &api.Requested{Spec: &api.JobSpec{Threshold: 2}}, Drawn: new(api.Drawn)}
		for _, operator := range operators {
			job.Drawn.Committee = append(job.Drawn.Committee, &api.Member{Operator: []byte{operator}})
		}
		return job
	}
	polls := []*api.Job{poll(1, nil, 1, 2, leaver), poll(2, nil, 1, earlierLeaver, leaver), poll(3, []uint32{1}, 1, 2, leaver)}
	next := genesis.Settings{Parties: []genesis.Party{{Operator: []byte{1}}, {Operator: []byte{2}}}}
	for partiesOnly, want := range map[bool]string{true: "POLLS [2 3].", false: "POLLS [3]."} {
		var said strings.Builder
		next.PartiesOnly = partiesOnly
		if writeNeed(&said, polls, []byte{leaver}, next); !strings.Contains(said.String(), want) || !strings.Contains(said.String(), "sits on: 3.") {
			t.Errorf("with parties-only %t it says %q", partiesOnly, &said)
		}
	}
}
