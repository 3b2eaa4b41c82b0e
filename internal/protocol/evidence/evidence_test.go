package evidence

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Jobs and results are checked against real networks and forgeries of them in
// the tests of packages client and audit.

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A ledger is a network of five replicas, four of which must sign.
type ledger struct {
	*Network
	genesis *genesis.Genesis
	keys    []ed25519.PrivateKey
}

func newLedger() *ledger {
	g := genesis.New("test", "toy")
	keys := checkpointtest.Enrol(g, 4, 5)
	return &ledger{must(NewNetwork(g)), g, keys}
}

// soleReceipt returns a receipt from a log of one leaf.
func soleReceipt(l *ledger) *api.Receipt {
	entries := []*api.Certificate_Entry{{Serial: 1, BallotDigest: []byte("one")}, {Serial: 2, BallotDigest: []byte("two")}}
	var log checkpointtest.Log
	log.Append(must(proto.Marshal(&api.Event{Job: 9, Kind: &api.Event_Batch{Batch: &api.Batch{Certificate: &api.Certificate{Entries: entries}}}})))
	return &api.Receipt{Job: 9, Serial: 2, BallotDigest: []byte("two"), Proof: log.Prove(checkpointtest.Sign(l.genesis, log.Head(), l.keys[:4]...), 0)}
}

func TestReceipt(t *testing.T) {
	network := newLedger()
	must(network.Receipt(soleReceipt(network)))
	for name, change := range map[string]func(*api.Receipt){
		"another job":            func(r *api.Receipt) { r.Job++ },
		"a neighbour's serial":   func(r *api.Receipt) { r.Serial = 1 },
		"a neighbour's ballot":   func(r *api.Receipt) { r.BallotDigest = []byte("one") },
		"no leaf":                func(r *api.Receipt) { r.Proof.Leaves = nil },
		"a signature too few":    func(r *api.Receipt) { r.Proof.Checkpoint = checkpointtest.DropSigner(r.Proof.Checkpoint) },
		"one signer twice":       func(r *api.Receipt) { r.Proof.Checkpoint = checkpointtest.RepeatSigner(r.Proof.Checkpoint) },
		"no proof":               func(r *api.Receipt) { r.Proof = nil },
		"a changed leaf":         func(r *api.Receipt) { r.Proof.Leaves[0].Data = append(r.Proof.Leaves[0].Data, 8, 9) },
		"an index beyond int64":  func(r *api.Receipt) { r.Proof.Leaves[0].Index = 1 << 63 },
		"a path with short hash": func(r *api.Receipt) { r.Proof.Leaves[0].Path = [][]byte{{1}} },
	} {
		receipt := soleReceipt(network)
		if change(receipt); first(network.Receipt(receipt)) != nil {
			t.Errorf("a receipt with %s passes", name)
		}
	}
}

func first[T any](value T, _ error) T { return value }

// FuzzReceipt looks for a receipt that passes and is for no ballot in the log.
func FuzzReceipt(f *testing.F) {
	network := newLedger()
	f.Add(must(proto.Marshal(soleReceipt(network))))
	f.Fuzz(func(t *testing.T, data []byte) {
		receipt := new(api.Receipt)
		if proto.Unmarshal(data, receipt) != nil {
			return
		}
		network.Job(receipt.Job, receipt.Proof)
		counted := map[uint32]string{1: "one", 2: "two"}[receipt.Serial]
		if _, err := network.Receipt(receipt); err == nil && (receipt.Job != 9 || counted != string(receipt.BallotDigest)) {
			t.Errorf("%v passes", receipt)
		}
	})
}

func TestMilestonesComeInOrder(t *testing.T) {
	final := func(failure api.Failure) *api.Event {
		return &api.Event{Job: 1, Kind: &api.Event_Final{Final: &api.Final{Failure: failure}}}
	}
	kinds := map[string]*api.Event{
		"requested": {Job: 1, Kind: &api.Event_Requested{Requested: &api.Requested{}}},
		"drawn":     {Job: 1, Kind: &api.Event_Drawn{Drawn: &api.Drawn{}}},
		"foreign":   {Job: 2, Kind: &api.Event_Drawn{Drawn: &api.Drawn{}}},
		"keyed":     {Job: 1, Kind: &api.Event_Keyed{Keyed: &api.Keyed{}}},
		"batch":     {Job: 1, Kind: &api.Event_Batch{Batch: &api.Batch{}}},
		"closed":    {Job: 1, Kind: &api.Event_Closed{Closed: &api.Closed{}}},
		"sealed":    {Job: 1, Kind: &api.Event_Sealed{Sealed: &api.Sealed{}}},
		"paid":      {Job: 1, Kind: &api.Event_Payment{Payment: &api.Payment{}}},
		"complete":  final(api.Failure_FAILURE_UNSPECIFIED),
		"cancelled": final(api.Failure_FAILURE_CANCELLED),
		"few":       final(api.Failure_FAILURE_TOO_FEW_BALLOTS),
	}
	for history, want := range map[string]string{
		"requested":             "Drawing",
		"requested drawn keyed": "Voting",
		"requested drawn keyed sealed closed complete paid": "Complete",
		"requested drawn keyed sealed few paid":             "Failed",
		"requested cancelled paid":                          "Failed",

		"":                                               "",
		"drawn":                                          "",
		"cancelled paid":                                 "",
		"requested foreign":                              "",
		"requested keyed":                                "",
		"requested requested":                            "",
		"requested paid":                                 "",
		"requested cancelled":                            "",
		"requested cancelled paid paid":                  "",
		"requested cancelled cancelled paid":             "",
		"requested cancelled paid drawn":                 "",
		"requested drawn keyed closed":                   "",
		"requested drawn keyed few paid":                 "",
		"requested drawn keyed sealed sealed":            "",
		"requested drawn sealed":                         "",
		"requested drawn few paid":                       "",
		"requested drawn keyed batch":                    "",
		"requested drawn keyed complete paid":            "",
		"requested drawn keyed sealed closed few paid":   "",
		"requested drawn keyed sealed closed closed":     "",
		"requested drawn keyed sealed closed keyed paid": "",
	} {
		var events []Event
		for i, kind := range strings.Fields(history) {
			events = append(events, Event{kinds[kind], uint64(i)})
		}
		job, err := ReadRecord(1, events)
		if (want == "") != errors.Is(err, ErrWrongJob) || (err == nil && job.Stage.Name() != want) {
			t.Errorf("%q: got %v, %v; want %q", history, job.GetStage(), err, want)
		}
	}
}
