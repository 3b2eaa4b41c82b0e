package organiser

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// pastRetention gives a test a locked poll in which all three voted, and whose archive the running desk has saved.
// Early is a backup from before the votes.
func pastRetention(t *testing.T, test func(o *office, n *bubble.Network, early *bytes.Buffer)) {
	pastRetentionOn(t, 1, test)
}

func pastRetentionOn(t *testing.T, replicas int, test func(o *office, n *bubble.Network, early *bytes.Buffer)) {
	t.Parallel()
	brief := func(g *genesis.Genesis) { g.RetentionMs = time.Minute.Milliseconds() }
	bubble.Run(t, bubble.Config{Replicas: replicas, Gateways: 2, Genesis: brief}, func(t *testing.T, n *bubble.Network) {
		o, locked := wiredOfficeIn(t, n), draft("3m")
		o.config.Render = func(*observing.Result) (map[string][]byte, error) { return nil, nil }
		locked.Locked = true
		o.must(o.SaveDraft(o.id, locked))
		o.open()
		var early bytes.Buffer
		o.must(o.Backup(&early, passphrase))
		for voter := range uint32(3) {
			o.must(o.vote(o.link(voter)))
		}
		time.Sleep(8 * time.Minute)
		o.await(func(s Status) bool { return s.Archive.Audit == audit.OK })
		o.gone.Store(new("/ListRows")) // as once the log has dropped them
		if _, err := audit.Export(t.Context(), o.config.Client, o.poll().Number, io.Discard, audit.Options{}); api.ReasonOf(err) != api.Reason_REASON_GONE {
			t.Fatalf("an export still gives %v", err)
		}
		test(o, n, &early)
	})
}

func TestALockedResultIsDeletedOnlyWithConsentAfterTheRetention(t *testing.T) {
	pastRetention(t, func(o *office, _ *bubble.Network, _ *bytes.Buffer) {
		o.stop()
		o.refused(o.Delete(o.id), "Release it first")
		o.must(o.DeleteUnreleased(o.id))
	})
}

func TestAReleaseAfterTheRetentionJoinsTheArchive(t *testing.T) {
	pastRetention(t, func(o *office, n *bubble.Network, _ *bytes.Buffer) {
		o.must(o.Release(o.Context(), o.id))
		saved := o.await(func(s Status) bool { return s.Archive.Released && !s.Resaving }).Archive
		file, err := zip.OpenReader(saved.Path)
		o.must(err)
		defer file.Close()
		report, err := audit.Archive(o.Context(), n.Genesis, file, audit.Options{})
		if o.must(err); report.Locked || report.Verdict != audit.OK {
			o.Errorf("a stranger finds %+v, and the desk says %q", report, saved.Trouble)
		}
	})
}

func TestABackupHasTheArchives(t *testing.T) {
	pastRetention(t, func(o *office, _ *bubble.Network, _ *bytes.Buffer) {
		o.stop()
		var backup bytes.Buffer
		o.must(o.Backup(&backup, passphrase))
		want := o.contentsOf(o.poll().Archive.Path)
		o.must(os.RemoveAll(o.archives.Dir()))
		_, err := o.Restore(bytes.NewReader(backup.Bytes()[:backup.Len()-1]), typing(passphrase))
		o.refused(err, "damaged")
		for range 2 { // the second finds it there
			_, err := o.Restore(bytes.NewReader(backup.Bytes()), typing(passphrase))
			o.must(err)
			if files, _ := os.ReadDir(o.archives.Dir()); len(files) != 1 || !bytes.Equal(o.contentsOf(o.poll().Archive.Path), want) {
				o.Errorf("the archives are %v", files)
			}
		}
	})
}

func TestNoListOfVotersIsShortInSilenceAfterTheRetention(t *testing.T) {
	pastRetention(t, func(o *office, _ *bubble.Network, early *bytes.Buffer) {
		o.stop()
		_, err := o.Restore(early, typing(passphrase))
		o.must(err)
		o.must(o.Refresh(o.Context(), o.id))
		for _, selection := range []string{"voted", "not-voted"} {
			_, err := o.Voters(o.id, selection, "")
			o.refused(err, "would be short")
		}
	})
}

func TestAConsoleKeepsTheGatewaysThatTheKeepersList(t *testing.T) {
	inClub(t, func(o *office, n *bubble.Network) {
		m, err := o.membership()
		m.Gateways = []string{n.Genesis.Gateways[0].URL}
		o.must(errors.Join(err, o.db.Settings.Put("network", m)))
		o.open()
		settings := n.Genesis.Settings
		settings.Gateways = settings.Gateways[1:]
		n.Amend(1, settings)
		time.Sleep(20 * time.Second)
		if m, err := o.membership(); err != nil || !slices.Contains(m.Gateways, settings.Gateways[0].URL) {
			o.Errorf("it knows of %q: %v", m.Gateways, err)
		}
	})
}

func TestALookForNotesPutsOffNoLookForTheRelease(t *testing.T) {
	pastRetention(t, func(o *office, _ *bubble.Network, _ *bytes.Buffer) {
		o.stop()
		c, key, err := o.account()
		o.must(err)
		o.must(organising.New(c).Release(o.Context(), key, o.poll().Number)) // as by another copy
		time.Sleep(time.Minute)
		o.notesSought.note(o.id)
		if o.lookForRelease(o.Context(), c, o.poll()); !o.poll().Released {
			o.Error("the release was not found")
		}
	})
}

func TestWhoVotedIsReadAfterTheRetentionWhileTheLogHasIt(t *testing.T) {
	pastRetention(t, func(o *office, _ *bubble.Network, early *bytes.Buffer) {
		o.stop()
		o.gone.Store(nil)
		o.restoreFrom(early.Bytes())
		o.must(o.Refresh(o.Context(), o.id))
		if voted, err := o.Voters(o.id, "voted", ""); len(voted) != 3 {
			o.Errorf("%d of 3 are listed: %v", len(voted), err)
		}
	})
}

func TestBugAReleaseAfterTheRetentionAndAHandoverMissesTheArchive(t *testing.T) {
	if bugtest.Open(t, `TooLate: the network has entered another era since this archive was saved`) {
		return
	}
	pastRetentionOn(t, 3, func(o *office, n *bubble.Network, _ *bytes.Buffer) {
		o.stop()
		n.PrepareHandover(3).Begin()
		o.must(o.Release(o.Context(), o.id))
		if err := AddRelease(o.Context(), o.config.Client, o.poll().Archive.Path); err != nil {
			o.Error(err)
		}
	})
}
