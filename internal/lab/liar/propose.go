package liar

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// proposerBoot names a process of the liar's that does not exist.
const proposerBoot = 0x11a5

// A proposer lets one forgery at a time be judged, so that its refusal can be told from the next one's.
type proposer struct {
	sync.Mutex
	last uint64
}

// takePlace has the first liar lead, or an honest replica, as the cast wants. It
// returns the leader and the term. Raft lets any replica stand at once if it says
// that the leader told it to, so the liar tells itself.
func (t *town) takePlace(ctx context.Context) (leader int, term uint64, err error) {
	var askedAt time.Time
	err = until(ctx, "the liar has its place", func() (bool, error) {
		status, err := t.ledger.Status(hedge.Pin(ctx, 0))
		leader, term = int(status.GetLeader())-1, status.GetTerm()
		placed := (t.Leading && leader == 0) || (!t.Leading && leader >= t.Liars)
		if err != nil || leader < 0 || placed || time.Since(askedAt) < time.Second {
			return placed, err
		}
		askedAt = time.Now()
		if t.Leading {
			return false, t.masks[0].fromPeer[leader].Load().send(standNow(leader, 0, term))
		}
		return false, t.masks[leader].toPeer[t.Liars].Load().send(standNow(leader, t.Liars, term))
	})
	return leader, term, err
}

func standNow(from, to int, term uint64) message {
	return message{raft: &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(from + 1)), To: new(uint64(to + 1)), Term: &term}}
}

// slipIn puts commands into the log, one right after another, until arrived says
// that they have. A liar that leads puts them down to an honest replica.
func (t *town) slipIn(ctx context.Context, arrived func() (bool, error), commands ...[]byte) error {
	first := t.proposals.last + 1
	t.proposals.last += uint64(len(commands))
	var sentIn uint64
	return until(ctx, "the liar's command is applied", func() (bool, error) {
		done, _ := arrived()
		if done {
			return true, nil
		}
		leader, term, err := t.takePlace(ctx)
		if err != nil || term == sentIn {
			return false, err
		}
		stream := t.masks[0].toPeer[leader].Load()
		if t.Leading {
			stream = t.masks[0].fromPeer[t.Liars].Load()
		}
		for i, command := range commands {
			proposal := &peerpb.Proposal{Term: term, Boot: proposerBoot, Id: first + uint64(i), Oldest: first, Command: command}
			if err := stream.send(message{control: &peerpb.Control{Kind: &peerpb.Control_Proposal{Proposal: proposal}}}); err != nil {
				return false, err
			}
		}
		sentIn = term
		return false, nil
	})
}

func encode(command *rulespb.Command) []byte {
	data, err := authority.Encode(command)
	if err != nil {
		panic(err) // the lab's commands hold no invalid text
	}
	return data
}

// expectRefused has commands committed, of which the last is a forgery. Every honest
// replica must refuse it at one index for one reason, and name the liar.
func (t *town) expectRefused(ctx context.Context, what string, want api.Reason, commands ...[]byte) {
	t.proposals.Lock()
	defer t.proposals.Unlock()
	refusals := watchLogs(t.honest(), "refused a command")
	err := t.slipIn(ctx, func() (bool, error) { return len(refusals.first()) == len(t.honest()), nil }, commands...)
	if err != nil {
		t.Expect(false, what, "NOT REFUSED: %v", err)
		return
	}
	lines := refusals.first()
	differs := func(line logLine) bool {
		return line.Index != lines[0].Index || line.Reason != lines[0].Reason || (line.Sender != 1 && line.Leader != 1)
	}
	alike := !slices.ContainsFunc(lines, differs) && strings.HasPrefix(lines[0].Reason, want.Name()+":")
	if !alike {
		t.Expect(false, what, "expected %s from all, with the liar named, and got %+v", want.Name(), lines)
		return
	}
	t.Expect(true, what, "entry %d, refused by all: %s", lines[0].Index, lines[0].Reason)
}

// expectTaken is a control: with what an attack lacked, the same command gets through the same way.
func (t *town) expectTaken(ctx context.Context, what string, command *rulespb.Command, taken func() (bool, error)) {
	t.proposals.Lock()
	defer t.proposals.Unlock()
	err := t.slipIn(ctx, taken, encode(command))
	t.expectControl(what, err)
}

func (t *town) expectControl(what string, err error) {
	if err != nil {
		t.Expect(false, "  control: "+what, "did not get through: %v", err)
		return
	}
	t.Expect(true, "  control: "+what, "gets through")
}

// attest adds the attestations of the first so many replicas, whatever they would say.
func (t *town) attest(w *rulespb.Write, job *api.Job, replicas int) error {
	statement, err := t.checker.Statement(w, job)
	w.Attestations = nil
	for i, key := range t.replicaKeys[:replicas] {
		w.Attestations = append(w.Attestations, authority.Attest(key, i+1, statement))
	}
	return err
}

// askHonest pushes a blob to every honest replica, as the liar, and returns the attestations that they give.
func (t *town) askHonest(ctx context.Context, signed *api.SignedWrite, blob []byte) (attestations []*rulespb.Attestation, err error) {
	question, err := proto.Marshal(signed)
	if err != nil {
		return nil, err
	}
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(blob))), uint32(len(question)))
	for _, node := range t.honest() {
		answer, err := t.callAsLiar(ctx, node.Index, "blobs", slices.Concat(header, blob, question))
		const answerHeader = 4
		switch {
		case err != nil:
			return nil, err
		case len(answer) < answerHeader:
			return nil, errors.New("a push was not answered")
		case len(answer) > answerHeader:
			attestations = append(attestations, &rulespb.Attestation{Replica: uint32(node.Index + 1), Signature: answer[answerHeader:]})
		}
	}
	return attestations, nil
}

// requestAsLiar is for a client that has the liar's key.
func (t *town) requestAsLiar(ctx context.Context, peer int, name string, body io.Reader) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+t.Ledgers[peer].Address+replica.PeerPath+name, body)
	if err == nil {
		request.Header.Set("Quorumglass-Network", hex.EncodeToString(t.network[:]))
	}
	return request, err
}

func (t *town) callAsLiar(ctx context.Context, peer int, name string, body []byte) ([]byte, error) {
	request, err := t.requestAsLiar(ctx, peer, name, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	connection := transport.Dialer{Identity: t.replicaKeys[0]}.Client(t.replicaKey(peer))
	defer connection.CloseIdleConnections()
	response, err := connection.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("replica %d answered %s", peer+1, response.Status)
	}
	return io.ReadAll(response.Body)
}
