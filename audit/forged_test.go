package audit_test

import (
	"path"
	"slices"
	"testing"
	"testing/fstest"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A lie is a change to a history or an archive, and a finding that it must bring. With no fault it must pass.
type lie[T any] struct {
	fault audit.Fault
	words string
	tell  func(T)
}

// ledgersLies are by the poll that they are told of.
var ledgersLies = map[string]map[string]lie[*history]{
	"standing": {
		"nothing": {"", "", func(*history) {}},
		"another poll's row in a bundle": {"", "", func(h *history) {
			h.bundleOf(4, 0).rows = []*api.Row{{Job: 99, Digest: make([]byte, 32)}, h.row(4, 0)}
		}},
		"a gateway in trouble": {"", "", func(h *history) { h.job.Sealed.Troubles = []*api.Trouble{{Gateway: make([]byte, 32), GivenUp: 1}} }},

		"no countersignature": {audit.Unsigned, "the request", func(h *history) { h.request().Signed[0].Countersignature = nil }},
		"another's countersignature": {audit.Unsigned, "the request", func(h *history) {
			h.signAs(h.request(), must(h.site.Replicas[0].Identity()), &api.Write{Action: &api.Write_Request{Request: h.job.Spec()}})
		}},
		"a lock that nobody asked for": {audit.Unsigned, "the request", func(h *history) { h.job.Spec().LockKey = lockKey() }},
		"a lock on a public result":    {audit.WrongResult, "has a lock, and yet", func(h *history) { h.requestLock(lockKey()) }},
		"a lock that is no key":        {audit.BrokenRule, "lock key", func(h *history) { h.requestLock([]byte("key")) }},
		"another shard":                {audit.WrongCommittee, "digest", func(h *history) { h.job.Requested.Shard++ }},
		"another committee":            {audit.WrongCommittee, "the draw gives", func(h *history) { slices.Reverse(h.job.Drawn.Committee) }},
		"another key":                  {audit.WrongKey, "sum of its dealings", func(h *history) { h.job.Keyed.KeyDigest[0] ^= 1 }},
		"other slices":                 {audit.WrongDealing, "slices", func(h *history) { h.job.Keyed.Dealings[0].SlicesHash[0] ^= 1 }},
		"an unsigned move":             {audit.Unsigned, "the move", func(h *history) { h.job.Moves[0].ClosesMs-- }},
		"a sudden close":               {audit.BrokenRule, "notice", func(h *history) { h.moveTo(h.move(), h.job.Moves[0].TimeMs+2999) }},
		"a close too late":             {audit.BrokenRule, "does not allow", func(h *history) { h.moveTo(h.move(), h.job.Spec().ClosesMs+1) }},
		"a move after the close":       {audit.BrokenRule, "after the close", func(h *history) { h.job.Moves[0].TimeMs = h.job.Spec().ClosesMs }},
		"a move before the minimum":    {audit.BrokenRule, "before it had its minimum", func(h *history) { h.put(h.move(), h.bundleOf(0, 0)) }},
		"a move left out":              {audit.NotInLog, "milestone", func(h *history) { h.take(h.move()) }},
		"seventeen moves": {audit.BrokenRule, "more than 16", func(h *history) {
			for h.job.Sealed.Moves < 17 {
				e := &entry{Event: proto.CloneOf(h.move().Event)}
				h.job.Sealed.Moves++
				e.GetMoved().Number, h.job.Moves = h.job.Sealed.Moves, append(h.job.Moves, e.GetMoved())
				h.moveTo(e, h.job.ClosesMs())
				h.put(e, h.seal())
			}
		}},

		"an unsigned roll": {audit.Unsigned, "the roll", func(h *history) { h.making().GetRollMade().Roll.Size++ }},
		"a roll made late": {audit.BrokenRule, "after the request", func(h *history) { h.put(h.making(), h.keyed()) }},
		"a prepaid roll":   {audit.BrokenRule, "did not begin", func(h *history) { h.making().GetRollMade().Roll.Prepaid++ }},
		"another's roll": {audit.BrokenRule, "another registrar", func(h *history) {
			w, other := must(records.ActionOf(h.making().Signed[0])), keyfile.Public(h.site.Treasury)
			w.GetMakeRoll().Registrar, h.making().GetRollMade().Roll.Registrar = other, other
			h.signAs(h.making(), nil, w)
		}},
		"an unsigned change": {audit.Unsigned, "revision 2", func(h *history) { h.revision(2).GetRollChanged().Generations[0].Serial = 5 }},
		"another registrar's change": {audit.Unsigned, "revision 2", func(h *history) {
			h.rechange(2, h.site.Treasury, func(c *api.ChangeRoll) { c.Registrar = keyfile.Public(h.site.Treasury) })
		}},
		"a size nobody asked for": {audit.BrokenRule, "from 6 voter numbers to 7", func(h *history) { h.revision(1).GetRollChanged().Size++ }},
		"a smaller roll": {audit.BrokenRule, "from 12 voter numbers to 11", func(h *history) {
			h.rechange(3, h.site.registrar, func(c *api.ChangeRoll) { c.Size = 11 })
		}},
		"a generation twice": {audit.BrokenRule, "generation 1", func(h *history) {
			h.rechange(3, h.site.registrar, func(c *api.ChangeRoll) { c.Generations[0].Serial = 1 })
		}},
		"a stale request":          {audit.BrokenRule, "revision 2", func(h *history) { h.put(h.revision(2), h.request()) }},
		"a change that is hidden":  {audit.BrokenRule, "revision 3", func(h *history) { h.job.Sealed.RollRevision, h.job.Final.Roll.Revision = 2, 2 }},
		"a larger roll at the end": {audit.BrokenRule, "the record says 13", func(h *history) { h.job.Final.Roll.Size++ }},
		"leavers who never left":   {audit.BrokenRule, "0 vacant", func(h *history) { h.job.Final.Roll.Vacant++ }},
		"fewer passes withdrawn":   {audit.BrokenRule, "12 and 2", func(h *history) { h.job.Final.Roll.Revoked-- }},
		"a guard ignored": {audit.BrokenRule, "which had voted", func(h *history) {
			h.rechange(3, h.site.registrar, func(c *api.ChangeRoll) { c.UnlessVotedIn = []uint64{h.ID} })
		}},

		"a change by a withdrawn pass in edition 5": {audit.BallotAdded, "number 0 voted with a pass that had been withdrawn", func(h *history) {
			h.put(h.revision(3), h.bundleOf(0, 1))
			h.request().JobEdition = 5
		}},
		"which was allowed until then": {"", "", func(h *history) {
			h.put(h.revision(3), h.bundleOf(0, 1))
			h.request().JobEdition = 0
		}},

		"an end with no proxy": {"", "", func(h *history) { h.rechange(2, h.site.registrar, func(c *api.ChangeRoll) { c.ProxiesEndMs = 1 }) }},
		"an unsigned end":      {audit.Unsigned, "revision 2", func(h *history) { h.revision(2).GetRollChanged().ProxiesEndMs = 1 }},
		"a proxy that had ended": {audit.BallotAdded, "number 2 voted by a proxy that had ended", func(h *history) {
			proxy := organising.Voter{Serial: 2, Generation: records.AsProxy(1), Weight: 3}
			h.rechange(2, h.site.registrar, func(c *api.ChangeRoll) {
				c.Generations[0].Generation, c.ProxiesEndMs = proxy.Generation, h.bundleOf(2, 0).GetBundled().TimeMs
			})
			h.swap(2, 0, h.first(proxy, 1))
		}},
		"a proxy revived": {audit.BrokenRule, "revives proxies", func(h *history) {
			h.rechange(2, h.site.registrar, func(c *api.ChangeRoll) { c.Generations[0].Generation, c.ProxiesEndMs = records.AsProxy(1), 1 })
			h.rechange(3, h.site.registrar, func(c *api.ChangeRoll) { c.ProxiesEndMs = h.job.Spec().ClosesMs })
		}},

		"a withdrawn pass":                    {audit.BallotAdded, "withdrawn", func(h *history) { h.swap(2, 0, h.first(organising.Voter{Serial: 2}, 0)) }},
		"a pass withdrawn before the request": {audit.BallotAdded, "withdrawn", func(h *history) { h.swap(1, 0, h.first(organising.Voter{Serial: 1}, 0)) }},
		"a number not admitted":               {audit.BallotAdded, "not on the roll", func(h *history) { h.swap(10, 0, h.first(organising.Voter{Serial: 12}, 0)) }},
		"a number not yet admitted":           {audit.BallotAdded, "not on the roll", func(h *history) { h.put(h.bundleOf(10, 0), h.revision(2)); h.reseal() }},
		"a row before the key":                {audit.BallotAdded, "outside the time", func(h *history) { h.put(h.bundleOf(0, 0), h.keyed()) }},
		"a row after the seal":                {audit.BallotAdded, "after the seal", func(h *history) { h.put(h.bundleOf(0, 2), h.final()) }},
		"a row not counted":                   {audit.BallotDropped, "only 8 were counted", func(h *history) { h.add(h.seal(), h.first(organising.Voter{Serial: 5}, 0)) }},
		"a voter twice":                       {audit.BallotAdded, "twice", func(h *history) { h.swap(10, 0, h.first(organising.Voter{Serial: 4}, 0)) }},
		"a turn skipped":                      {audit.BallotAdded, "out of turn", func(h *history) { h.take(h.bundleOf(0, 1)); h.reseal() }},
		"a change too many": {audit.BallotAdded, "change 3", func(h *history) {
			row := proto.CloneOf(h.row(0, 2))
			row.Turn++
			h.bundleOf(0, 2).rows = []*api.Row{h.row(0, 2), row}
			h.reseal()
		}},
		"no such cell":          {audit.BallotAdded, "no group", func(h *history) { h.row(4, 0).Cell = 3 }},
		"weights that wrap":     {audit.BrokenRule, "beyond its most", func(h *history) { h.row(4, 0).Weight = 1<<64 - 1; h.reseal() }},
		"one holder":            {audit.WrongCertificate, "2 boxes", func(h *history) { h.bundleOf(4, 0).GetBundled().Holders = 1 }},
		"a fourth keeper":       {audit.WrongCertificate, "2 boxes", func(h *history) { h.bundleOf(4, 0).GetBundled().Holders = 9 }},
		"another shard's boxes": {audit.WrongCertificate, "2 boxes", func(h *history) { h.bundleOf(4, 0).GetBundled().Shard++ }},
		"rows in another order": {audit.WrongSeal, "name the rows", func(h *history) { h.put(h.bundleOf(10, 0), h.bundleOf(4, 0)) }},
		"other turns":           {audit.WrongSeal, "the turns", func(h *history) { h.job.Sealed.TurnsRoot[0] ^= 1 }},
		"a voter more":          {audit.BallotAdded, "7 ballots", func(h *history) { h.editTurnout(func(t *api.Turnout) { t.Ballots++ }) }},
		"more weight":           {audit.BallotAltered, "weigh 8", func(h *history) { h.editTurnout(func(t *api.Turnout) { t.Weight++ }) }},
		"a larger group":        {audit.BallotAltered, "the groups", func(h *history) { h.editTurnout(func(t *api.Turnout) { t.Groups[2]++ }) }},
		"a late row hidden":     {audit.BrokenRule, "after the close", func(h *history) { h.bundleOf(10, 0).GetBundled().TimeMs = h.job.ClosesMs() }},

		"a heavier row": {audit.InvalidBallot, "does not have", func(h *history) { h.row(4, 0).Weight++; h.reseal() }},
		"an old pass as a new": {audit.InvalidBallot, "does not have", func(h *history) {
			h.swap(2, 0, h.first(organising.Voter{Serial: 2}, 0))
			h.row(2, 0).Generation++
			h.reseal()
		}},
		"another registrar's pass": {audit.InvalidBallot, "ineligible", func(h *history) {
			data, _, err := h.Crypto().Make(ballot.DerivePass(h.site.Treasury, h.site.Genesis.ID(), h.pass(organising.Voter{Serial: 4}).Terms), []question.Answer{{0}})
			h.swap(4, 0, must(data, err))
		}},
		"a bad signature": {audit.InvalidBallot, "not signed", func(h *history) {
			data := h.first(organising.Voter{Serial: 4}, 0)
			data[len(data)-40] ^= 1
			h.swap(4, 0, data)
		}},
		"another's proof": {audit.InvalidBallot, "not proved", func(h *history) {
			parts := must(ballot.Split(h.Crypto().Job.Params(), h.first(organising.Voter{}, 0)))
			h.swap(4, 0, h.Crypto().Seal(h.pass(organising.Voter{Serial: 4}), parts.Ciphertext, parts.Proof))
		}},
		"an invented parent": {audit.InvalidBallot, "change 2 of voter number 0, signed for by keepers", func(h *history) {
			h.swap(0, 2, h.change(organising.Voter{}, h.change(organising.Voter{}, h.first(organising.Voter{}, 0), 0), 0))
		}},

		"an early seal":          {audit.WrongSeal, "before its close", func(h *history) { h.job.Sealed.TimeMs = h.job.ClosesMs() - 1 }},
		"cut short in silence":   {audit.WrongSeal, "cut short", func(h *history) { h.job.Sealed.TimeMs = h.job.ClosesMs() + records.GraceMs(h.job.Spec()) }},
		"a frozen sum":           {audit.WrongSeal, "version 2", func(h *history) { h.job.Sealed.FrozenDigest = make([]byte, 32) }},
		"another sealed turnout": {audit.WrongSeal, "after the seal", func(h *history) { h.job.Sealed.Turnout.Weight++ }},
		"a trouble of nothing": {audit.WrongSeal, "no trouble", func(h *history) {
			h.job.Sealed.Troubles = []*api.Trouble{{Gateway: make([]byte, 32)}, {Gateway: h.job.Requested.Gateways[0].Key, Absent: true}}
		}},
		"another plan":           {audit.WrongSeal, "the sums", func(h *history) { h.job.Sealed.PlanDigest[0] ^= 1 }},
		"a lone voter shown":     {audit.WrongSeal, "not withheld", func(h *history) { h.job.Sealed.Withheld = nil }},
		"a lone voter left over": {audit.WrongSeal, "the sums", func(h *history) { h.job.Sealed.Withheld = []uint32{2} }},
		"other groups opened":    {audit.BrokenRule, "withholds", func(h *history) { h.job.Closed.Withheld = nil }},
		"a late total":           {audit.BrokenRule, "the total was taken", func(h *history) { h.job.Closed.TimeMs = h.job.EndsMs() }},
		"another total hash":     {audit.WrongTotal, "committed", func(h *history) { h.job.Closed.TotalHash[0] ^= 1 }},
		"another long half":      {audit.WrongTotal, "committed", func(h *history) { h.job.Closed.TotalC1Digest[0] ^= 1 }},
		"another short half":     {audit.WrongTotal, "committed", func(h *history) { h.job.Closed.TotalC0[0] ^= 1 }},
		"another share":          {audit.WrongShare, "does not hold", func(h *history) { h.job.Final.Shares[0].Value[0] ^= 1 }},
		"an anchor":              {audit.BrokenRule, "anchor", func(h *history) { h.job.Final.Shares[0].AnchorHash = make([]byte, 32) }},
		"other counts":           {audit.WrongResult, "the shares give", func(h *history) { h.job.Final.Counts[0]++ }},
		"a fee for batches":      {audit.BrokenRule, "batches", func(h *history) { h.job.Final.BatchesSigned[0]++ }},
		"uneven halves":          {audit.WrongFee, "divided", func(h *history) { h.job.Payment.Payouts[0].Amount++; h.job.Payment.Payouts[1].Amount-- }},
		"another's account":      {audit.WrongFee, "did not request", func(h *history) { h.request().Charge.Account[0] ^= 1 }},
		"too high a charge":      {audit.WrongFee, "accepts only", func(h *history) { h.request().Charge.Amount = h.job.Spec().MaxCharge + 1 }},
		"money for keepers":      {audit.WrongFee, "keepers", func(h *history) { h.request().Charge.EachKeeper = h.request().Charge.Amount/3 + 1 }},
	},
	"own": {
		"nothing":                       {"", "", func(*history) {}},
		"a close before the last voter": {audit.BrokenRule, "not everybody", func(h *history) { h.put(h.move(), h.bundleOf(2, 0)) }},
		"a used pass withdrawn":         {audit.BrokenRule, "which had voted", func(h *history) { h.put(h.revision(1), h.move()) }},
		"a last moment too soon":        {audit.WrongSeal, "last moment", func(h *history) { h.job.Sealed.LastMomentMs = records.LastMoment(h.job, 0) - 1 }},
		"a last moment too late":        {audit.WrongSeal, "last moment", func(h *history) { h.job.Sealed.LastMomentMs = records.LatestSeal(h.job) + 1 }},
		"a needless warning":            {audit.WrongSeal, "everybody", func(h *history) { h.job.Sealed.Troubles = []*api.Trouble{{Gateway: make([]byte, 32), Absent: true}} }},
	},
	"too-few": {
		"a member blamed":      {audit.BrokenRule, "out of reach", func(h *history) { h.job.Final.Absent = []uint32{1} }},
		"the committee blamed": {audit.BrokenRule, "takes no ballots", func(h *history) { h.job.Final.Failure = api.Failure_FAILURE_COMMITTEE_UNREACHABLE }},
		"a plan":               {audit.WrongSeal, "its minimum", func(h *history) { h.reseal() }},
	},
	"cancelled": {
		"a row": {audit.BallotDropped, "only 0 were counted", func(h *history) {
			bundled := &api.Bundled{TimeMs: h.job.Keyed.TimeMs, Holders: 3}
			h.put(&entry{&api.Event{Kind: &api.Event_Bundled{Bundled: bundled}}, []*api.Row{h.rowFor(h.first(organising.Voter{}, 0))}}, h.final())
		}},
		"a turnout": {audit.BrokenRule, "no seal", func(h *history) { h.job.Final.Turnout.Rows++ }},
	},
	"no-total": {
		"an early end":       {audit.BrokenRule, "still to run", func(h *history) { h.job.Final.TimeMs = h.job.EndsMs() - 1 }},
		"members blamed":     {audit.BrokenRule, "blames", func(h *history) { h.job.Final.Absent = []uint32{1, 2} }},
		"a timeout":          {audit.NotInLog, "milestone", func(h *history) { h.job.Final.Failure = api.Failure_FAILURE_DECRYPTION_TIMEOUT }},
		"too few ballots":    {audit.BrokenRule, "yet had 2", func(h *history) { h.job.Final.Failure = api.Failure_FAILURE_TOO_FEW_BALLOTS }},
		"an unknown failure": {audit.BrokenRule, "no known reason", func(h *history) { h.job.Final.Failure = 99 }},
	},
	"no-shares": {
		"one member blamed":    {audit.BrokenRule, "left a threshold", func(h *history) { h.job.Final.Absent = h.job.Final.Absent[:1] }},
		"blame for slow boxes": {audit.BrokenRule, "over half", func(h *history) { h.job.Closed.TimeMs = (h.job.Sealed.TimeMs+h.job.EndsMs())/2 + 2 }},
		"a total just in time": {"", "", func(h *history) { h.job.Closed.TimeMs = (h.job.Sealed.TimeMs + h.job.EndsMs()) / 2 }},
	},
}

func lockKey() []byte {
	return must(bfv.GenerateOperatorSecret(bfv.Toy, [32]byte{})).PublicFor(bfv.V3).Bytes()
}

// requestLock has the requester ask for a lock, in a poll that was run with none.
func (h *history) requestLock(key []byte) {
	h.job.Spec().LockKey = key
	h.signAs(h.request(), h.site.registrar, &api.Write{Action: &api.Write_Request{Request: h.job.Spec()}})
}

// handlersLies take no key. They are told of the poll with a standing roll.
var handlersLies = map[string]lie[fstest.MapFS]{
	"no format":                 {"", "", func(f fstest.MapFS) { delete(f, "format") }},
	"a ballot removed":          {audit.BallotDropped, "not in the archive", func(f fstest.MapFS) { delete(f, fileOf(f, "4-0.ballot")) }},
	"a replaced ballot removed": {audit.BallotDropped, "change 1", func(f fstest.MapFS) { delete(f, fileOf(f, "0-1.ballot")) }},
	"a ballot altered":          {audit.BallotAltered, "number 4", func(f fstest.MapFS) { f[fileOf(f, "4-0.ballot")].Data[500] ^= 1 }},
	"a ballot copied":           {audit.BallotAltered, "number 4", func(f fstest.MapFS) { f[fileOf(f, "4-0.ballot")] = f[fileOf(f, "3-0.ballot")] }},
	"a ballot added":            {audit.BallotAdded, "do not name", func(f fstest.MapFS) { f[path.Dir(fileOf(f, "4-0.ballot"))+"/more/4-0.ballot"] = f["key"] }},
	"a bundle added":            {audit.BallotAdded, "never acknowledged", func(f fstest.MapFS) { f["bundles/999/5-0.ballot"] = f["key"] }},
	"a bundle twice":            {audit.BallotAdded, "that one event", func(f fstest.MapFS) { f["bundles/999/rows.json"] = f[fileOf(f, "rows.json")] }},
	"a last change removed": {audit.BallotDropped, "only 7 are here", func(f fstest.MapFS) {
		delete(f, path.Dir(fileOf(f, "0-2.ballot"))+"/rows.json")
		delete(f, fileOf(f, "0-2.ballot"))
	}},
	"a row altered": {audit.BallotAdded, "does not have this row", func(f fstest.MapFS) {
		g, list := &forgery{files: f}, new(api.ListRowsResponse)
		g.readJSON(fileOf(f, "rows.json"), list)
		list.Rows[0].Row.Weight++
		g.writeJSON(fileOf(f, "rows.json"), list)
	}},
	"no roll":           {audit.NotInLog, "whole", func(f fstest.MapFS) { delete(f, "roll/0.json") }},
	"no last revision":  {audit.NotInLog, "whole", func(f fstest.MapFS) { delete(f, "roll/3.json") }},
	"a revision twice":  {audit.NotInLog, "something else", func(f fstest.MapFS) { f["roll/2.json"] = f["roll/1.json"] }},
	"the total altered": {audit.WrongTotal, "committed", func(f fstest.MapFS) { f["total"].Data[100] ^= 1 }},
}

func testForgedHistories(t *testing.T, d *docket, polls map[string]*rowPoll) {
	for poll, lies := range ledgersLies {
		for name, l := range lies {
			t.Run(poll+": "+name, func(t *testing.T) {
				h := polls[poll].history()
				l.tell(h)
				if report := l.check(t, d, h.site.Genesis, h.sign()); report.ShutOut.Possible() != h.job.Sealed.Warns() {
					t.Errorf("the seal has %d troubles, and the report %+v", len(h.job.Sealed.GetTroubles()), report.ShutOut)
				}
			})
		}
	}
	for name, l := range handlersLies {
		t.Run(name, func(t *testing.T) {
			files := polls["standing"].history().sign()
			l.tell(files)
			l.check(t, d, polls["standing"].site.Genesis, files)
		})
	}
}

func (l lie[T]) check(t *testing.T, d *docket, g *audit.Genesis, files fstest.MapFS) *audit.Report {
	report := must(d.examine(t, g, files, audit.Options{}))
	if (l.fault == "" && report.Verdict != audit.OK) || (l.fault != "" && !finds(report, l.fault, l.words)) {
		t.Errorf("wanted %q with %q, and got %s with %v", l.fault, l.words, report.Verdict, report.Findings)
	}
	return report
}
