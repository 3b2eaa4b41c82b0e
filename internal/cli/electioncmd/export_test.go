package electioncmd_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/organiser"
)

// "election export" keeps any file that [organiser.IsArchiveOf] takes for the poll as it now is.
func TestBugAnExportAfterAReleaseKeepsTheLockedArchive(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	path := filepath.Join(t.TempDir(), "poll-1.zip")
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		check := func(_ any, err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		spec := n.Spec(10 * time.Second)
		spec.LockKey = organising.AskForLock(true)
		p := n.Request(spec)
		check(p.Vote(0, voting.Answer{1}))
		n.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
		var archive bytes.Buffer
		check(audit.Export(n.Context(), n.Client, p.ID, &archive, audit.Options{}))
		check(nil, os.WriteFile(path, archive.Bytes(), 0o600))

		check(nil, organising.New(n.Client).Release(n.Context(), n.Treasury, p.ID))
		if organiser.IsArchiveOf(path, p.Result().Job) {
			t.Error("an archive from before the release passes for the released poll's")
		}
	})
}
