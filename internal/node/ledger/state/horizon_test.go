package state

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/merklelog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func (s *script) setDropHistory(on bool) {
	settings := s.genesis.Settings
	settings.DropHistory = on
	amendment := &api.Amendment{Number: s.machine.Summary().Settings + 1, Settings: settings.Text()}
	for _, number := range quorum {
		signature := ed25519.Sign(keyOf("keeper of "+replicaNames[number-1]), records.AmendmentMessage(s.genesis.ID(), amendment))
		amendment.Signatures = append(amendment.Signatures, &api.Amendment_Signature{Replica: number, Signature: signature})
	}
	s.accept(s.write("anybody", &api.Write{Action: &api.Write_Amend{Amend: amendment}}))
}

// voteInNewPoll puts a transfer among its bundles.
func (s *script) voteInNewPoll() uint64 {
	id := s.open(s.write("alice", s.requestV3(func(*api.JobSpec) {})))
	s.accept(s.bundle(rowOf(id, 0, 0)))
	s.accept(s.transfer("alice"))
	s.accept(s.bundle(rowOf(id, 1, 0)))
	s.accept(s.bundle(rowOf(id, 2, 0)))
	return id
}

func (s *script) outliveAll() {
	s.pass(2 * time.Hour)
	s.pass(s.genesis.Retention())
}

// playHorizon leaves the horizon at poll 2 of 3. Poll 2 expires just after dropping is turned off again.
func playHorizon(t testing.TB) *script {
	s := newBoxedScript(t, rules.ThirdEdition)
	wantHorizon := func(job uint64) {
		t.Helper()
		if got := s.machine.Summary().Horizon.Job; got != job {
			t.Fatalf("the horizon is at poll %d, want %d", got, job)
		}
	}
	s.voteInNewPoll()
	s.outliveAll()
	wantHorizon(0)
	s.setDropHistory(true)
	wantHorizon(1)
	s.voteInNewPoll()
	s.voteInNewPoll()
	s.pass(2 * time.Hour)
	wantHorizon(2)
	s.setDropHistory(false)
	s.outliveAll()
	wantHorizon(2)
	return s
}

func TestOnlyBundlesBelowTheHorizonAreDropped(t *testing.T) {
	m := playHorizon(t).machine
	under := Cosigned{Size: m.Summary().Head.Size}
	before := must(m.Leaves(under, 0, 1000, 1<<30)).Leaves
	must(0, History{}.Drop(t.Context(), m.store, must(History{}.Head(m.store))))

	want := slices.DeleteFunc(slices.Clone(before), func(leaf *api.LogProof_Leaf) bool {
		return isBundled(leaf.Data) && leaf.Index < m.Summary().Horizon.Leaf
	})
	same := func(a, b *api.LogProof_Leaf) bool { return a.String() == b.String() }
	if after := must(m.Leaves(under, 0, 1000, 1<<30)).Leaves; len(before)-len(want) != 3 || !slices.EqualFunc(after, want, same) {
		t.Errorf("of %d leaves, %d are left with their paths, want %d", len(before), len(after), len(want))
	}
	_, receiptErr := m.LastRow(1, 0, 0)
	_, _, listErr := m.ListRows(&api.ListRowsRequest{Job: 1}, 10, 10)
	_, followErr := m.Follow(under, 0, 1<<30)
	for _, err := range []error{receiptErr, listErr, followErr} {
		if api.ReasonOf(err) != api.Reason_REASON_GONE {
			t.Errorf("below the horizon: %v", err)
		}
	}
	if must(m.LastRow(2, 0, 0)) == nil {
		t.Error("the poll at the horizon has lost a row")
	}
	for _, index := range []table{turnLeaves, bundleLeaves} {
		must(0, scan(m.store, index.at(), index.at(2), func([]byte, []byte) error { return errors.New("poll 1 is still indexed") }))
	}
}

func TestAPeerCanWithholdNothingButBundlesBelowTheHorizon(t *testing.T) {
	var history History
	m := playHorizon(t).machine
	head := must(history.Head(m.store))
	receive := func(send func(*bufio.Writer) error) (string, error) {
		var sent bytes.Buffer
		w := bufio.NewWriter(&sent)
		must(0, errors.Join(send(w), w.Flush()))
		staged := must(pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quiet{pebble.DefaultLogger}}))
		defer staged.Close()
		err := history.Receive(bufio.NewReader(&sent), staged, head)
		return dumpTables(staged, history.Tables()...), err
	}
	for withheld := range m.Summary().Head.Size {
		_, err := receive(func(w *bufio.Writer) error {
			return eachLeaf(m.store, 0, lastNumber(head), func(index uint64, leaf []byte) error {
				if hash := tlog.RecordHash(leaf); index == withheld {
					return errors.Join(replica.WriteField(w, nil), replica.WriteField(w, hash[:]))
				}
				return sendLeaf(w, m.store, index, leaf)
			})
		})
		if mayGo := withheld < m.Summary().Horizon.Leaf && isBundled(must(merklelog.Leaf(m.store, withheld))); err == nil && !mayGo {
			t.Errorf("leaf %d was withheld", withheld)
		}
	}

	send := func(w *bufio.Writer) error { return history.Send(w, m.store, 0, head) }
	fromWhole := must(receive(send))
	must(0, history.Drop(t.Context(), m.store, head))
	if own := dumpTables(m.store, history.Tables()...); fromWhole != own || must(receive(send)) != own {
		t.Error("the history was made again with other keys")
	}
}
