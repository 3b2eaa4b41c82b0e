package audit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A LogReport is the outcome of [Log].
type LogReport struct {
	// Events is the size of the log that was gone through.
	Events uint64 `json:"events"`
	// Signatures is how many held.
	Signatures int `json:"signatures"`
	// Resets are the times at which the keepers reset the ledger with loss.
	Resets []time.Time `json:"resets,omitempty"`
	// Findings holds at most a hundred.
	Findings []Finding `json:"findings"`
}

// Log goes through the whole log, and checks that whoever it speaks for has signed:
// transfers, operators' registrations and keys, and every poll's request, dealings,
// shares, moves and roll. It also checks that no signed transfer, request, roll or move was used twice, that each
// poll had the gateways of the settings, and that the keepers got their part of its charge. Ballots and results are for the audit of each poll.
func Log(ctx context.Context, via Network, progress func(done, total int)) (*LogReport, error) {
	return LogWith(ctx, via, Options{Progress: progress})
}

// LogWith is [Log] with options, of which it heeds Timeout and Progress.
func LogWith(ctx context.Context, via Network, options Options) (*LogReport, error) {
	c, timeout := client.Of(via), cmp.Or(options.Timeout, defaultTimeout)
	asking, cancel := context.WithTimeout(ctx, timeout)
	latest, err := c.Checkpoint(asking, "")
	cancel()
	if err != nil {
		return nil, err
	}
	network, err := evidence.NewNetwork(c.Genesis())
	if err != nil {
		return nil, err
	}
	head, err := network.Checkpoint(latest.GetCheckpoint())
	if err != nil {
		return nil, err
	}
	r := newLogReader(c.Genesis(), network)
	for r.events < uint64(head.N) {
		page, err := logPage(ctx, c, timeout, latest.GetCheckpoint(), r.events)
		if err != nil {
			return nil, err
		}
		events, err := network.Events(page)
		if err != nil {
			return nil, err
		}
		for _, event := range events {
			r.read(event)
		}
		if options.Progress != nil {
			options.Progress(int(min(r.events, uint64(head.N))), int(head.N))
		}
	}
	return &LogReport{Events: r.events, Signatures: r.signatures, Resets: r.resets, Findings: append([]Finding{}, r.findings...)}, nil
}

// logPage fetches events that are of one history with a checkpoint.
func logPage(ctx context.Context, c *client.Client, timeout time.Duration, checkpoint string, from uint64) (*api.LogProof, error) {
	ctx, cancel := client.WithStallTimeout(ctx, timeout)
	defer cancel()
	page, err := c.Leaves(ctx, from)
	if err != nil {
		return nil, err
	}
	return page, c.Compare(ctx, checkpoint, page.GetCheckpoint())
}

type logReader struct {
	check
	genesis    *genesis.Genesis
	network    *evidence.Network
	events     uint64
	signatures int
	// jobs has, of each job, who may sign for it.
	jobs  map[uint64]*api.Job
	rolls map[uint64]*loggedRoll
	// electorates has the last size of each open contest.
	electorates map[uint64]*api.ElectorateSet
	// spent has the writes that have cost their authors money, or moved a close.
	spent map[[sha256.Size]byte]bool
	// settings are those in force, and amendments counts the changes to them.
	settings   genesis.Settings
	amendments uint64
	resets     []time.Time
}

func newLogReader(g *genesis.Genesis, network *evidence.Network) *logReader {
	return &logReader{
		genesis: g, network: network.In(network.Eras().All()[0]), settings: g.Settings,
		jobs: map[uint64]*api.Job{}, rolls: map[uint64]*loggedRoll{}, spent: map[[sha256.Size]byte]bool{},
		electorates: map[uint64]*api.ElectorateSet{},
	}
}

func (r *logReader) read(event evidence.Event) {
	r.events = event.Index + 1
	job := r.jobs[event.GetJob()]
	signatures, err := r.network.CheckAuthors(job, event.Event)
	r.signatures += signatures
	if err != nil {
		r.find(Unsigned, "event %d: %v", event.Index, err)
	}
	r.followEra(event)
	checkRenewed(&r.check, event.GetDrawn(), r.network.Eras().LossMs(r.network.Era()))
	r.checkSettings(event)
	r.followRolls(event, err == nil)
	r.followElectorate(event)
	r.checkKeepersPart(event)
	switch requested := event.GetRequested(); {
	case requested != nil:
		spec := &api.JobSpec{Registrar: requested.GetSpec().GetRegistrar()}
		r.jobs[event.GetJob()] = &api.Job{Edition: event.JobEdition, Requested: &api.Requested{Requester: requested.Requester, Spec: spec, Gateways: requested.Gateways}}
	case job != nil && event.GetDrawn() != nil:
		job.Drawn = event.GetDrawn()
	case job != nil && event.GetFinal() != nil:
		job.Drawn = nil // only a gateway has more to say
	}
	if err == nil && (event.GetRequested() != nil || event.GetTransferred() != nil || event.GetRollMade() != nil || event.GetMoved() != nil) {
		// Nobody but its author can make a second signature of a write.
		write := sha256.Sum256(event.GetSigned()[0].GetSignature())
		if r.spent[write] {
			r.find(Unsigned, "event %d: the write was signed once, and is used twice", event.Index)
		}
		r.spent[write] = true
	}
}

// checkSettings follows the amendments, and holds each request to those before it.
func (r *logReader) checkSettings(event evidence.Event) {
	if amendment := event.GetAmended(); amendment != nil {
		r.amendments++
		settings, err := genesis.ParseSettings(amendment.Settings)
		if err != nil || amendment.Number != r.amendments {
			r.find(BrokenRule, "event %d: these are not sound settings of number %d", event.Index, r.amendments)
		}
		r.settings = settings
	}
	requested := event.GetRequested()
	if requested == nil {
		return
	}
	same := func(a, b *api.Gateway) bool { return proto.Equal(a, b) }
	if !slices.EqualFunc(requested.Gateways, records.Gateways(r.settings.Gateways, requested.Spec), same) {
		r.find(BrokenRule, "event %d: poll %d does not have the gateways of the settings", event.Index, event.GetJob())
	}
}
