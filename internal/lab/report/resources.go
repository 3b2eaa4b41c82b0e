package report

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
)

var (
	nodeKinds  = []string{history.Ledger, history.Box, history.Operator, history.Gateway}
	usualKinds = []string{history.Ledger, history.Operator, history.Gateway, history.Client}
)

// Resources is what was used from the start until the last poll had ended.
type Resources struct {
	CPU     map[string]float64 `json:"cpu_s"`
	PeakPSS map[string]float64 `json:"peak_pss_mb"`
	Bytes   Bytes              `json:"bytes"`
	Kinds   map[string]Kind    `json:"kinds"`
	// These divide all that the nodes used by the acknowledged ballots, or by the polls.
	PerBallot Cost `json:"per_ballot"`
	PerJob    Cost `json:"per_job"`
	// Replicas gives each replica's own figures, since the leader's differ.
	Replicas []history.Process `json:"replicas"`
	Machines int               `json:"machines"`
	Cores    int               `json:"cores"`
	Seconds  float64           `json:"seconds"`
	// Steal is the largest share of its processor time that a machine's host kept from it.
	Steal float64 `json:"steal"`
	// BusyHost means that the run says nothing of speed, deadlines or lost voters.
	BusyHost bool `json:"busy_host"`
}

// maxSteal is the most that a host may take of a run on one machine. On many, steal excuses nothing.
const maxSteal = 0.1

// Bytes are those that crossed the network, that nodes wrote to disk, and that
// their data folders held at the end.
type Bytes struct {
	Network uint64            `json:"network"`
	Disk    uint64            `json:"disk"`
	Kept    map[string]uint64 `json:"kept"`
	// Ballot is the median size of a valid one.
	Ballot int `json:"ballot"`
}

// Kind is the bytes of all the processes of one kind. Read and Written count files
// and sockets alike, Disk is what reached the disk, and MostKept the largest data folder.
type Kind struct {
	Read     uint64 `json:"read"`
	Written  uint64 `json:"written"`
	Disk     uint64 `json:"disk"`
	MostKept uint64 `json:"most_kept"`
}

// Cost is the nodes' use of everything, for one unit of work.
type Cost struct {
	CPUMs   float64 `json:"cpu_ms"`
	Network uint64  `json:"network_bytes"`
	Disk    uint64  `json:"disk_bytes"`
	Kept    uint64  `json:"kept_bytes"`
}

func resourcesOf(h *history.History, ballots, polls int) Resources {
	r := Resources{CPU: map[string]float64{}, PeakPSS: map[string]float64{}, Bytes: Bytes{Kept: map[string]uint64{}}, Kinds: map[string]Kind{}}
	machines := map[string]history.Usage{}
	var relayed, written uint64
	for _, usage := range h.Usages {
		// Parts that share a machine have each counted all of its traffic.
		if usage.Network >= machines[usage.Machine].Network {
			machines[usage.Machine] = usage
		}
		relayed += usage.Relayed
		r.Steal = max(r.Steal, round(usage.Steal))
		r.Seconds = max(r.Seconds, round(usage.Seconds))
		for _, process := range usage.Processes {
			r.add(process)
			written += process.Written
		}
	}
	for _, machine := range machines {
		r.Machines++
		r.Cores += machine.Cores
		r.Bytes.Network += machine.Network
	}
	// Strangers on a machine add to its count, and ours cannot have sent more than they wrote.
	r.Bytes.Network = min(r.Bytes.Network, written)
	r.Bytes.Network -= min(relayed, r.Bytes.Network)
	for _, kind := range r.kinds() {
		r.CPU[kind] = round(r.CPU[kind])
	}
	r.PerBallot, r.PerJob = r.per(ballots), r.per(polls)
	r.BusyHost, r.Bytes.Ballot = r.Machines == 1 && r.Steal > maxSteal, medianSize(h.Casts)
	return r
}

// kinds lists the kinds of process to show. Boxes are one only where they run apart.
func (r *Resources) kinds() []string {
	if _, apart := r.Kinds[history.Box]; apart {
		return slices.Insert(slices.Clone(usualKinds), 1, history.Box)
	}
	return usualKinds
}

func medianSize(casts []history.Cast) int {
	var sizes []float64
	for _, cast := range casts {
		if cast.Kind == plan.Valid {
			sizes = append(sizes, float64(cast.Size))
		}
	}
	return int(waitOf(sizes).P50)
}

func (r *Resources) add(process history.Process) {
	r.CPU[process.Kind] += process.CPU
	r.PeakPSS[process.Kind] = max(r.PeakPSS[process.Kind], round(float64(process.PeakPSS)/1e6))
	k := r.Kinds[process.Kind]
	r.Kinds[process.Kind] = Kind{k.Read + process.Read, k.Written + process.Written, k.Disk + process.Disk, max(k.MostKept, process.Kept)}
	if process.Kind != history.Client {
		r.Bytes.Disk += process.Disk
		r.Bytes.Kept[process.Kind] += process.Kept
	}
	if process.Kind == history.Ledger {
		r.Replicas = append(r.Replicas, process)
	}
}

func (r *Resources) per(units int) Cost {
	if units == 0 {
		return Cost{}
	}
	var cpu float64
	var kept uint64
	for _, kind := range nodeKinds {
		cpu += r.CPU[kind]
		kept += r.Bytes.Kept[kind]
	}
	n := uint64(units)
	return Cost{round(1000 * cpu / float64(n)), r.Bytes.Network / n, r.Bytes.Disk / n, kept / n}
}
