//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/client"
)

// report reads a poll with the commands, and checks a receipt that a voter saved.
func (w *world) report(p *Poll) {
	var stage api.Stage
	var voter *keptBallot
	w.record(func() { stage, voter = p.Job.GetStage(), w.voters[p.ID] })
	eras := 0
	ask := func(name string, args ...string) {
		began := now()
		args = slices.Concat(strings.Fields(name), args, []string{"--timeout", "20s"})
		says, code := w.cli(args...)
		r := Report{Command: name, Exit: code, At: now(), Took: now() - began, Eras: eras, Warns: strings.Contains(says, "may have been shut out")}
		if code != 0 {
			r.Says = strings.Join(strings.Fields(says), " ")
		} else if name == "results" {
			r.Totals, r.Warns = printedTotals(says)
		}
		w.record(func() { p.Reports = append(p.Reports, r) })
	}
	if stage == api.Stage_STAGE_COMPLETE {
		ask("results", fmt.Sprint(p.ID), "--json")
	}
	if voter == nil {
		ask("audit", fmt.Sprint(p.ID))
		return
	}
	var all api.GetErasResponse
	w.persist("GetEras", 3000, &api.GetErasRequest{}, &all)
	file := filepath.Join(w.root, fmt.Sprint(p.ID, ".receipt.json"))
	save := func(receipt *api.Receipt) {
		receipt.Eras = erasUpTo(receipt.Proof.Checkpoint, all.Records)
		eras = len(receipt.Eras)
		must(0, os.WriteFile(file, must(api.ToJSON(receipt, "")), 0o600))
	}
	save(voter.receipt)
	ask("audit", fmt.Sprint(p.ID), "--receipt", file)
	ask("receipt check", file)
	save(voter.oldest)
	ask("receipt check", file, "--genesis", w.published)
}

// erasUpTo returns the records that a voter could have saved with a checkpoint, who knew of no later era.
func erasUpTo(checkpoint string, records []*api.LogProof) []*api.LogProof {
	return records[:1+slices.IndexFunc(records, func(r *api.LogProof) bool {
		var e api.Event
		must(0, proto.Unmarshal(r.Leaves[0].Data, &e))
		return strings.Contains(checkpoint, fmt.Sprintf("\nera %x", eraID(e.GetEra())))
	})]
}

func totalsOf(r *client.Result, groupCount int) [][]int64 {
	tallies := []client.Tally{r.Tally}
	for _, name := range groups[:groupCount] {
		tallies = append(tallies, r.Groups[name])
	}
	totals := make([][]int64, len(tallies))
	for i, t := range tallies {
		for _, q := range t.Questions {
			totals[i] = append(totals[i], q.Totals...)
		}
	}
	return totals
}

func printedTotals(text string) (totals [][]int64, warns bool) {
	type tally struct {
		Questions []struct{ Options []struct{ Total int64 } }
	}
	var printed struct {
		tally
		Groups  []tally
		ShutOut any `json:"shut_out"`
	}
	json.NewDecoder(strings.NewReader(text[max(0, strings.Index(text, "{")):])).Decode(&printed)
	for _, t := range append([]tally{printed.tally}, printed.Groups...) {
		var all []int64
		for _, q := range t.Questions {
			for _, o := range q.Options {
				all = append(all, o.Total)
			}
		}
		totals = append(totals, all)
	}
	return totals, printed.ShutOut != nil
}
