package nodecmd

import (
	"bytes"
	"fmt"
	"io"
	"path/filepath"

	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// handoverView shows a plan or a charter: all that a keeper agrees to.
type handoverView struct {
	// Era is empty in a plan.
	Era     string     `json:"era,omitempty"`
	Signers int        `json:"signers"`
	Seats   []seatView `json:"seats"`
	// MustCopy is how many newcomers the ledger will wait for.
	MustCopy int              `json:"must_copy"`
	Settings genesis.Settings `json:"settings"`
	Next     string           `json:"-"`
}

type seatView struct {
	genesis.Replica
	Stays     bool `json:"stays"`
	NewKeeper bool `json:"new_keeper"`
}

func viewOfHandover(from, to *genesis.Genesis) handoverView {
	v := handoverView{Signers: to.Signers, MustCopy: to.Signers, Settings: to.Settings}
	if to.Charter() != nil {
		v.Era = fmt.Sprintf("%x", to.EraID())
	}
	for _, replica := range to.Replicas {
		was := from.Roster().Seat(replica.Key)
		v.Seats = append(v.Seats, seatView{replica, was >= 0, was < 0 || !bytes.Equal(replica.Keeper, from.Replicas[was].Keeper)})
		if was >= 0 {
			v.MustCopy = max(0, v.MustCopy-1)
		}
	}
	return v
}

func (v handoverView) WriteText(w io.Writer) {
	if v.Era != "" {
		fmt.Fprintf(w, "Era %s\n", v.Era)
	}
	fmt.Fprintf(w, "%d of these %d replicas must agree:\n", v.Signers, len(v.Seats))
	for i, seat := range v.Seats {
		fate := "is new"
		if seat.Stays {
			fate = "stays"
		}
		if seat.NewKeeper && len(seat.Keeper) > 0 {
			fate += fmt.Sprintf(", under the new keeper's key %x", []byte(seat.Keeper))
		}
		fmt.Fprintf(w, "  %d  %q %s\n", i+1, seat.Address, fate)
	}
	if v.MustCopy > 0 {
		fmt.Fprintf(w, "Too few stay to sign, so the ledger pauses until %d of the newcomers have copied it.\n", v.MustCopy)
	}
	fmt.Fprintln(w)
	writeSettings(w, v.Settings)
	fmt.Fprintf(w, "\n%s\n", v.Next)
}

type joinView struct {
	Folder string   `json:"folder"`
	Wrote  []string `json:"wrote"`
	Awaits []string `json:"awaits"`
	// Era is set once the ceremony has ended.
	Era string `json:"era,omitempty"`

	keysDir string
}

func (v joinView) WriteText(w io.Writer) {
	writeRound(w, v.Folder, v.Wrote, v.Awaits)
	if v.Era != "" {
		fmt.Fprintf(w, "Era %s\nIts charter is %s\n", v.Era, filepath.Join(v.Folder, handover.CharterName))
		fmt.Fprintf(w, "Check that every other keeper has the same id, and renew the offline copy of %s.\n", v.keysDir)
	}
}
