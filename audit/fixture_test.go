package audit_test

import (
	"archive/zip"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"testing"
	"testing/fstest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func spec(network *devnet.Network, committee, voters uint32, open time.Duration) *api.JobSpec {
	return &api.JobSpec{
		Questions:       []*api.Question{{Options: []string{"a", "b"}, Min: 1, Max: 1}},
		Committee:       committee,
		Threshold:       committee/2 + 1,
		Registrar:       keyfile.Public(network.Treasury),
		MaxVoters:       voters,
		MaxWeight:       uint64(voters),
		MinBallots:      2,
		ClosesMs:        time.Now().Add(open).UnixMilli(),
		KeygenWindowMs:  60_000,
		DecryptWindowMs: 60_000,
		Fee:             900,
	}
}

// version2 has the keys of a network that version 2.1 ran, and archives that it exported. The keys guard nothing.
const version2 = "testdata/version2"

func ofVersion2(name string) []byte { return must(os.ReadFile(filepath.Join(version2, name))) }

// A fixture is a complete poll and its archive. Only one that is still on a network has a client.
type fixture struct {
	network *devnet.Network
	client  *client.Client
	crypto  *ballot.Poll
	id      uint64
	archive []byte
	docket  docket
}

const fixtureBallots = 4

// newFixture returns a poll of version 2, in which serial s voted in batch s.
// The first share of "plain" is plain, and its second anchored.
func newFixture(t *testing.T, name string) *fixture {
	dir := t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(version2)))
	for _, key := range append(must(filepath.Glob(filepath.Join(dir, "*", "*", "*.key"))), filepath.Join(dir, "treasury.key")) {
		must(0, os.Chmod(key, 0o600))
	}
	f := &fixture{network: must(devnet.New(devnet.Config{Dir: dir})), archive: ofVersion2(name + ".zip")}
	f.docket.dir = t.TempDir()
	g, proof := f.forge(), new(api.LogProof)
	g.readJSON("proof.json", proof)
	f.id = g.job.Id
	f.crypto = must(must(must(evidence.NewNetwork(f.network.Genesis)).Job(f.id, proof)).Poll(g.files["key"].Data))
	return f
}

func (f *fixture) pass(serial uint32) ballot.Pass {
	return ballot.IssuePass(f.network.Treasury, f.network.Genesis.ID(), ballot.Terms{Job: f.id, Serial: serial, Weight: 1})
}

func (f *fixture) ballot(serial uint32) []byte {
	data, _, err := f.crypto.Make(f.pass(serial), []voting.Answer{{0}})
	return must(data, err)
}

// lastReceipt is that of serial 3 in "plain".
func lastReceipt() *api.Receipt {
	receipt := new(api.Receipt)
	return must(receipt, api.FromJSON(ofVersion2("plain.receipt.json"), receipt))
}

func (f *fixture) export(t *testing.T) (archive []byte, unavailable []string) {
	var buffer bytes.Buffer
	unavailable = must(audit.Export(t.Context(), f.client, f.id, &buffer, audit.Options{MemberWait: time.Second}))
	return buffer.Bytes(), unavailable
}

func openZip(archive []byte) fs.FS {
	return must(zip.NewReader(bytes.NewReader(archive), int64(len(archive))))
}

// A forgery is a copy of the fixture's archive, to be tampered with.
type forgery struct {
	*fixture
	files fstest.MapFS
	job   *api.Job
	// batches reach the archive only through resign.
	batches []*api.Batch
	// revoked, if set, is logged before the batches, and its proof goes with each batch that skips.
	revoked *api.Event
	// replaces goes into the write behind it.
	replaces bool
	// notes are logged after the end.
	notes []*api.Event
	// request and ending, if set, replace the writes that are behind the first leaf and behind Final.
	request, ending []*api.Signed
}

func (f *fixture) forge() *forgery {
	g := &forgery{fixture: f, files: fstest.MapFS{}, job: new(api.Job)}
	archive := openZip(f.archive)
	fs.WalkDir(archive, ".", func(name string, entry fs.DirEntry, _ error) error {
		if !entry.IsDir() {
			g.write(name, must(fs.ReadFile(archive, name)))
		}
		return nil
	})
	g.readJSON("poll.json", g.job)
	for number := range int(g.job.Final.Turnout.Batches) {
		proof, event := new(api.LogProof), new(api.Event)
		g.readJSON(batchFile(number, "proof.json"), proof)
		must(0, proto.Unmarshal(proof.Leaves[0].Data, event))
		g.batches = append(g.batches, event.GetBatch())
	}
	return g
}

func batchFile(number int, name string) string { return fmt.Sprintf("batches/%06d/%s", number, name) }

func ballotFile(serial int) string { return batchFile(serial, fmt.Sprintf("%d.ballot", serial)) }

func (g *forgery) write(name string, data []byte) { g.files[name] = &fstest.MapFile{Data: data} }

func (g *forgery) readJSON(name string, message proto.Message) {
	must(0, api.FromJSON(g.files[name].Data, message))
}

func (g *forgery) writeJSON(name string, message proto.Message) {
	g.write(name, must(api.ToJSON(message, "")))
}

// flip changes one bit in the middle of a file, and returns the new contents.
func (g *forgery) flip(name string) []byte {
	data := g.files[name].Data
	data[len(data)/2] ^= 1
	return data
}

func (g *forgery) remove(name string) {
	for file := range g.files {
		if file == name || path.Dir(file) == name {
			delete(g.files, file)
		}
	}
}

// certify has the whole committee sign a batch, whatever is in it.
func (g *forgery) certify(number int, sign func(ed25519.PrivateKey) []byte) {
	for _, signature := range g.batches[number].Certificate.Signatures {
		node := g.network.Operator(g.job.Drawn.Committee[signature.Member-1].Operator)
		signature.Signature = sign(must(keyfile.Read(filepath.Join(node.KeysDir, "identity.key"))))
	}
}

// resign plays a corrupt ledger: it signs a new log of the forged events with
// the network's real key.
func (g *forgery) resign() {
	events := []*api.Event{{Kind: &api.Event_Requested{Requested: g.job.Requested}, Signed: g.request}}
	if g.job.Drawn != nil {
		events = append(events, &api.Event{Kind: &api.Event_Drawn{Drawn: g.job.Drawn}})
	}
	if g.job.Keyed != nil {
		events = append(events, &api.Event{Kind: &api.Event_Keyed{Keyed: g.job.Keyed}})
	}
	revokedAt := len(events)
	if g.revoked != nil {
		events = append(events, g.revoked)
	}
	counted := make([]byte, (g.job.Spec().MaxVoters+7)/8)
	for _, batch := range g.batches {
		events = append(events, &api.Event{Kind: &api.Event_Batch{Batch: batch}})
		for _, entry := range records.Counted(batch) {
			counted[entry.Serial/8] |= 1 << (entry.Serial % 8)
		}
	}
	if hash := sha256.Sum256(counted); len(g.job.Sealed.GetSerialsHash()) == len(hash) {
		g.job.Sealed.SerialsHash = hash[:]
	}
	if g.job.Sealed != nil {
		events = append(events, &api.Event{Kind: &api.Event_Sealed{Sealed: g.job.Sealed}})
	}
	if g.job.Closed != nil {
		events = append(events, &api.Event{Kind: &api.Event_Closed{Closed: g.job.Closed}})
	}
	events = append(events,
		&api.Event{Kind: &api.Event_Final{Final: g.job.Final}, Signed: g.ending},
		&api.Event{Kind: &api.Event_Payment{Payment: g.job.Payment}},
	)
	g.keepSignatures(events)
	whole := g.sign(append(events, g.notes...))
	if len(g.notes) > 0 {
		g.writeJSON("notes.json", &api.LogProof{Checkpoint: whole.Checkpoint, Leaves: whole.Leaves[len(events):]})
	}
	milestones := &api.LogProof{Checkpoint: whole.Checkpoint}
	g.job.Leaves = nil
	for i, leaf := range whole.Leaves[:len(events)] {
		if batch := events[i].GetBatch(); batch != nil {
			proof := &api.LogProof{Checkpoint: whole.Checkpoint, Leaves: whole.Leaves[i : i+1]}
			g.writeJSON(batchFile(int(batch.Number), "proof.json"), proof)
			if g.revoked != nil && len(batch.Skipped) > 0 {
				proof.Leaves = whole.Leaves[revokedAt : revokedAt+1]
				g.writeJSON(batchFile(int(batch.Number), "revoked.json"), proof)
			}
		} else if events[i] != g.revoked {
			milestones.Leaves, g.job.Leaves = append(milestones.Leaves, leaf), append(g.job.Leaves, leaf.Index)
		}
	}
	g.job.Dealings, g.job.Shares, g.job.Turnout = g.job.Keyed.GetDealings(), g.job.Final.Shares, g.job.Final.Turnout
	g.writeJSON("proof.json", milestones)
	g.writeJSON("checkpoint.json", &api.GetCheckpointResponse{Checkpoint: whole.Checkpoint})
}

// keepSignatures gives forged milestones the authors' signatures of the true ones.
func (g *forgery) keepSignatures(events []*api.Event) {
	proof := new(api.LogProof)
	g.readJSON("proof.json", proof)
	for _, leaf := range proof.Leaves {
		original := new(api.Event)
		must(0, proto.Unmarshal(leaf.Data, original))
		for _, event := range events {
			if event.Signed == nil && reflect.TypeOf(event.Kind) == reflect.TypeOf(original.Kind) {
				event.Signed = original.Signed
			}
		}
	}
}

func (g *forgery) sign(events []*api.Event) *api.LogProof {
	var log checkpointtest.Log
	var indexes []uint64
	for i, event := range events {
		event.Job = g.id
		log.Append(must(proto.Marshal(event)))
		indexes = append(indexes, uint64(i))
	}
	return log.Prove(g.cosign(log.Head()), indexes...)
}

// changeCheckpoint edits the checkpoint under which the milestones are proved.
func (g *forgery) changeCheckpoint(change func(string) string) {
	proof := new(api.LogProof)
	g.readJSON("proof.json", proof)
	proof.Checkpoint = change(proof.Checkpoint)
	g.writeJSON("proof.json", proof)
}

// fork has the replicas sign a longer log that does not begin with the poll's.
func (g *forgery) fork() {
	proof := new(api.LogProof)
	g.readJSON("proof.json", proof)
	size := must(must(evidence.NewNetwork(g.network.Genesis)).Checkpoint(proof.Checkpoint)).N
	var other checkpointtest.Log
	other.Append(make([][]byte, size+5)...)
	g.writeJSON("checkpoint.json", other.Since(g.cosign(other.Head()), size))
}

// cosign signs a head with every replica's real key.
func (g *forgery) cosign(head checkpoint.Head) string {
	var keys []ed25519.PrivateKey
	for _, node := range g.network.Ledgers {
		keys = append(keys, must(keyfile.Read(filepath.Join(node.KeysDir, "identity.key"))))
	}
	return checkpointtest.Sign(g.network.Genesis, head, keys...)
}

// loneArchive returns the path of one whose network had no other poll, and what is known of that network.
func loneArchive(t *testing.T, name string) (string, *devnet.Network) {
	genesis := filepath.Join(t.TempDir(), "genesis.json")
	must(0, os.WriteFile(genesis, must(fs.ReadFile(openZip(ofVersion2(name)), "genesis.json")), 0o600))
	return filepath.Join(version2, name), &devnet.Network{Genesis: must(audit.LoadGenesis(genesis)), GenesisPath: genesis}
}
