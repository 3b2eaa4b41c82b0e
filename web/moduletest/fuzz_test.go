package moduletest

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// wholeMessages has a sample of each message that both JavaScript decoders read without leaving a field out.
var wholeMessages = []proto.Message{
	&api.RowProof{Row: &api.Row{Job: 1 << 60, Serial: 2, Generation: 3, Turn: 4, Cell: 5, Weight: 6, Digest: []byte("digest")}, Leaf: 7, Place: 8, Path: [][]byte{{9}}},
	&api.JobSpec{
		Title: "Zoë", Version: 3, Roll: 4, Changes: 2, ClosesMs: 1 << 41, UsedBreakdowns: []uint32{0, 1}, Breakdowns: []*api.Breakdown{{Name: "Age", Groups: []string{"Old"}}},
		Questions: []*api.Question{{Options: []string{"a"}, Costs: []uint64{1 << 40}, Categories: []*api.Question_Category{{Name: "Parks", Options: []uint32{0}}}}},
	},
	&api.Details{Options: []*api.Details_Option{{Question: 1, Option: 2, Description: "Ferries", Link: "https://example.org"}}},
	&api.ChangeRoll{Roll: 1, Registrar: []byte("key"), Follows: 2, Generations: []*api.Generation{{Serial: 3, Generation: 1<<32 - 1}}, UnlessVotedIn: []uint64{5}},
	&api.Charter{Network: []byte("network"), TimeMs: 1, Signers: 2, Settings: "{}", Seats: []*api.Charter_Seat{{Key: []byte("key"), Address: "a:1"}}},
}

// FuzzDecoders holds the module's and the verifier's decoders to Go's. They may refuse anything but the samples. They
// must never hang, or read otherwise what Go takes in its one encoding. Only Go's side guides the search.
func FuzzDecoders(f *testing.F) {
	noteSources()
	const asBallot, asSums = 100, 101
	for i, message := range wholeMessages {
		f.Add(uint8(i), must(proto.Marshal(message)))
	}
	first := make([]byte, 500) // with a poll, a version, a roll, a weight and a ciphertext's size
	first[0], first[7], first[40], first[60], first[229] = 1, 3, 1, 1, 14
	parent, signatureAt := must(ballot.StubOf(first)), len(first)-64
	change, digest := slices.Concat(first[:signatureAt], parent.Bytes(), first[signatureAt:]), parent.Digest()
	change[164] = 1
	copy(change[197:], digest[:])
	must(ballot.StubOf(change))
	f.Add(uint8(asBallot), first)
	f.Add(uint8(asBallot), change)
	f.Add(uint8(asSums), []byte{0, 0, 0, 5, 0, 0, 0, 13})

	command := exec.Command(bugtest.Tool(f, "node"), "decoders.js")
	input, output := must(command.StdinPipe()), json.NewDecoder(must(command.StdoutPipe()))
	if err := command.Start(); err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { input.Close(); command.Wait() })

	f.Fuzz(func(t *testing.T, choice uint8, data []byte) {
		var want []byte
		kind, isSample := "ballot", false
		switch choice {
		case asSums:
			kind, data = "sums", data[:min(len(data), 4*199)] // a precinct has no more
		case asBallot:
			if stub, err := ballot.StubOf(data); err == nil && data[7] == 3 {
				digest := stub.Digest()
				want = append(digest[:], stub.Bytes()...)
			}
		default:
			sample := wholeMessages[int(choice)%len(wholeMessages)]
			message := sample.ProtoReflect().New().Interface()
			kind = string(message.ProtoReflect().Descriptor().Name())
			if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, message) == nil && bytes.Equal(must(proto.Marshal(message)), data) {
				want, isSample = data, proto.Equal(message, sample)
			}
		}
		defer time.AfterFunc(time.Minute, func() { command.Process.Kill() }).Stop()
		var answers []answer[[]byte]
		json.NewEncoder(input).Encode(object{"kind": kind, "data": data}) // if that fails, so does the next line
		if err := output.Decode(&answers); err != nil {
			t.Fatalf("a decoder of a %s has hung or crashed: %v", kind, err)
		}
		for i, got := range answers {
			if want != nil && !bytes.Equal(got.Value, want) && (got.Error == "" || isSample) {
				t.Errorf("decoder %d reads the %s %x as %x %s", i, kind, data, got.Value, got.Error)
			}
		}
	})
}
