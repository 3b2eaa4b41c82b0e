package audit_test

import (
	"archive/zip"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Makes the archives that journal/audit-of-rows.md times. Off, because it takes minutes and
// gigabytes. Turn it on after a change to how an archive is read or checked.
var archivesToTime = flag.String("archives-to-time", "", "have TestScale write large archives of both formats into this `folder`")

// writeArchivesToTime runs a poll whose voters come alone and one whose voters come in crowds.
func writeArchivesToTime(t *testing.T) {
	save := func(name string, data []byte) {
		must(0, os.WriteFile(filepath.Join(*archivesToTime, name), data, 0o644))
	}
	config := bubble.Config{RoundTrip: time.Millisecond, Genesis: func(g *genesis.Genesis) { g.Profile = "standard" }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		save("genesis.json", n.Genesis.Marshal())
		for name, crowds := range map[string]struct{ count, size uint32 }{"lone.zip": {1000, 1}, "busy.zip": {64, 64}} {
			spec := n.Spec(time.Minute + time.Duration(crowds.count)*time.Second*3/4)
			spec.MaxVoters, spec.MaxWeight = 1e6, 1e6
			p := &rowPoll{Poll: n.Request(spec), site: &rowSite{Network: n}}
			for crowd := range crowds.count {
				var ballots [][]byte
				for i := range crowds.size {
					ballots = append(ballots, must(p.Make(organising.New(n.Client).Issue(n.Treasury, p.ID, crowd*crowds.size+i, 1), []voting.Answer{{0}})).Data)
				}
				p.cast(ballots...)
			}
			time.Sleep(time.Until(p.Closes))
			p.archive, _ = p.export(n.Client)
			if save(name, p.archive); p.Job.Boxed() && crowds.size == 1 {
				p.writeAMillionRows(filepath.Join(*archivesToTime, "3-million.zip"))
			}
		}
	})
}

// writeAMillionRows forges an archive in which they come in tens, with every ballot unavailable.
func (p *rowPoll) writeAMillionRows(path string) {
	h := p.history()
	model := h.bundleOf(0, 0).Event
	var bundles []*entry
	for serial := range uint32(1e6) {
		if serial%10 == 0 {
			bundles = append(bundles, &entry{Event: proto.CloneOf(model)})
		}
		e := bundles[len(bundles)-1]
		e.rows = append(e.rows, &api.Row{Job: p.ID, Serial: serial, Weight: 1, Digest: make([]byte, 32)})
	}
	h.entries = slices.DeleteFunc(h.entries, func(e *entry) bool { return e.rows != nil })
	h.entries = slices.Insert(h.entries, slices.Index(h.entries, h.seal()), bundles...)
	file := must(os.Create(path))
	defer file.Close()
	archive := zip.NewWriter(file)
	for name, part := range h.reseal().sign() {
		if len(part.Data) == 0 {
			name += ".unavailable"
		}
		must(must(archive.CreateHeader(&zip.FileHeader{Name: name})).Write(part.Data))
	}
	must(0, archive.Close())
}
