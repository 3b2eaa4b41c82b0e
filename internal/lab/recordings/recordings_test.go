package recordings_test

import (
	"archive/zip"
	"bytes"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A resumed network is a recording that today's nodes run.
type resumed struct {
	*bubble.Network
	t         *testing.T
	recording *recordings.Recording
}

func stageOf(p *recordings.Poll) api.Stage { return api.Stage(api.Stage_value[p.Stage]) }

func TestTodaysNodesOpenEachRecording(t *testing.T) {
	for _, name := range recordings.Names() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recording := recordings.Unpack(t, name)
			bubble.Run(t, recording.Config(), func(t *testing.T, n *bubble.Network) {
				r := resumed{n, t, recording}
				for _, step := range []func(*recordings.Poll){r.vote, r.checkReceipts, r.checkEnd, r.checkAudits} {
					for _, p := range recording.Polls {
						step(p)
					}
				}
				r.checkBalances()
			})
		})
	}
}

func (r resumed) check(p *recordings.Poll, err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatalf("%s: %v", p.Name, err)
	}
}

func (r resumed) vote(p *recordings.Poll) {
	cast := func(vote recordings.Vote) error {
		pass, err := client.ParsePass(vote.Pass)
		r.check(p, err)
		answers := []voting.Answer{{vote.Choice}}
		if vote.Ranking != nil {
			answers = append(answers, vote.Ranking)
		}
		_, err = r.Open(p.ID).VoteWith(pass, answers...)
		return err
	}
	for _, vote := range p.Revoked {
		if err := cast(vote); api.ReasonOf(err) != api.Reason_REASON_REVOKED {
			r.t.Errorf("%s: a revoked pass got %v", p.Name, err)
		}
	}
	for _, vote := range p.Unused {
		r.check(p, cast(vote))
	}
	if len(p.Unused) > 0 && len(p.Counted) > 0 {
		if err := cast(p.Counted[0]); api.ReasonOf(err) != api.Reason_REASON_ALREADY_VOTED {
			r.t.Errorf("%s: a used pass got %v", p.Name, err)
		}
	}
	for _, vote := range p.InDoubt {
		_, err := voting.New(r.Client).Cast(r.Context(), r.recording.Read(r.t, vote.Ballot))
		r.check(p, err)
	}
}

// checkReceipts wants each old receipt to hold, to be of today's log, and to be given again.
func (r resumed) checkReceipts(p *recordings.Poll) {
	for _, vote := range p.Counted {
		old := new(api.Receipt)
		r.check(p, api.FromJSON(r.recording.Read(r.t, vote.Receipt), old))
		_, err := voting.CheckReceipt(r.Genesis, old)
		r.check(p, err)
		_, err = r.Client.Checkpoint(r.Context(), old.GetProof().GetCheckpoint())
		r.check(p, err)
		again, err := voting.New(r.Client).Receipt(r.Context(), p.ID, vote.Serial)
		r.check(p, err)
		if !bytes.Equal(again.GetBallotDigest(), old.GetBallotDigest()) {
			r.t.Errorf("%s: voter %d has another ballot now", p.Name, vote.Serial)
		}
	}
}

func (r resumed) checkEnd(p *recordings.Poll) {
	if stageOf(p) != api.Stage_STAGE_FAILED {
		got, want := r.Open(p.ID).Result().Counts, p.Sum(p.Counted, p.InDoubt, p.Unused)
		if !slices.Equal(got, want) {
			r.t.Errorf("%s: counted %v, want %v", p.Name, got, want)
		}
	}
	job := r.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
	if got := job.GetFinal().GetFailure().String(); got != p.Failure {
		r.t.Errorf("%s: ended with %s, want %s", p.Name, got, p.Failure)
	}
	if got := stageAt(job, r.recording.Stopped); got != stageOf(p) {
		r.t.Errorf("%s: by the log it was recorded at %v, and by the manifest at %s", p.Name, got, p.Stage)
	}
}

// stageAt tells from a final record how far its poll had come at some time.
func stageAt(job *api.Job, moment time.Time) api.Stage {
	passed := func(milestone interface{ GetTimeMs() int64 }) bool {
		return milestone.GetTimeMs() != 0 && milestone.GetTimeMs() <= moment.UnixMilli()
	}
	switch shares := job.GetFinal().GetShares(); {
	case passed(job.GetFinal()):
		return job.GetStage()
	case len(shares) > 0 && passed(shares[len(shares)-1]):
		return api.Stage_STAGE_PUBLISHING
	case passed(job.GetSealed()):
		return api.Stage_STAGE_DECRYPTING
	case passed(job.GetKeyed()):
		return api.Stage_STAGE_VOTING
	case passed(job.GetDrawn()):
		return api.Stage_STAGE_KEYGEN
	}
	return api.Stage_STAGE_DRAWING
}

func (r resumed) checkAudits(p *recordings.Poll) {
	wantOK := func(report *audit.Report, err error) {
		r.t.Helper()
		r.check(p, err)
		if report.Verdict != audit.OK || report.Ballots != p.Changed+len(p.Counted)+len(p.InDoubt)+len(p.Unused) {
			r.t.Errorf("%s: the audit of %d ballots gave %+v", p.Name, report.Ballots, report.Checks)
		}
	}
	wantOK(audit.Live(r.Context(), r.Client, p.ID, audit.Options{}))
	if stageOf(p).Final() {
		data := r.recording.Read(r.t, p.Archive)
		archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
		r.check(p, err)
		wantOK(audit.Archive(r.Context(), r.Genesis, archive, audit.Options{}))
	}
}

// checkBalances wants the manifest's, and the fee of each poll that was open paid once.
func (r resumed) checkBalances() {
	earned := map[string]uint64{}
	for _, p := range r.recording.Polls {
		if stageOf(p).Final() {
			continue
		}
		for _, payout := range r.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE).GetPayment().GetPayouts() {
			earned[string(payout.GetAccount())] += payout.GetAmount()
		}
	}
	for _, account := range r.recording.Accounts {
		key, err := keyfile.Read(filepath.Join(r.Dir, account.KeyFile))
		if err != nil {
			r.t.Fatal(err)
		}
		got, err := r.Client.Balance(r.Context(), keyfile.Public(key))
		if want := account.Balance + earned[string(keyfile.Public(key))]; got != want || err != nil {
			r.t.Errorf("%s has %d, %v; want %d", account.KeyFile, got, err, want)
		}
	}
}
