package liar

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const (
	// shortPoll is how long a poll is open whose close an act waits for.
	shortPoll = 12 * time.Second
	longPoll  = time.Hour
	maxVoters = 100
	// freeSerial is one that no voter uses, so that a forgery is not refused as a second vote.
	freeSerial = maxVoters - 1
)

func (t *town) spec(open time.Duration) *api.JobSpec {
	return &api.JobSpec{
		Version: uint32(bfv.V3), Title: "Motion", Questions: []*api.Question{{Text: "Agreed?", Options: []string{"For", "Against"}, Min: 1, Max: 1}},
		Committee: uint32(len(t.Operators)), Threshold: uint32(t.threshold()),
		Registrar: keyfile.Public(t.Treasury), MaxVoters: maxVoters, MaxWeight: maxVoters, MinBallots: 1,
		ClosesMs: time.Now().Add(open).UnixMilli(), KeygenWindowMs: longPoll.Milliseconds(), DecryptWindowMs: longPoll.Milliseconds(),
	}
}

func (t *town) request(ctx context.Context, open time.Duration) (uint64, error) {
	return organising.New(t.client).Request(ctx, t.Treasury, t.spec(open))
}

// nextJob returns the number that the next request will get.
func (t *town) nextJob(ctx context.Context) (uint64, error) {
	list, err := t.ledger.ListJobs(t.truthfully(ctx), &api.ListJobsRequest{Limit: 1, Brief: true})
	if err != nil {
		return 0, err
	}
	return list.Jobs[0].Id + 1, nil
}

// openLongPoll opens the poll that most attacks are aimed at, and has a voter vote in it.
func (t *town) openLongPoll(ctx context.Context) error {
	id, err := t.request(ctx, longPoll)
	if err != nil {
		return err
	}
	t.long, err = voting.New(t.client).Open(ctx, id)
	if err != nil {
		return err
	}
	return t.voteInLongPoll(ctx)
}

func (t *town) voteInLongPoll(ctx context.Context) error {
	t.longBallots++
	return t.vote(ctx, t.long, t.longBallots, 0)
}

func (t *town) ballot(poll *voting.Poll, serial uint32, option int) ([]byte, error) {
	made, err := poll.Make(organising.New(t.client).Issue(t.Treasury, poll.Job.Id, serial, 1), []voting.Answer{{option}})
	if err != nil {
		return nil, err
	}
	return made.Data, nil
}

// vote returns nil if the voter got a receipt.
func (t *town) vote(ctx context.Context, poll *voting.Poll, serial uint32, option int) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	data, err := t.ballot(poll, serial, option)
	if err == nil {
		_, err = voting.New(t.client).Cast(ctx, data)
	}
	return err
}

// thief is an account of the liars'.
func (t *town) thief() ed25519.PublicKey { return t.replicaKey(0) }

// accomplice is the one member that is on the liars' side.
func (t *town) accomplice() ed25519.PrivateKey { return t.keys[string(t.Operators[0].Identity)] }

// write returns a write in an author's name that is signed with some key.
func (t *town) write(author []byte, key ed25519.PrivateKey, w *api.Write) *rulespb.Write {
	signed, err := records.SignWrite(key, t.network, time.Now().Add(records.MaxLifetime/2), w)
	if err != nil {
		panic(err) // the lab's writes hold no invalid text
	}
	signed.Signer = author
	return opened(signed)
}

func (t *town) signedBy(key ed25519.PrivateKey, w *api.Write) *rulespb.Write {
	return t.write(keyfile.Public(key), key, w)
}

// opened believes whatever a signed write says.
func opened(signed *api.SignedWrite) *rulespb.Write {
	id := records.WriteID(signed)
	w := &rulespb.Write{Signed: signed, Id: id[:], Signer: signed.GetSigner(), Write: new(api.Write)}
	proto.Unmarshal(signed.GetWrite(), w.Write) // what cannot be read has no action
	return w
}

func command(w *rulespb.Write) *rulespb.Command {
	return &rulespb.Command{Kind: &rulespb.Command_Write{Write: w}}
}

func hashOf(data []byte) []byte {
	hash := sha256.Sum256(data)
	return hash[:]
}

// A forgedLog is the true log so far, and then events that no honest replica has.
type forgedLog struct {
	checkpointtest.Log
	events []*api.Event
}

func (t *town) copyLog(ctx context.Context) (*forgedLog, error) {
	log := new(forgedLog)
	for {
		var page *api.GetLeavesResponse
		// A replica may refuse for a moment, as when the liar has just taken its place.
		err := until(ctx, "an honest replica shows its log", func() (_ bool, err error) {
			page, err = t.ledger.GetLeaves(t.truthfully(ctx), &api.GetLeavesRequest{From: uint64(len(log.events)), Limit: 1000})
			return true, err
		})
		if len(page.GetProof().GetLeaves()) == 0 {
			return log, err
		}
		for _, leaf := range page.Proof.Leaves {
			event := new(api.Event)
			if err := proto.Unmarshal(leaf.Data, event); err != nil {
				return nil, err
			}
			log.Append(leaf.Data)
			log.events = append(log.events, event)
		}
	}
}

// add logs events of a job, and returns their places.
func (l *forgedLog) add(job uint64, events ...*api.Event) (places []uint64) {
	for _, event := range events {
		event.Job = job
		data, err := proto.Marshal(event)
		if err != nil {
			panic(err) // the lab's events hold no invalid text
		}
		places = append(places, uint64(len(l.events)))
		l.Append(data)
		l.events = append(l.events, event)
	}
	return places
}

// prove shows leaves of a forged log under a checkpoint that these keys sign.
func (t *town) prove(log *forgedLog, keys []ed25519.PrivateKey, places ...uint64) *api.LogProof {
	return log.Prove(checkpointtest.Sign(t.Genesis, log.Head(), keys...), places...)
}
