package evidence

import (
	"crypto/rand"
	"errors"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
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

func newLog(origin string) (*Network, func(text string) string) {
	secret, public, err := note.GenerateKey(rand.Reader, origin)
	g := genesis.New("test", "toy")
	g.LogKey = must(public, err)
	return must(NewNetwork(g)), func(text string) string {
		return string(must(note.Sign(&note.Note{Text: text}, must(note.NewSigner(secret)))))
	}
}

func TestCheckpoint(t *testing.T) {
	network, sign := newLog("log")
	_, impostor := newLog("log")
	root := tlog.RecordHash(nil).String()
	if tree, err := network.Checkpoint(sign("log\n7\n" + root + "\nan extension\n")); err != nil || tree.N != 7 {
		t.Errorf("got %v, %v", tree, err)
	}
	for name, signed := range map[string]string{
		"empty":          "",
		"another key":    impostor("log\n7\n" + root + "\n"),
		"another origin": sign("other\n7\n" + root + "\n"),
		"no root":        sign("log\n7\n"),
		"short root":     sign("log\n7\nAAAA\n"),
		"negative size":  sign("log\n-7\n" + root + "\n"),
	} {
		if _, err := network.Checkpoint(signed); !errors.Is(err, ErrNotInLog) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// soleReceipt returns a receipt from a log of one leaf.
func soleReceipt(sign func(string) string) *api.Receipt {
	entries := []*api.Certificate_Entry{{Serial: 1, BallotDigest: []byte("one")}, {Serial: 2, BallotDigest: []byte("two")}}
	leaf := must(proto.Marshal(&api.Event{Job: 9, Kind: &api.Event_Batch{Batch: &api.Batch{Certificate: &api.Certificate{Entries: entries}}}}))
	return &api.Receipt{Job: 9, Serial: 2, BallotDigest: []byte("two"), Proof: &api.LogProof{
		Checkpoint: sign("log\n1\n" + tlog.RecordHash(leaf).String() + "\n"),
		Leaves:     []*api.LogProof_Leaf{{Data: leaf}},
	}}
}

func TestReceipt(t *testing.T) {
	network, sign := newLog("log")
	must(network.Receipt(soleReceipt(sign)))
	for name, change := range map[string]func(*api.Receipt){
		"another job":            func(r *api.Receipt) { r.Job++ },
		"a neighbour's serial":   func(r *api.Receipt) { r.Serial = 1 },
		"a neighbour's ballot":   func(r *api.Receipt) { r.BallotDigest = []byte("one") },
		"no leaf":                func(r *api.Receipt) { r.Proof.Leaves = nil },
		"no proof":               func(r *api.Receipt) { r.Proof = nil },
		"a changed leaf":         func(r *api.Receipt) { r.Proof.Leaves[0].Data = append(r.Proof.Leaves[0].Data, 8, 9) },
		"an index beyond int64":  func(r *api.Receipt) { r.Proof.Leaves[0].Index = 1 << 63 },
		"a path with short hash": func(r *api.Receipt) { r.Proof.Leaves[0].Path = [][]byte{{1}} },
	} {
		receipt := soleReceipt(sign)
		if change(receipt); first(network.Receipt(receipt)) != nil {
			t.Errorf("a receipt with %s passes", name)
		}
	}
}

func first[T any](value T, _ error) T { return value }

// FuzzReceipt looks for a receipt that passes and is for no ballot in the log.
func FuzzReceipt(f *testing.F) {
	network, sign := newLog("log")
	f.Add(must(proto.Marshal(soleReceipt(sign))))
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
		"paid":      {Job: 1, Kind: &api.Event_Payment{Payment: &api.Payment{}}},
		"complete":  final(api.Failure_FAILURE_UNSPECIFIED),
		"cancelled": final(api.Failure_FAILURE_CANCELLED),
		"few":       final(api.Failure_FAILURE_TOO_FEW_BALLOTS),
	}
	for history, want := range map[string]string{
		"requested":             "Drawing",
		"requested drawn keyed": "Voting",
		"requested drawn keyed closed complete paid": "Complete",
		"requested drawn keyed few paid":             "Failed",
		"requested cancelled paid":                   "Failed",

		"":                                        "",
		"drawn":                                   "",
		"cancelled paid":                          "",
		"requested foreign":                       "",
		"requested keyed":                         "",
		"requested requested":                     "",
		"requested paid":                          "",
		"requested cancelled":                     "",
		"requested cancelled paid paid":           "",
		"requested cancelled cancelled paid":      "",
		"requested cancelled paid drawn":          "",
		"requested drawn few paid":                "",
		"requested drawn keyed batch":             "",
		"requested drawn keyed complete paid":     "",
		"requested drawn keyed closed few paid":   "",
		"requested drawn keyed closed closed":     "",
		"requested drawn keyed closed keyed paid": "",
	} {
		var events []Event
		for i, kind := range strings.Fields(history) {
			events = append(events, Event{kinds[kind], uint64(i)})
		}
		job, err := assemble(1, events)
		if (want == "") != errors.Is(err, ErrWrongJob) || (err == nil && job.Stage.Name() != want) {
			t.Errorf("%q: got %v, %v; want %q", history, job.GetStage(), err, want)
		}
	}
}

// Each of these would add much to what a phone must download.
func TestImportsStayLight(t *testing.T) {
	list := exec.Command("go", "list", "-deps", ".")
	list.Env = append(list.Environ(), "GOOS=js", "GOARCH=wasm")
	for _, path := range strings.Fields(string(must(list.Output()))) {
		if path == "net/http" || strings.Contains(path, "circl") || strings.Contains(path, "connectrpc") {
			t.Errorf("package evidence depends on %s", path)
		}
	}
}
