package nodecmd

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

type planView struct {
	Source int        `json:"source"`
	Copy   reset.Head `json:"copy"`
	reset.Verdict
	// NotBefore is when the writes have expired whose refusals the copy may lack.
	NotBefore time.Time    `json:"not_before,omitzero"`
	Unsigned  bool         `json:"unsigned_state"`
	Charter   *charterView `json:"charter,omitempty"`
	Applied   bool         `json:"applied"`
}

// A charterView has all that a keeper's signature puts in force.
type charterView struct {
	Era       string            `json:"era"`
	Signers   int               `json:"signers"`
	BeaconKey genesis.Hex       `json:"beacon_key"`
	Replicas  []genesis.Replica `json:"replicas"`
	Settings  genesis.Settings  `json:"settings"`
	// SignedBy numbers the present replicas whose keepers have signed.
	SignedBy []int `json:"signed_by"`
	// CopyRoster must sign too.
	CopyRoster *genesis.Roster `json:"copy_roster,omitempty"`
}

func viewOfPlan(plan reset.Plan, verdict reset.Verdict) planView {
	next := verdict.Next
	view := planView{Source: next.Roster().Seat(plan.Source) + 1, Copy: plan.Copy, Verdict: verdict, Unsigned: plan.Restart.Unsigned != nil}
	if waits := plan.Waits(verdict); len(waits) > 0 {
		view.NotBefore = waits[0]
	}
	if verdict.Loss != "" {
		view.Charter = &charterView{eras.Name(next.EraID()), next.Signers, next.BeaconKey, next.Replicas, next.Settings, plan.SignedBy(verdict.Present.Roster()), plan.CopyRoster}
	}
	return view
}

func (v planView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Replica %d's copy has a log of size %d, with root %s.\n", v.Source, v.Copy.Size, v.Copy.Root)
	fmt.Fprintf(w, "Floors on it: %v. Off it: %v. Unknown: %v.\n", v.On, v.Off, v.Unknown)
	switch {
	case v.Loss == "":
		fmt.Fprintf(w, "Nothing that was confirmed is lost, unless more than %d of the replicas on it have lied, or do not apply this plan.\n", v.Liars)
	case v.FurthestOff > v.Copy.Size:
		fmt.Fprintf(w, "WHAT WAS CONFIRMED MAY BE LOST: a replica signed a log of size %d, and %s.\n", v.FurthestOff, v.Loss)
	default:
		fmt.Fprintf(w, "WHAT WAS CONFIRMED MAY BE LOST: %s.\n", v.Loss)
	}
	if len(v.Early) > 0 && !v.Applied {
		fmt.Fprintf(w, "The floors of replicas %v were written while others still ran. If the plan is a loss, or they have run since, write those again and make a new plan.\n", v.Early)
	}
	if len(v.Outdated) > 0 && !v.Applied {
		fmt.Fprintf(w, "The floors of replicas %v are of an earlier era. Write them again with the latest genesis file, and make a new plan.\n", v.Outdated)
	}
	if v.Charter != nil {
		v.writeCharter(w)
	} else if len(v.Off) > 0 {
		fmt.Fprintf(w, "Replicas %v keep their floors, so they will have gone astray; the runbook says how they return.\n", v.Off)
	}
	if !v.NotBefore.IsZero() {
		fmt.Fprintf(w, "The copy may lack refusals of writes, so the plan can be applied only from %s. Those refusals then hold, if no replica lies.\n", v.NotBefore.Format(time.RFC3339))
	}
	if v.Unsigned {
		fmt.Fprintf(w, "THE COPY HAS NO SIGNED SNAPSHOT: its log is checked, but balances and running sums are as replica %d has them.\n", v.Source)
	}
	if v.Applied {
		fmt.Fprintf(w, "Start this replica%s once the others have applied the same plan.\n", v.bars())
	}
}

func (v planView) writeCharter(w io.Writer) {
	c := v.Charter
	fmt.Fprintf(w, "This begins era %s. Every open poll fails and is refunded, and every roll is closed for good.\n", c.Era)
	if !v.Applied {
		keys := "with the same keys"
		if v.Next.Roster().Hash() != v.Present.Roster().Hash() {
			keys = "WITH OTHER KEYS OR SIGNERS"
		}
		fmt.Fprintf(w, "\nIts roster is %d of %d, %s:\n", c.Signers, len(c.Replicas), keys)
		for i, replica := range c.Replicas {
			fmt.Fprintf(w, "%d  %s  key %x  keeper %x\n", i+1, strconv.Quote(replica.Address), []byte(replica.Key), []byte(replica.Keeper))
		}
		fmt.Fprint(w, "\nIts settings are the source's word, so check them:\n")
		writeSettings(w, c.Settings)
		if v.Present.NeedsFifthEdition() && !c.Settings.NeedsFifthEdition() {
			fmt.Fprint(w, "\nTHE PARTIES' NAMES, parties-only AND dormant-after ARE UNDONE, as the copy is from before them. Propose them again once the ledger has opened.\n")
		}
		fmt.Fprintf(w, "\nThe keepers of replicas %v have signed its charter, and it takes %d.\n", c.SignedBy, v.Present.Signers)
		if c.CopyRoster != nil {
			fmt.Fprintf(w, "THE COPY HAS A CHANGE OF KEEPERS THAT THIS PLAN UNDOES. Plan again with the latest genesis file, or have %d of those keepers sign too.\n", c.CopyRoster.Signers)
		}
	}
}

func (v planView) bars() (flags string) {
	for _, absent := range v.Absent {
		flags += fmt.Sprint(" --bar ", absent)
	}
	moved := func(number int) bool { return v.Next.Origin().Roster().Seat(v.Next.Replicas[number-1].Key) != number-1 }
	if slices.ContainsFunc(v.Absent, moved) {
		flags += " --bar-era " + eras.Name(v.Next.EraID())
	}
	return flags
}
