// Package engine is the part of the JavaScript module that is written in Go:
// every check and all the cryptography. The JavaScript only fetches and shows.
//
// All that it imports goes into each voter's download, so keep out networking
// and the beacon's pairings.
package engine

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// An Engine serves one network, which the first call, "trust", names. It
// remembers nothing else.
type Engine struct {
	network *evidence.Network
}

type reply struct {
	Value  any    `json:"value,omitempty"`
	Reason string `json:"reason,omitempty"`
	Detail string `json:"detail,omitempty"`
}

// Call runs a method. The reply is {"value"}, or else {"reason", "detail"}.
func (e *Engine) Call(method string, argument []byte) []byte {
	value, err := e.dispatch(method, argument)
	r := reply{Value: value}
	if err != nil {
		r = reply{Reason: reasonOf(err), Detail: err.Error()}
	}
	text, err := json.Marshal(r)
	if err != nil {
		panic(err) // every value can be encoded
	}
	return text
}

func (e *Engine) dispatch(method string, argument []byte) (any, error) {
	if method == "trust" {
		return call(e.trust, argument)
	}
	if e.network == nil {
		return nil, errors.New("no genesis file has been given")
	}
	switch method {
	case "readPass":
		return call(readPass, argument)
	case "readBallot":
		return call(readBallot, argument)
	case "readCastAnswer":
		return call(readCastAnswer, argument)
	case "checkPoll":
		return call(e.checkPoll, argument)
	case "checkPass":
		return call(e.checkPass, argument)
	case "makeBallot":
		return call(e.makeBallot, argument)
	case "warmUp":
		return call(e.warmUp, argument)
	case "checkReceipt":
		return call(e.checkReceipt, argument)
	case "checkResult":
		return call(e.checkResult, argument)
	}
	return nil, fmt.Errorf("there is no method %q", method)
}

func call[In, Out any](method func(In) (Out, error), argument []byte) (any, error) {
	var in In
	if err := json.Unmarshal(argument, &in); err != nil {
		return nil, err
	}
	return method(in)
}

// A falseAnswer is something from a gateway that failed a check.
type falseAnswer struct{ error }

// reasonOf names an error as the module's Reason type does.
func reasonOf(err error) string {
	_, isFalse := errors.AsType[falseAnswer](err)
	switch {
	case isFalse:
		return "FalseAnswer"
	case errors.Is(err, question.ErrInvalidAnswer):
		return "InvalidAnswer"
	case api.ReasonOf(err) != api.Reason_REASON_UNSPECIFIED:
		return api.ReasonOf(err).Name()
	}
	return api.Reason_REASON_MALFORMED.Name()
}

// decode reads a gateway's message, which may be from a newer version.
func decode(text json.RawMessage, message proto.Message) error {
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(text, message); err != nil {
		return falseAnswer{err}
	}
	return nil
}

type networkView struct {
	ID      string `json:"id"`
	Name    string `json:"name"`
	Profile string `json:"profile"`
}

func (e *Engine) trust(genesisFile string) (networkView, error) {
	g, err := genesis.Parse([]byte(genesisFile))
	if err != nil {
		return networkView{}, err
	}
	if e.network, err = evidence.NewNetwork(g); err != nil {
		return networkView{}, err
	}
	return networkView{hex.EncodeToString(e.network.ID[:]), g.Name, g.Profile}, nil
}

// A fetchedPoll is a poll's number and a gateway's GetJobResponse for it.
type fetchedPoll struct {
	ID       uint64          `json:"id"`
	Response json.RawMessage `json:"response"`
}

// prove rebuilds a poll from the signed log. Nothing else of the response is checked.
func (e *Engine) prove(p fetchedPoll) (*evidence.Job, *api.GetJobResponse, error) {
	response := new(api.GetJobResponse)
	if err := decode(p.Response, response); err != nil {
		return nil, nil, err
	}
	job, err := e.network.Job(p.ID, response.GetProof())
	if err != nil {
		return nil, nil, falseAnswer{err}
	}
	return job, response, nil
}

// checkPoll returns a poll's record as the log has it, and checks the key of one
// that is open for voting.
func (e *Engine) checkPoll(p fetchedPoll) (json.RawMessage, error) {
	job, response, err := e.prove(p)
	if err != nil {
		return nil, err
	}
	if job.Record.GetStage() == api.Stage_STAGE_VOTING {
		if _, err := job.Poll(response.GetKey()); err != nil {
			return nil, falseAnswer{err}
		}
	}
	return protojson.Marshal(job.Record)
}
