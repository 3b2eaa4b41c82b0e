package siege

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A request is one kind of attack. Its reply is never read.
type request struct {
	attack, path string
	body         func() []byte
	// withheld is how many more bytes are declared than are sent.
	withheld int
	streams  bool
	// closes sends it over HTTP/1.1, with a header that asks for the connection to be closed.
	closes bool
}

func fixed(body []byte) func() []byte { return func() []byte { return body } }

func encoded(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	if err != nil {
		panic(err) // the lab made it
	}
	return data
}

func enveloped(m proto.Message) []byte {
	data := encoded(m)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(data))), data...)
}

// requests returns the attacks on a replica and those on a gateway, given a poll that is open.
func (s *siege) requests(ctx context.Context, job *api.Job) (atLedger, atGateway []request, err error) {
	const stalled, unread, lists = "bodies that stall", "replies that are never read", "lists of empty entries"
	// As many of the largest blob as a reply can hold.
	blobs := slices.Repeat([][]byte{job.Keyed.Dealings[0].Hash}, 16)
	empties := &api.SubmitBundleRequest{Bundle: &api.Bundle{Rows: slices.Repeat([]*api.Row{{}}, 30_000)}}
	emptyBeat := &api.SubmitBeatRequest{News: true, Beat: &api.Beat{Gateway: keyfile.Public(s.operator), Polls: slices.Repeat([]*api.Beat_Poll{{}}, 30_000)}}
	rows, err := s.firstRows(ctx, job)
	if err != nil {
		return nil, nil, err
	}
	ids := make([]uint64, 4096)
	for i := range ids {
		ids[i] = uint64(i + 1)
	}
	submit, watch := apiconnect.LedgerServiceSubmitProcedure, apiconnect.LedgerServiceWatchJobsProcedure
	open := &api.GetJobRequest{Id: job.Id, WithKey: true, WithProof: true, AtLeast: api.Stage_STAGE_VOTING}
	both := []request{
		{attack: unread, path: apiconnect.LedgerServiceGetJobProcedure, body: fixed(encoded(open))},
		{attack: unread, path: apiconnect.LedgerServiceGetBlobsProcedure, body: fixed(encoded(&api.GetBlobsRequest{Hashes: blobs}))},
		{attack: "watches that are never read", path: watch, streams: true, body: fixed(enveloped(&api.WatchJobsRequest{Ids: ids, Detail: true}))},
		{attack: lists, path: apiconnect.IntakeServiceSubmitBundleProcedure, body: fixed(encoded(empties))},
		{attack: stalled, path: submit, body: fixed(make([]byte, 139<<10)), withheld: 1},
		{attack: stalled, path: submit, body: fixed(nil), withheld: 250 << 10},
	}
	store := apiconnect.BoxServiceStoreProcedure
	atLedger = slices.Concat(both, []request{
		{attack: "beats of empty entries", path: apiconnect.IntakeServiceSubmitBeatProcedure, body: fixed(encoded(emptyBeat))},
		{attack: "the log's streams, never read", path: apiconnect.IntakeServiceFollowLogProcedure, streams: true, body: fixed(enveloped(new(api.FollowLogRequest)))},
		{attack: "fetches from a box, never read", path: apiconnect.BoxServiceFetchProcedure, body: fixed(encoded(&api.FetchRequest{Rows: rows}))},
		{attack: "stores that stall", path: store, body: fixed(make([]byte, 139<<10)), withheld: 1},
	})
	ballots, err := s.falseBallots(ctx, job.Id)
	return atLedger, slices.Concat(both, ballots, []request{
		{attack: unread, path: apiconnect.GatewayServiceGetBallotsProcedure, body: fixed(encoded(&api.GetBallotsRequest{Job: job.Id, Rows: rows}))},
		{attack: stalled, path: rpc.CastPath, body: fixed(make([]byte, 191<<10)), withheld: 1},
		{attack: "stubs that stall", path: rpc.StubPath, body: fixed(make([]byte, 200)), withheld: 1},
		{attack: "calls that close their connections", path: apiconnect.LedgerServiceGetStatusProcedure, body: fixed(nil), closes: true},
	}), err
}

// costlyReads make a replica work, and have next to nothing for a reply.
func costlyReads(job *api.Job) []request {
	const attack = "reads that cost more than their replies"
	unmatched := &api.ListJobsRequest{Operator: job.Drawn.Committee[0].Operator, Requester: make([]byte, ed25519.PublicKeySize)}
	dealt := &api.GetSlicesRequest{Job: job.Id, Members: []uint32{1}, Dealt: true}
	fates := &api.GetFatesRequest{Job: job.Id, Serials: slices.Repeat([]uint32{job.Spec().MaxVoters}, 4096)}
	return []request{
		{attack: attack, path: apiconnect.LedgerServiceListJobsProcedure, body: fixed(encoded(unmatched))},
		{attack: attack, path: apiconnect.LedgerServiceGetSlicesProcedure, body: fixed(encoded(dealt))},
		{attack: attack, path: apiconnect.LedgerServiceGetFatesProcedure, body: fixed(encoded(fates))},
	}
}

// falseBallots have passes from the attacker: for the open poll, and for polls that do not exist.
func (s *siege) falseBallots(ctx context.Context, job uint64) ([]request, error) {
	poll, err := voting.New(s.scene.Client).Open(ctx, job)
	if err != nil {
		return nil, err
	}
	registrar := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	pass := organising.New(s.scene.Client).Issue(registrar, job, 0, 1)
	forged, _, err := poll.Crypto().Make(pass, []voting.Answer{{}})
	if err != nil {
		return nil, err
	}
	parts, err := ballot.Split(poll.Crypto().Job.Params(), forged)
	if err != nil {
		return nil, err
	}
	unknown := func() *ballot.Poll { return elsewhere(poll.Crypto(), 1<<20+rand.Uint64N(1<<30)) }
	forUnknownPoll := func() []byte { return unknown().Seal(pass, parts.Ciphertext, parts.Proof) }
	return []request{
		{attack: "ballots with false passes", path: rpc.CastPath, body: fixed(forged)},
		{attack: "ballots for polls that do not exist", path: rpc.CastPath, body: forUnknownPoll},
		{attack: "stubs with false passes", path: rpc.StubPath, body: fixed(blankStub(poll.Crypto(), pass))},
		{attack: "stubs for polls that do not exist", path: rpc.StubPath, body: func() []byte { return blankStub(unknown(), pass) }},
	}, nil
}

// firstRows waits for a poll's first ballot, and returns its row as often as a gateway may be asked at once.
func (s *siege) firstRows(ctx context.Context, job *api.Job) ([]*api.Row, error) {
	for {
		rows, err := s.scene.Client.Rows(ctx, job, patience)
		if err == nil && len(rows) > 0 {
			return slices.Repeat([]*api.Row{rows[0].Row}, client.MaxBallotsAsked), nil
		}
		if err := cmp.Or(err, sleep.For(ctx, 50*time.Millisecond)); err != nil {
			return nil, err
		}
	}
}

// elsewhere returns a poll under another number.
func elsewhere(poll *ballot.Poll, number uint64) *ballot.Poll {
	return &ballot.Poll{Job: poll.Job, Key: poll.Key, Number: number, Registrar: poll.Registrar}
}

// blankBallot is signed, and has no proof to speak of.
func blankBallot(poll *ballot.Poll, pass client.Pass) []byte {
	return poll.Seal(pass, make([]byte, poll.Job.Params().CiphertextSize()), []byte{0})
}

// blankStub cannot be told from that of a sound ballot.
func blankStub(poll *ballot.Poll, pass client.Pass) []byte {
	stub, err := ballot.StubOf(blankBallot(poll, pass))
	if err != nil {
		panic(err) // the lab made it
	}
	return stub.Bytes()
}
