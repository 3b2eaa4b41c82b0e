package ceremony

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/node/ledger/merklelog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/node/ledger/state"
	"github.com/quorumglass/quorumglass/internal/node/ledger/witnesses"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Stopped is the folders of a replica that is not running. Its methods are the
// three steps of a reset, which package reset explains.
type Stopped struct {
	genesis *genesis.Genesis
	home    home.Home
	key     ed25519.PrivateKey
	log     *slog.Logger
}

// OpenStopped fails if the replica is running.
func OpenStopped(g *genesis.Genesis, keysDir, dataDir string, log *slog.Logger) (*Stopped, error) {
	h := home.At(keysDir, dataDir)
	key, err := h.Identity()
	if err != nil {
		return nil, err
	}
	return &Stopped{g, h, key, log}, replica.CheckStopped(dataDir)
}

// lock also keeps a running replica's floor from a step that was given the wrong data folder.
func (s *Stopped) lock() (book *eras.Book, unlock func(), err error) {
	if unlock, err = s.home.Lock(); err != nil {
		return nil, nil, err
	}
	if book, err = s.home.OpenBook(s.genesis, keyfile.Public(s.key)); err == nil {
		err = s.home.Marks().Note()
	}
	if err != nil {
		unlock()
	}
	return book, unlock, err
}

// settings are those of the replica in the next era. If it is new there, its data folder may be its predecessor's.
func (s *Stopped) settings(known *era.Chain, next *genesis.Genesis) (replica.Config, error) {
	settings := s.home.ReplicaConfig(next, s.key)
	settings.Network, settings.Logger, settings.History = s.genesis.ID(), s.log, state.History{}
	settings.Inherits = known.Present().Network.Roster().Seat(settings.Identity) < 0
	for _, other := range known.All() {
		settings.OtherEras = append(settings.OtherEras, home.SignersOf(other.Network))
	}
	_, err := s.home.Secrets(next)
	return settings, err
}

// readFloor takes a damaged floor for none.
func (s *Stopped) readFloor() (floor.Contents, error) {
	found, err := floor.ReadAll(s.home.Marks().Keys)
	if errors.Is(err, floor.ErrDamaged) {
		return floor.Contents{}, nil
	}
	return found, err
}

// Report signs the replica's floor. One that is missing, damaged or marked counts as restored, and so does one that a gateway has contradicted.
func (s *Stopped) Report(fromCopy bool) (reset.Report, error) {
	book, unlock, err := s.lock()
	if err != nil {
		return reset.Report{}, err
	}
	defer unlock()
	known, err := book.With(book.Filed()...)
	if err != nil {
		return reset.Report{}, err
	}
	own, seat := book.Own().EraID(), book.Own().Roster().Seat(keyfile.Public(s.key))
	if seat < 0 { // a newcomer's offline copy is from before its era
		seat = known.Present().Network.Roster().Seat(keyfile.Public(s.key))
	}
	if seat < 0 {
		return reset.Report{}, s.home.NoSeat(book.Own(), home.IdentityFile)
	}
	found, err := s.readFloor()
	report := reset.Report{
		Era: own[:], Replica: seat + 1, Floor: reset.HeadOf(found.Head), Refusals: found.Refusals,
		Restored: fromCopy || found.Head.N == 0 || s.home.Marks().Marked() || witnesses.KeepsConflict(s.home.Marks().Keys),
		Made:     time.Now().UTC(), Records: known.Records(),
	}
	if file, err := os.Stat(s.home.Path(floor.Name)); home.IsUnread(err) {
		return reset.Report{}, err
	} else if err == nil && file.ModTime().Before(report.Made) {
		report.Ran = file.ModTime().UTC()
	}
	report.Sign(s.genesis, s.key)
	return report, err
}

var errOldReport = errors.New("this replica's floor has moved since its file was written; write that again")

// Plan reads the whole data folder, and proposes it as the copy to start from. If
// seating is set, the plan is a loss under which its replicas, signers, beacon and shards take over.
func (s *Stopped) Plan(reports []reset.Report, seating *genesis.Genesis) (reset.Plan, error) {
	book, unlock, err := s.lock()
	if err != nil {
		return reset.Plan{}, err
	}
	defer unlock()
	known, err := book.With(book.Filed()...)
	if err != nil {
		return reset.Plan{}, err
	}
	for _, report := range reports {
		_, _ = known.Take(report.Records...) // a liar's are passed over
	}
	plan := reset.Plan{Source: genesis.Hex(keyfile.Public(s.key)), Reports: reports, Records: known.Records()}
	copied, err := s.inspect(&plan, known, cmp.Or(seating, known.Present().Network))
	if err != nil {
		return plan, err
	}
	own, err := s.readFloor()
	if report, reported := plan.ReportOf(plan.Source); err != nil || (reported && report.Floor != reset.HeadOf(own.Head)) {
		return plan, cmp.Or(err, errOldReport)
	}
	verdict, err := plan.Weigh(s.genesis)
	// Nobody could sign on from a charter of a loss that was logged, but that the keepers have given up.
	if err == nil && (verdict.Loss != "" || seating != nil || copied.Rehearsed().LossMs > known.Present().TimeMs()) {
		after := max(known.Present().TimeMs(), book.Own().Charter().GetTimeMs(), copied.Rehearsed().EraMs, reset.LastNumber(known, reports))
		fromCopy, chainErr := era.NewChain(copied.Network())
		if chainErr != nil {
			return plan, chainErr
		}
		if _, _ = fromCopy.Take(plan.Records...); fromCopy.Present().ID != known.Present().ID {
			plan.CopyRoster = new(fromCopy.Present().Network.Roster())
		}
		plan.Charter, err = draftLoss(plan, copied, verdict.Present, seating, max(time.Now().UnixMilli(), after+1))
	}
	plan.Sign(s.genesis, s.key)
	return plan, err
}

// latestSettings are the copy's, unless it is of an earlier era. Its boxes and gateways may then have been replaced since, for stolen keys.
func latestSettings(copied state.Rehearsal, present *genesis.Genesis) genesis.Settings {
	old, settings := copied.Settings, present.Settings
	if copied.EraMs >= present.Charter().GetTimeMs() {
		return old
	}
	if kept := settings.AllShards(); len(old.Shards) > len(kept) { // a loss from a still older copy took some away
		settings.Shards = slices.Concat(kept, old.Shards[len(kept):])
	}
	// The charter is the next entry of the copy's log, so no later edition can begin before it.
	if copied.Edition < genesis.FifthEdition {
		settings.Parties, settings.PartiesOnly, settings.DormantAfterMs = nil, false, 0
	}
	return settings
}

// draftLoss keeps the settings, but for shards that are not those of the roster. It tries the
// charter on the copy, since replicas that have applied one serve nobody until it is logged.
func draftLoss(plan reset.Plan, copied *state.State, present, seating *genesis.Genesis, timeMs int64) ([]byte, error) {
	settings := latestSettings(copied.Rehearsed(), present)
	next, shards := cmp.Or(seating, present), len(settings.AllShards())
	if (seating != nil && len(seating.Shards) > 0) || next.Roster().CheckShards(settings.Shards) != nil {
		settings.Shards = next.Shards
	}
	if len(settings.AllShards()) < shards {
		return nil, fmt.Errorf("the copy has %d shards, and the roster must list its boxes in each", shards)
	}
	charter := present.Loss(timeMs, next.Roster(), settings, uint64(plan.Copy.Size), plan.Copy.Root)
	command := &rulespb.Command{Kind: &rulespb.Command_Charter{Charter: &rulespb.Charter{Era: era.Signed(charter), Records: plan.Records}}}
	if err := copied.TryLoss(command, time.UnixMilli(timeMs)); err != nil {
		return nil, fmt.Errorf("this copy would refuse the charter of the reset: %w", err)
	}
	return proto.Marshal(charter)
}

// inspect describes the copy in a plan, and returns its state.
func (s *Stopped) inspect(plan *reset.Plan, known *era.Chain, next *genesis.Genesis) (*state.State, error) {
	settings, err := s.settings(known, next)
	if err != nil {
		return nil, err
	}
	checker, err := authority.New(s.genesis)
	if err != nil {
		return nil, err
	}
	copied := state.New(s.genesis, checker, func(replica.Entry, error) {})
	settings.Application = copied
	// A deposed leader's last entries may hold a write that its successor has refused for good.
	keep := func(lastTerm uint64, applied any) bool {
		result := applied.(rules.Result)
		isSigned := func(r reset.Report) bool { return uint64(r.Floor.Size) > result.FirstLeaf && plan.Covers(r.Floor) }
		return len(result.Events) == 0 || !plan.MayBeDeposed(known.Present().Network, lastTerm) || slices.ContainsFunc(plan.Reports, isSigned)
	}
	plan.Restart, err = replica.Inspect(settings, func(db pebble.Reader) error { return proveFloors(db, plan) }, keep)
	return copied, err
}

func proveFloors(db pebble.Reader, plan *reset.Plan) error {
	log, err := merklelog.Open(db)
	if err != nil {
		return err
	}
	plan.Copy, plan.Proofs = reset.HeadOf(log.Tree()), map[int64]tlog.TreeProof{}
	for _, report := range plan.Reports {
		path, err := merklelog.At(db, log.Size()).Extends(uint64(report.Floor.Size))
		if err != nil {
			return err
		}
		proof := make(tlog.TreeProof, len(path))
		for i, hash := range path {
			proof[i] = tlog.Hash(hash)
		}
		plan.Proofs[report.Floor.Size] = proof
	}
	return nil
}
