package state

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// newBoxedScript has three operators and a gateway. In edition 3 it also has shard 1, which is outside the replicas and closed.
func newBoxedScript(t testing.TB, edition uint32) *script {
	s := newScript(t, func(g *genesis.Genesis) {
		g.Edition, g.Gateways = edition, []genesis.Gateway{{Key: publicOf("gateway"), URL: "https://g", Address: "g:1"}}
		g.Accounts[0].Balance = 1 << 40
		outer := genesis.Shard{Closed: true}
		for i, name := range replicaNames {
			outer.Boxes = append(outer.Boxes, genesis.NewBox(keyOf("keeper of "+name), 1, publicOf(boxName(1, uint32(i+1))), "box:1"))
		}
		if edition >= genesis.BoxEdition {
			g.Shards = []genesis.Shard{{}, outer}
		}
	})
	for _, name := range operatorNames {
		s.accept(s.attested(s.register(name), nil, 1, 2, 3))
	}
	return s
}

func boxName(shard, keeper uint32) string { return fmt.Sprint([]string{"r", "box"}[shard], keeper) }

func (s *script) scope() intake.Scope       { return intake.FirstEra(s.machine.network) }
func (s *script) record(id uint64) *api.Job { return must(s.machine.Job(id)) }

func (s *script) requestV3(amend func(*api.JobSpec)) *api.Write {
	spec := s.request().GetWrite().Write.GetRequest()
	spec.Version, spec.Registrar, spec.Changes, spec.LatestCloseMs = records.Version, publicOf("registrar"), 2, spec.ClosesMs+60_000
	amend(spec)
	return &api.Write{Action: &api.Write_Request{Request: spec}}
}

// countersigned is paid for by alice.
func (s *script) countersigned(registrar string, w *api.Write) *rulespb.Command {
	nonce := records.Nonce(hashOf(fmt.Sprint(len(s.entries))))
	signed := must(records.CountersignWrite(keyOf("alice"), keyOf(registrar), s.machine.network, s.now.Add(10*time.Second), nonce, w))
	return &rulespb.Command{Kind: &rulespb.Command_Write{Write: &rulespb.Write{Signed: signed, Write: w}}}
}

// open takes a request as far as its voting.
func (s *script) open(request *rulespb.Command) uint64 {
	s.t.Helper()
	s.accept(request)
	id := s.machine.Summary().Jobs
	s.accept(drawOf(id, s.beacon.Beacon(s.genesis, s.record(id).Requested)))
	for _, name := range operatorNames[:2] {
		deal := s.write(name, &api.Write{Action: &api.Write_Deal{Deal: &api.Deal{Job: id, Hash: hashOf(fmt.Sprint(name, id))}}})
		deal.GetWrite().KeyPart, deal.GetWrite().SlicesHash = make([]byte, bfv.Toy.KeySize()), hashOf(name)
		if s.machine.Summary().Edition < genesis.FifthEdition {
			s.accept(s.attested(deal, s.record(id), 1, 2, 3))
		} else {
			s.accept(s.worded(&api.Work{Pieces: []*api.Work_Piece{s.piece(deal.GetWrite(), s.record(id))}}))
		}
	}
	return id
}

func (s *script) piece(w *rulespb.Write, job *api.Job) *api.Work_Piece {
	statement := must(records.AttachmentDigest(s.scope().Era, w, job))
	return &api.Work_Piece{Write: w.Signed, Statement: statement[:], KeyPart: w.KeyPart, SlicesHash: w.SlicesHash}
}

// worded has Q boxes of shard 0 sign for some work.
func (s *script) worded(work *api.Work) *rulespb.Command {
	for keeper := uint32(1); keeper <= 4; keeper++ {
		word := &api.WorkWord{Keeper: keeper, TimeMs: s.now.UnixMilli()}
		word.Signature = ed25519.Sign(keyOf(boxName(0, keeper)), s.scope().WorkHeld(intake.WorkStoreOf(0, work.Pieces), word))
		work.Words = append(work.Words, word)
	}
	return &rulespb.Command{Kind: &rulespb.Command_Work{Work: &rulespb.Work{Work: work}}}
}

func rowOf(job uint64, serial, turn uint32) *api.Row {
	return &api.Row{Job: job, Serial: serial, Turn: turn, Weight: 1, Digest: hashOf(fmt.Sprint(job, serial, turn))}
}

func (s *script) bundle(rows ...*api.Row) *rulespb.Command {
	return s.bundleFrom("gateway", 0, []uint32{1, 2, 4, 5}, rows...)
}

func (s *script) bundleFrom(gateway string, shard uint32, keepers []uint32, rows ...*api.Row) *rulespb.Command {
	bundle := &api.Bundle{Shard: shard, Rows: rows, Gateway: publicOf(gateway), LogRead: s.machine.Summary().Leaves}
	for _, id := range intake.JobsOf(rows) {
		bundle.Contexts = append(bundle.Contexts, intake.Context(s.record(id)))
	}
	store, now := intake.StoreOf(shard, rows, bundle.Contexts), s.now.UnixMilli()
	for _, keeper := range keepers {
		signature := ed25519.Sign(keyOf(boxName(shard, keeper)), s.scope().Held(store, now))
		bundle.Helds = append(bundle.Helds, &api.Held{Keeper: keeper, TimeMs: now, Signature: signature})
	}
	bundle.Signature = ed25519.Sign(keyOf(gateway), s.scope().Bundle(store, bundle.LogRead))
	return &rulespb.Command{Kind: &rulespb.Command_Bundle{Bundle: bundle}}
}

func (s *script) beat(gateway string, polls ...*api.Beat_Poll) *rulespb.Command {
	beat := &api.Beat{Gateway: publicOf(gateway), Run: 1, TimeMs: s.now.UnixMilli(), LogRead: s.machine.Summary().Leaves, Polls: polls}
	beat.Signature = ed25519.Sign(keyOf(gateway), s.scope().Beat(beat))
	return &rulespb.Command{Kind: &rulespb.Command_Beats{Beats: &rulespb.Beats{Beats: []*api.Beat{beat}}}}
}

// total is a blob if any replicas attest it. The state never reads what is in it.
func (s *script) total(id uint64, text string, shard uint32, keepers []uint32, attesters ...int) *rulespb.Command {
	total := &rulespb.Total{Summed: &api.Summed{Job: id, TotalDigest: hashOf("digest of " + text), TotalHash: hashOf(text)}}
	for _, keeper := range keepers {
		signature := ed25519.Sign(keyOf(boxName(shard, keeper)), s.scope().Summed(s.record(id), total.Summed))
		total.Signatures = append(total.Signatures, &api.BoxSignature{Keeper: keeper, Signature: signature})
	}
	for _, number := range attesters {
		total.Attestations = append(total.Attestations, authority.Attest(keyOf(replicaNames[number-1]), number, s.scope().TotalKept(total.Summed)))
	}
	if attesters == nil {
		total.Total = []byte(text)
	}
	return &rulespb.Command{Kind: &rulespb.Command_Total{Total: total}}
}

func raise(roll, follows uint64, serial, generation uint32) *api.Write {
	change := &api.ChangeRoll{Roll: roll, Registrar: publicOf("registrar"), Follows: follows, Generations: []*api.Generation{{Serial: serial, Generation: generation}}}
	return &api.Write{Action: &api.Write_ChangeRoll{ChangeRoll: change}}
}

func (s *script) pass(d time.Duration) {
	s.now = s.now.Add(d)
	s.add(nil)
}

func altered(command *rulespb.Command, alter func(*rulespb.Command)) *rulespb.Command {
	alter(command)
	return command
}
