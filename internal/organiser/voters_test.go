package organiser

import (
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// After a reset that lost a poll, the next has its number, and so the name of its register.
func TestANumberThatIsNowAnothersIsNotMailedToItsOldVoter(t *testing.T) {
	t.Parallel()
	o := &office{T: t}
	var err error
	o.Desk, err = Open(Config{Path: filepath.Join(t.TempDir(), "desk.sqlite")})
	o.must(err)
	defer o.Close()
	ann, bob := roll.Voter{Email: "ann@example.org", Weight: 1}, roll.Voter{Email: "bob@example.org", Weight: 1}
	_, err = o.Adopt(1, roll.Roll{ann, bob})
	o.must(err)
	id, err := o.Adopt(1, roll.Roll{bob})
	o.must(err)
	voters, err := o.Voters(id, "all", "")
	o.must(err)
	if len(voters) != 1 || voters[0].Voter != bob || voters[0].Serial != 0 {
		t.Errorf("got %+v", voters)
	}
}
