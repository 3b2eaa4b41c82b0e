package organiser

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// archived runs each office's poll to its end, with one ballot, and leaves the desks stopped.
func archived(offices ...*office) {
	for _, o := range offices {
		o.must(o.SaveDraft(o.id, draft("25s")))
		o.open()
		o.must(o.vote(o.link(0)))
	}
	for _, o := range offices {
		o.await(func(s Status) bool { return s.Archive.Audit == audit.OK })
		o.stop()
	}
}

func (o *office) poll() *Poll {
	p, err := o.db.Polls.Get(o.id)
	o.must(err)
	return p
}

func (o *office) contentsOf(path string) []byte {
	data, err := os.ReadFile(path)
	o.must(err)
	return data
}

// keepFrom has the desk carry on from an earlier record of a poll's archive, as after a restore.
func (o *office) keepFrom(earlier Archive) Archive {
	o.must(o.db.Set(o.id, func(p *Poll) { p.Archive = earlier }))
	for range 2 { // it saves, and then audits
		o.keep(o.Context(), o.poll())
	}
	return o.poll().Archive
}

// without writes an archive again, with the parts that end so marked as unavailable.
func (o *office) without(archive []byte, ending string) []byte {
	from, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	o.must(err)
	var data bytes.Buffer
	to := zip.NewWriter(&data)
	for _, file := range from.File {
		if strings.HasSuffix(file.Name, ending) {
			_, err = to.Create(file.Name + ".unavailable")
		} else {
			err = to.Copy(file)
		}
		o.must(err)
	}
	o.must(to.Close())
	return data.Bytes()
}

func TestAnArchiveIsNeverLostToAnother(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	other, _ := newLoneOffice(t)
	archived(o, other)
	path := o.poll().Archive.Path
	whole := o.contentsOf(path)

	// The network has dropped something by now, and the backup is from when more than that was lacking.
	for _, call := range []string{"GetBallots", "GetCheckpoint"} {
		o.gone.Store(&call)
		for _, earlier := range []Archive{{}, {Path: path, Missing: 99, Audit: audit.Unavailable}, {Path: path, Stale: true, Audit: audit.OK}} {
			o.must(os.WriteFile(path, whole, 0o600))
			if got := o.keepFrom(earlier); got.Path != path || got.Missing > 0 || got.Stale || got.Audit != audit.OK {
				t.Errorf("without %s, a whole archive that was noted as %+v became %+v", call, earlier, got)
			}
		}
	}

	// Each has what the other lacks.
	o.gone.Store(new("GetBallots"))
	o.must(os.WriteFile(path, o.without(whole, ".dealing"), 0o600))
	if got := o.keepFrom(Archive{Path: path, Missing: 99, Audit: audit.Unavailable}); got.Missing > 0 || got.Audit != audit.OK {
		t.Errorf("two halves made %+v", got)
	}
	o.gone.Store(nil)

	// Another poll had this number before a reset, and left its archive. Or a later version saved this one.
	later := bytes.Replace(whole, []byte("format2\n"), []byte("format9\n"), 1)
	lost := other.contentsOf(other.poll().Archive.Path)
	for _, there := range [][]byte{lost, lost[:len(lost)/2], later} {
		o.must(os.WriteFile(path, there, 0o600))
		if got := o.keepFrom(Archive{}); got.Path == path || got.Audit != audit.OK || !bytes.Equal(o.contentsOf(path), there) {
			t.Errorf("the other poll's archive was replaced, or taken for this one's: %+v", got)
		}
	}

	// It is this poll that was lost, and the network has the other under its number.
	o.must(os.WriteFile(path, whole, 0o600))
	o.config.Client = other.config.Client
	for _, hasResult := range []bool{true, false} {
		o.must(o.db.Set(o.id, func(p *Poll) { p.HasResult = hasResult }))
		got := o.keepFrom(Archive{Path: path, Missing: 1, Audit: audit.Unavailable})
		if got.Path != path || o.poll().HasResult != hasResult || !strings.Contains(got.Trouble, "network's poll 1") || !bytes.Equal(o.contentsOf(path), whole) {
			t.Errorf("the other poll was taken for this one: %+v", got)
		}
	}
}

func TestALostPollsCancelSparesTheNextOfItsNumber(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	o.stop()
	lost := o.poll()
	lost.ID, lost.Roll = "lost", store.Roll{Registrar: make([]byte, len(lost.Registrar))}
	o.must(o.db.Polls.Put(lost))
	o.refused(o.Cancel(t.Context(), lost.ID), "does not take links")
	o.must(o.vote(o.link(0)))
}

// The command line's polls can share a registrar. Its file would then say that the lost poll's voters have been invited, and have voted.
func TestALostPollIsNotTakenForTheNextOfItsRegistrar(t *testing.T) {
	t.Parallel()
	o, _ := newLoneOffice(t)
	o.open()
	o.stop()
	o.must(o.db.Set(o.id, func(p *Poll) {
		p.Job.Spec().ClosesMs--
		o.must(p.SetJob(p.Job))
	}))
	o.refused(o.Refresh(t.Context(), o.id), "is now another")
}

// The console was shut when a gateway logged its count, and is opened after the retention.
func TestALateCountTakesNoProofFromASavedResult(t *testing.T) {
	t.Parallel()
	o, network := newLoneOffice(t)
	o.config.Render = func(r *observing.Result) (map[string][]byte, error) {
		text, err := json.Marshal(map[string]any{"unproved": r.Unproved, "trusted": r.Trusted, "counts": r.Counts})
		return map[string][]byte{"json": text}, err
	}
	archived(o)
	saved := func() string {
		text, err := o.Result(o.id, "json")
		o.must(err)
		return string(text)
	}
	proved, archive := saved(), o.poll().Archive
	o.gone.Store(new("GetSlices"))
	afterTheRetention := func(change func(*Poll)) {
		o.must(o.db.Set(o.id, change))
		visitAtAnotherTime(t, o, network, network.Genesis.Retention()+time.Hour, (*Desk).keep)
	}
	lackACount := func(p *Poll) { p.Notes = -1 }

	afterTheRetention(lackACount)
	if p := o.poll(); p.Notes != 0 || saved() != proved || p.Archive != archive {
		t.Errorf("with %d counts, the result is %s and the archive %+v", p.Notes, saved(), p.Archive)
	}

	// Nor does it give one to a result that never had any.
	afterTheRetention(func(p *Poll) { p.HasResult = false })
	unproved := saved()
	afterTheRetention(lackACount)
	if !strings.Contains(unproved, `"unproved":true`) || saved() != unproved || o.poll().Notes != 0 {
		t.Errorf("the result was %s, and is %s", unproved, saved())
	}
}
