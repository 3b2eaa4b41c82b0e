package intake

import (
	"crypto/sha256"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// A Scope is what every signature on the ballot's path is bound to. Its methods
// return what is signed: a label, a newline, and the digest of a chain with that label.
type Scope struct{ Network, Era [32]byte }

// FirstEra returns the scope of a network whose keepers are those of its genesis.
func FirstEra(network [32]byte) Scope { return Scope{Network: network, Era: network} }

// A statement is a chain on its way to being signed.
type statement struct {
	transcript.Chain
	label string
}

func begin(name string, fields ...[]byte) *statement {
	label := "quorumglass/v3/" + name
	return (&statement{transcript.New(label), label}).fields(fields...)
}

func (s *statement) fields(fields ...[]byte) *statement {
	for _, field := range fields {
		s.Absorb(field)
	}
	return s
}

func (s *statement) numbers(numbers ...uint64) *statement {
	for _, number := range numbers {
		s.AbsorbUint(number)
	}
	return s
}

func (s *statement) message() []byte {
	digest := s.Digest()
	return append([]byte(s.label+"\n"), digest[:]...)
}

// Context names what a keyed job's ballots are checked against. With it, a box's
// word is of no use in a forked log, where that number may be another job's.
func Context(job *api.Job) []byte {
	digest := begin("context", job.GetDrawn().GetJobDigest(), job.GetKeyed().GetKeyDigest()).Digest()
	return digest[:]
}

// JobsOf returns the jobs of some rows, each once and by rising number. Their contexts go in that order.
func JobsOf(rows []*api.Row) []uint64 {
	jobs := make([]uint64, len(rows))
	for i, row := range rows {
		jobs[i] = row.GetJob()
	}
	slices.Sort(jobs)
	return slices.Compact(jobs)
}

// A Store is the digest of what a gateway asks a shard's boxes to keep.
type Store [sha256.Size]byte

// StoreOf takes rows that have passed [CheckRows].
func StoreOf(shard uint32, rows []*api.Row, contexts [][]byte) Store {
	return begin("store").numbers(uint64(shard)).fields(EncodeRows(rows)).fields(contexts...).Digest()
}

// Held is what a box signs once it has checked and synced a store's ballots.
func (s Scope) Held(store Store, timeMs int64) []byte {
	return begin("held", s.Network[:], s.Era[:], store[:]).numbers(uint64(timeMs)).message()
}

// Bundle is what a gateway signs: that a store's ballots were timely, by so much of the
// log. It leaves out the boxes' words, which speak for themselves.
func (s Scope) Bundle(store Store, logRead uint64) []byte {
	return begin("bundle", s.Network[:], store[:]).numbers(logRead).message()
}

// Beat is what a gateway signs of a beat.
func (s Scope) Beat(beat *api.Beat) []byte {
	label := "beat"
	if beat.GetService() != nil {
		label = "beat-with-service"
	}
	crowded := beat.GetService().GetShardsCrowded()
	if len(crowded) > 0 {
		label = "beat-with-crowds"
	}
	chain := begin(label, s.Network[:]).numbers(beat.GetRun(), uint64(beat.GetTimeMs()), beat.GetLogRead(), uint64(len(beat.GetPolls())))
	for _, poll := range beat.GetPolls() {
		chain.numbers(poll.GetJob(), uint64(poll.GetAwaited()), uint64(poll.GetGivenUp()))
	}
	if service := beat.GetService(); service != nil {
		chain.service(service)
	}
	if len(crowded) > 0 {
		chain.shards(crowded)
	}
	return chain.fields(beat.GetUnreachable()...).message()
}

func (s *statement) service(service *api.Service) {
	s.numbers(uint64(service.SinceMs), uint64(service.UntilMs), uint64(len(service.Breaks)))
	for _, b := range service.Breaks {
		s.fields(b.GetGateway()).numbers(uint64(b.GetFromMs()), uint64(b.GetUntilMs()))
	}
	s.numbers(uint64(len(service.Misses)))
	for _, miss := range service.Misses {
		s.numbers(miss.GetNumber(), uint64(miss.GetFromMs()), uint64(miss.GetUntilMs()))
	}
	s.shards(service.ShardsOut)
}

func (s *statement) shards(shards []uint32) {
	s.numbers(uint64(len(shards)))
	for _, shard := range shards {
		s.numbers(uint64(shard))
	}
}

// Ticket is what a gateway signs of a ballot that it has seen.
func (s Scope) Ticket(jobDigest, ballotDigest []byte, timeMs int64) []byte {
	return begin("ticket", s.Network[:], jobDigest, ballotDigest).numbers(uint64(timeMs)).message()
}

// SealDigest names all that a sealed job's total follows from.
func SealDigest(job *api.Job) [sha256.Size]byte {
	sealed := job.GetSealed()
	return begin("seal", Context(job), sealed.GetTurnout().GetRowsDigest(), sealed.GetPlanDigest(), sealed.GetFrozenDigest()).Digest()
}

// Summed is what a box signs of the total that it has made of a sealed job's ballots.
func (s Scope) Summed(job *api.Job, summed *api.Summed) []byte {
	seal := SealDigest(job)
	chain := begin("summed", s.Network[:], s.Era[:], seal[:])
	return chain.fields(summed.GetTotalDigest(), summed.GetTotalHash(), summed.GetTotalC0(), summed.GetTotalC1Digest()).message()
}

// TotalKept is what a replica attests of a total that is a blob: that it holds it.
func (s Scope) TotalKept(summed *api.Summed) []byte {
	return begin("total-kept", s.Network[:], s.Era[:]).numbers(summed.GetJob()).fields(summed.GetTotalHash()).message()
}
