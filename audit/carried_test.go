package audit_test

import (
	"bytes"
	"io/fs"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/recordings"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func TestBothVerifiersAuditEveryRecordedPollAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	names := append([]string{recordings.Wide}, recordings.Names()...)
	if testing.Short() {
		names = names[:1]
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recording, d := recordings.Unpack(t, name), &docket{dir: t.TempDir()}
			polls := map[string]*rowPoll{}
			bubble.Run(t, recording.Config(), func(t *testing.T, n *bubble.Network) { finishRecorded(t, &rowSite{Network: n}, recording, polls) })
			g := polls[recording.Polls[0].Name].site.Genesis
			for name, p := range polls {
				for _, receipt := range append(p.receipts, nil) {
					if report := must(d.examine(t, g, openZip(p.archive), audit.Options{Receipt: receipt})); report.Verdict != audit.OK {
						t.Errorf("%s: %+v %v", name, report.Checks, report.Findings)
					}
				}
			}
			if name == recordings.Wide {
				testForgedUpgrades(t, d, polls["grouped"])
			}
			d.compare(t, g)
		})
	}
}

// finishRecorded has one more voter vote in each open poll. It keeps a receipt from each side of the upgrade.
func finishRecorded(t *testing.T, s *rowSite, recording *recordings.Recording, polls map[string]*rowPoll) {
	for _, recorded := range recording.Polls {
		p := &rowPoll{Poll: &bubble.Poll{ID: recorded.ID}, site: s}
		polls[recorded.Name] = p
		if len(recorded.Counted) > 0 {
			p.receipts = []*api.Receipt{new(api.Receipt)}
			must(0, api.FromJSON(recording.Read(t, recorded.Counted[0].Receipt), p.receipts[0]))
		}
		for _, vote := range recorded.Unused[:min(1, len(recorded.Unused))] {
			p.receipts = append(p.receipts, must(s.Open(p.ID).VoteWith(must(client.ParsePass(vote.Pass)), voting.Answer{vote.Choice})))
		}
	}
	for _, recorded := range recording.Polls {
		p := polls[recorded.Name]
		if job := s.AwaitStage(p.ID, api.Stage_STAGE_VOTING); !job.Stage.Final() {
			time.Sleep(time.Until(time.UnixMilli(job.ClosesMs())))
		}
		job := s.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
		for _, depth := range []audit.Depth{audit.Full, audit.Quick} {
			report := must(audit.Live(s.Context(), s.Client, p.ID, audit.Options{Depth: depth}))
			if report.Verdict != audit.OK || (depth == audit.Full && report.Ballots != int(job.Turnout.GetBallots())) {
				t.Errorf("%s: %d ballots, %+v %v", recorded.Name, report.Ballots, report.Checks, report.Findings)
			}
		}
		var archive bytes.Buffer
		if lacking := must(audit.Export(s.Context(), s.Client, p.ID, &archive, audit.Options{})); len(lacking) > 0 {
			t.Errorf("%s: the export lacks %v", recorded.Name, lacking)
		}
		p.archive = archive.Bytes()
	}
}

func (h *history) carried() *entry    { return leafOf(h, (*api.Event).GetCarried, 0) }
func (h *history) batch(n int) *entry { return leafOf(h, (*api.Event).GetBatch, n) }

// recarry is reseal for a carried poll.
func (h *history) recarry() {
	var turns intake.Turns
	census := records.NewCensus(h.job.Spec())
	h.editTurnout(func(turnout *api.Turnout) {
		turnout.Reset()
		for _, e := range h.entries {
			for _, counted := range records.Counted(e.GetBatch()) {
				records.Count(turnout, h.job.Spec(), counted, e.GetBatch().TimeMs)
				turns.Add(counted.Serial, 0)
				turnout.Batches = e.GetBatch().Number + 1
			}
			for _, row := range e.rows {
				census.Count(turnout, row, false)
				turns.Add(row.Serial, row.Turn)
			}
		}
	})
	h.job.Sealed.TurnsRoot = turns.Tree().Root()
}

const (
	firstOldBallot = "batches/000000/0.ballot"
	// laterVoter is the one who votes after the upgrade. With that ballot the groups have three and one.
	laterVoter = 90
)

var upgradesLies = map[string]lie[*history]{
	"nothing": {"", "", func(h *history) { h.recarry() }},
	"an old ballot counted again as a row": {audit.BallotAdded, "counted twice", func(h *history) {
		again := &entry{proto.CloneOf(h.bundleOf(laterVoter, 0).Event), []*api.Row{h.rowFor(h.top[firstOldBallot].Data)}}
		h.put(again, h.seal())
		h.recarry()
	}},
	"a row with a generation": {audit.InvalidBallot, "generation", func(h *history) {
		h.row(laterVoter, 0).Generation = 1
		h.recarry()
	}},
	"a row with another weight": {audit.InvalidBallot, "weight", func(h *history) {
		h.row(laterVoter, 0).Weight++
		h.recarry()
	}},
	"a wrong frozen sum":   {audit.WrongTotal, "froze", func(h *history) { h.job.Sealed.FrozenDigest[0] ^= 1 }},
	"no frozen sum":        {audit.WrongSeal, "frozen sum", func(h *history) { h.job.Sealed.FrozenDigest = nil }},
	"a plan":               {audit.WrongSeal, "sums to decrypt", func(h *history) { h.job.Sealed.PlanDigest = make([]byte, 32) }},
	"another total":        {audit.WrongTotal, "not the sum", func(h *history) { h.job.Closed.TotalDigest = h.job.Sealed.FrozenDigest }},
	"a batch comes late":   {audit.BallotAdded, "after the upgrade", func(h *history) { h.put(h.carried(), h.batch(int(h.job.Turnout.Batches)-1)) }},
	"a row comes early":    {audit.BallotAdded, "outside the time", func(h *history) { h.put(h.bundleOf(laterVoter, 0), h.carried()) }},
	"a batch's signer":     {audit.WrongCertificate, "batch 0", func(h *history) { h.batch(0).GetBatch().Certificate.Signatures[0].Signature[0] ^= 1 }},
	"an old ballot unsaid": {audit.BallotDropped, "acknowledges 4", func(h *history) { h.editTurnout(func(t *api.Turnout) { t.Ballots-- }) }},
	"turns of the rows alone": {audit.WrongSeal, "turns", func(h *history) {
		var turns intake.Turns
		turns.Add(laterVoter, 0)
		h.job.Sealed.TurnsRoot = turns.Tree().Root()
	}},
	"a small group is not withheld": {audit.BrokenRule, "had to be withheld", func(h *history) {
		h.job.Sealed.Withheld, h.job.Closed.Withheld = []uint32{0}, []uint32{0} // as by the rows alone, of which group 1 has none
	}},
	"the fee in halves": {audit.WrongFee, "according to the work", func(h *history) {
		h.job.Payment.Payouts = rules.Split(h.job).Payouts // a record from the log has no signers of batches
	}},
}

var upgradeHandlersLies = map[string]lie[fstest.MapFS]{
	"an old ballot is taken out": {audit.BallotDropped, "not in the archive", func(files fstest.MapFS) { delete(files, firstOldBallot) }},
	"an old ballot is swapped":   {audit.BallotAltered, "voter number 0", func(files fstest.MapFS) { files[firstOldBallot] = files[fileOf(files, "90-0.ballot")] }},
	"a new ballot is swapped":    {audit.BallotAltered, "voter number 90", func(files fstest.MapFS) { files[fileOf(files, "90-0.ballot")] = files[firstOldBallot] }},
	"a batch is taken out":       {audit.BallotDropped, "batches", without("batches/000000/*")},
	"the rows are taken out":     {audit.BallotDropped, "rows", without("bundles/*/*")},
}

func without(pattern string) func(fstest.MapFS) {
	return func(files fstest.MapFS) {
		for _, name := range must(fs.Glob(files, pattern)) {
			delete(files, name)
		}
	}
}

func testForgedUpgrades(t *testing.T, d *docket, p *rowPoll) {
	for name, l := range upgradesLies {
		t.Run(name, func(t *testing.T) {
			h := p.history()
			l.tell(h)
			l.check(t, d, p.site.Genesis, h.sign())
		})
	}
	for name, l := range upgradeHandlersLies {
		t.Run(name, func(t *testing.T) {
			files := p.history().sign()
			l.tell(files)
			l.check(t, d, p.site.Genesis, files)
		})
	}
	t.Run("an old ballot is unavailable", func(t *testing.T) {
		files := p.history().sign()
		delete(files, firstOldBallot)
		files[firstOldBallot+".unavailable"] = new(fstest.MapFile)
		report := must(d.examine(t, p.site.Genesis, files, audit.Options{}))
		if report.Verdict != audit.Unavailable || report.Established || !slices.Equal(report.UnavailableSerials, []uint32{0}) {
			t.Errorf("got %+v, and lacked %v", report.Checks, report.UnavailableSerials)
		}
	})
}
