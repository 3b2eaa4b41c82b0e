package core

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

// runOldVersion has a machine's statuses look like those of version 2, until the world heals.
func (w *world) runOldVersion(id int) {
	w.intercept = func(m Message) bool {
		if m.From != id || m.Control.GetStatus() == nil {
			return false
		}
		if m.Control = proto.CloneOf(m.Control); !w.cut[m.From][m.To] {
			m.Control.GetStatus().Applied = nil
			w.carry(m)
		}
		return true
	}
}

// The first replica was upgraded while the others confirmed a write. The third is left on the old version.
// If it counted as barred, the first two would fork once the second had an old disk.
func TestTheOthersServeBesideAReplicaOfVersion2AndLoseNothing(t *testing.T) {
	for name, test := range map[string]struct {
		second, third string
		beyondThree   bool // at 2 of 3, too many disks are bad for anybody to serve
	}{
		"sound disks":              {},
		"the second is old":        {second: "old"},
		"the outdated one is old":  {third: "old"},
		"that and an empty second": {second: "empty", third: "old", beyondThree: true},
	} {
		t.Run(name, func(t *testing.T) {
			playSizes(t, []size{{2, 3}, {3, 4}}, func(w *world) {
				w.gateway = nil
				w.cosign(0)
				w.judge.lies = true // so that only the notary judges
				w.heal()
				for _, m := range w.machines {
					m.backups, m.oldFloors = append(m.backups, m.disk.versions[0]), append(m.oldFloors, m.floor)
				}
				A := w.machines[a]
				A.crash()
				w.run(3 * time.Second)
				if !w.machines[b].commit(5 * time.Second) {
					violated("the write was not made")
				}
				w.run(time.Second)
				confirmed := w.notary.cosigned
				for _, m := range w.machines {
					m.crash()
					switch map[int]string{b: test.second, c: test.third}[m.id] {
					case "old":
						m.swapDisk(m.backups[0])
						m.floor = m.oldFloors[0]
					case "empty":
						m.swapDisk(blankDisk)
						m.floor = m.oldFloors[0]
					}
				}
				w.runOldVersion(c)
				w.bootAll()
				w.run(5 * time.Second)
				if serves := A.commit(5 * time.Second); serves == (test.beyondThree && len(w.machines) == 3) {
					violated("it serves: %v, with %+v", serves, A.node.Status())
				} else if !serves {
					return
				}
				if w.machines[c].node.leader >= 0 {
					violated("the outdated replica has a leader")
				}
				w.machines[c].crash() // and is upgraded
				if w.heal(); !w.notary.extends(confirmed, A.disk.head) {
					violated("the write is lost")
				}
			})
		})
	}
}
