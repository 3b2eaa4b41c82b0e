package engine

import (
	"encoding/hex"
	"encoding/json"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

type voterView struct {
	Poll   uint64 `json:"poll"`
	Serial uint32 `json:"serial"`
	Weight uint64 `json:"weight"`
}

func newVoterView(c ballot.Credential) voterView { return voterView{c.Job, c.Serial, c.Weight} }

func readPass(text string) (voterView, error) {
	pass, err := ballot.ParsePass(text)
	return newVoterView(pass.Credential), err
}

type ballotView struct {
	voterView
	Fingerprint string `json:"fingerprint"`
}

func readBallot(data []byte) (ballotView, error) {
	credential, err := ballot.Peek(data)
	return ballotView{newVoterView(credential), fingerprint(data)}, err
}

func fingerprint(data []byte) string {
	digest := ballot.Digest(data)
	return hex.EncodeToString(digest[:])
}

type voteRequest struct {
	fetchedPoll
	Pass    string            `json:"pass"`
	Answers []question.Answer `json:"answers"`
}

// A booth is a poll whose key and questions are in the log, and a pass that it admits.
type booth struct {
	poll *ballot.Poll
	pass ballot.Pass
}

func (e *Engine) admit(request voteRequest) (booth, error) {
	job, response, err := e.prove(request.fetchedPoll)
	if err != nil {
		return booth{}, err
	}
	switch stage := job.Record.GetStage(); {
	case stage < api.Stage_STAGE_VOTING:
		return booth{}, api.Refuse(api.Reason_REASON_TOO_EARLY, "poll %d has no key yet", request.ID)
	case stage > api.Stage_STAGE_VOTING:
		return booth{}, api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d has closed", request.ID)
	}
	var b booth
	if b.poll, err = job.Poll(response.GetKey()); err != nil {
		return booth{}, falseAnswer{err}
	}
	if b.pass, err = ballot.ParsePass(request.Pass); err != nil {
		return booth{}, err
	}
	return b, records.Refusal(b.poll.CheckCredential(b.pass.Credential))
}

func (e *Engine) checkPass(request voteRequest) (voterView, error) {
	b, err := e.admit(request)
	return newVoterView(b.pass.Credential), err
}

type madeBallot struct {
	Ballot      []byte           `json:"ballot"`
	Challenge   ballot.Challenge `json:"challenge"`
	Fingerprint string           `json:"fingerprint"`
}

func (e *Engine) makeBallot(request voteRequest) (madeBallot, error) {
	b, err := e.admit(request)
	if err != nil {
		return madeBallot{}, err
	}
	return b.make(request.Answers)
}

func (b booth) make(answers []question.Answer) (madeBallot, error) {
	data, opening, err := b.poll.Make(b.pass, answers)
	if err != nil {
		return madeBallot{}, err
	}
	return madeBallot{data, ballot.NewChallenge(data, opening), fingerprint(data)}, nil
}

// warmUp makes a ballot in nobody's name and throws it away. A browser compiles
// code well only once it has run, so the voter's own then takes much less time.
func (e *Engine) warmUp(request voteRequest) (bool, error) {
	b, err := e.admit(request)
	if err != nil {
		return false, err
	}
	var answers []question.Answer
	for _, q := range b.poll.Job.Params().Questions {
		answers = append(answers, q.Least())
	}
	b.pass = ballot.Pass{Credential: ballot.Credential{Terms: b.pass.Terms}}
	_, err = b.make(answers)
	return err == nil, err
}

type receiptView struct {
	Poll        uint64 `json:"poll"`
	Serial      uint32 `json:"serial"`
	Fingerprint string `json:"fingerprint"`
	Batch       uint32 `json:"batch"`
	CountedMs   int64  `json:"countedMs"`
	File        string `json:"file"`
}

// readCastAnswer turns a gateway's binary answer to a ballot into JSON, or into its refusal.
func readCastAnswer(data []byte) (json.RawMessage, error) {
	answer := new(api.CastResponse)
	if err := proto.Unmarshal(data, answer); err != nil {
		return nil, falseAnswer{err}
	}
	if answer.Refusal != nil {
		return nil, answer.Refusal
	}
	return protojson.Marshal(answer)
}

func (e *Engine) checkReceipt(text json.RawMessage) (receiptView, error) {
	receipt := new(api.Receipt)
	if err := decode(text, receipt); err != nil {
		return receiptView{}, err
	}
	batch, err := e.network.Receipt(receipt)
	if err != nil {
		return receiptView{}, falseAnswer{err}
	}
	file, err := protojson.MarshalOptions{Multiline: true}.Marshal(receipt)
	return receiptView{
		Poll:        receipt.GetJob(),
		Serial:      receipt.GetSerial(),
		Fingerprint: hex.EncodeToString(receipt.GetBallotDigest()),
		Batch:       batch.GetNumber(),
		CountedMs:   batch.GetTimeMs(),
		File:        string(file) + "\n",
	}, err
}
