package siege

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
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
	empties := &api.SubmitBatchRequest{Job: job.Id, Certificate: &api.Certificate{Entries: slices.Repeat([]*api.Certificate_Entry{{}}, 30_000)}}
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
		{attack: lists, path: apiconnect.LedgerServiceSubmitBatchProcedure, body: fixed(encoded(empties))},
		{attack: stalled, path: submit, body: fixed(make([]byte, 139<<10)), withheld: 1},
		{attack: stalled, path: submit, body: fixed(nil), withheld: 250 << 10},
	}
	ballots, err := s.falseBallots(ctx, job.Id)
	return both, slices.Concat(both, ballots, []request{
		{attack: unread, path: apiconnect.GatewayServiceGetBallotsProcedure, body: fixed(encoded(&api.GetBallotsRequest{Job: job.Id}))},
		{attack: stalled, path: rpc.CastPath, body: fixed(make([]byte, 191<<10)), withheld: 1},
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
	poll, err := s.scene.Client.Open(ctx, job)
	if err != nil {
		return nil, err
	}
	registrar := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	pass := s.scene.Client.Issue(registrar, job, 0, 1)
	forged, _, err := poll.Crypto().Make(pass, []client.Answer{{}})
	if err != nil {
		return nil, err
	}
	forUnknownPoll := func() []byte {
		credential := s.scene.Client.Issue(registrar, 1<<20+rand.Uint64N(1<<30), 0, 1).Credential.Bytes()
		return append(credential, forged[len(credential):]...)
	}
	return []request{
		{attack: "ballots with false passes", path: rpc.CastPath, body: fixed(forged)},
		{attack: "ballots for polls that do not exist", path: rpc.CastPath, body: forUnknownPoll},
	}, nil
}
