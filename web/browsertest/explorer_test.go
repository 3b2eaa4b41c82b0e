package browsertest

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
)

func (w *world) explore(t *testing.T) {
	spec := townMeeting(time.Hour)
	spec.Title = "Lighthouse keepers' election"
	poll := w.open(t, spec)
	unlisted := townMeeting(time.Hour)
	unlisted.Title, unlisted.Unlisted = "A quiet matter", true
	quiet := w.open(t, unlisted)
	line := w.phone(t)
	line.open(desktop, fmt.Sprint("/polls/", quiet.Job.Id)).await("h1", unlisted.Title)
	page := line.open(desktop, "/")
	page.await("section:has(.filters) tr", spec.Title)
	if strings.Contains(page.text("main"), unlisted.Title) {
		t.Error("an unlisted poll is listed")
	}
	page.inspect("polls")

	// The turnout moves while the search keeps its text and the focus.
	page.press("[type=search]", "lighthouse")
	page.await("section:has(.filters) tbody tr:only-child", "0 of 40")
	w.voteInTownMeeting(t, poll)
	page.await("section:has([type=search]:focus) tbody tr:only-child", "5 of 40")
	line.set("ListJobs", loseRequest)
	page.await("#connection", "Reconnecting")
	line.set("ListJobs", nil)
	page.await("#connection", "Live")

	page.click("section:has(.filters) .row-link")
	page.await("h1", spec.Title)
	page.await(".state", "Closes in")
	if dealt := evaluate[int](page, `document.querySelectorAll(".mark.good").length`); dealt != int(spec.Threshold) {
		t.Errorf("%d members are shown to have answered, not %d", dealt, spec.Threshold)
	}
	page.inspect("live-poll")
	page.await("main", fmt.Sprintf("%d are present", spec.Committee))
	line.set("GetJob", tamperWithJob(func(r *api.GetJobResponse) { r.Job.Lost = []uint32{1} }))
	page.await("main", "1 member can no longer decrypt")
	line.set("GetJob", nil)
	page.await("main", fmt.Sprintf("%d are present", spec.Committee)) // the warning's going redraws the links
	page.click("a.operator")
	page.await("tbody", spec.Title)
	page.await(".card", "Key epoch")
	page.inspect("operator")

	for _, width := range []int64{desktop, phone} {
		page = line.open(width, "/operators")
		page.await(".tiles", "of 5 registered")
		page.inspect("operators")
		page.click("nav [href='/network']")
		page.await("#health", "The network is healthy")
		page.inspect("network")
	}
	line.set("GetCheckpoint", loseRequest)
	page.await("#health", "no quorum")
	line.open(desktop, "/polls/999").await("h1", "Nothing here")
}

func (w *world) verifyAResult(t *testing.T) {
	w.awaitResult(t, w.briefPoll)
	id := fmt.Sprint(w.briefPoll.Job.Id)
	var page *tab
	for _, width := range []int64{phone, desktop} {
		page = w.browser.open(t, width, w.gateway+"/polls/"+id)
		page.click("#verify")
		page.await("#verdict", "The decryption is verified in this browser")
		wantAll(t, page.text("#verdict"), "does not establish the result", "Taken on trust:that the ballots", "signed for by the keepers' ballot boxes. ")
		page.inspect("result")
	}
	wantAll(t, page.text("main"), "A market hall660.0%", "1,000 paid to")
	wantAll(t, page.text("main"), "A market hall6", "Sealed")
	w.wantTheCommandsFiles(page, id)
}

func (n *network) wantTheCommandsFiles(page *tab, id string) {
	t := page.t
	csv, err := os.ReadFile(page.download("#csv", "poll-"+id+"-result.csv"))
	must(t, err)
	if diff := cmp.Diff("\ufeff"+n.cli(t, "results", id, "--csv"), string(csv)); diff != "" {
		t.Errorf("the CSV is not the command's:\n%s", diff)
	}
	text, err := os.ReadFile(page.download("#json", "poll-"+id+"-result.json"))
	must(t, err)
	var got, want map[string]any
	must(t, json.Unmarshal(text, &got))
	must(t, json.Unmarshal([]byte(n.cli(t, "results", id, "--json")), &want))
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("the JSON is not the command's:\n%s", diff)
	}
}

// tamperWithBlob puts what change returns in the place of one blob.
func tamperWithBlob(hash []byte, change func([]byte) [][]byte) fault {
	return func(forward func() []byte) []byte {
		response := new(api.GetBlobsResponse)
		api.FromJSON(forward(), response) // what fails has no blobs to change
		for i, blob := range response.Blobs {
			sum := sha256.Sum256(blob)
			if bytes.Equal(sum[:], hash) {
				response.Blobs = slices.Concat(response.Blobs[:i], change(blob), response.Blobs[i+1:])
			}
		}
		return asJSON(response)
	}
}

// spoilSlice changes what no hash in the log names, so that only the proofs can tell.
func spoilSlice(forward func() []byte) []byte {
	response := new(api.GetSlicesResponse)
	api.FromJSON(forward(), response) // what fails has no slices to change
	for _, slice := range response.Slices {
		slice[0] ^= 1
	}
	return asJSON(response)
}

func (w *world) tamperedResult(t *testing.T) {
	w.awaitResult(t, w.briefPoll)
	job, err := w.client.Job(t.Context(), w.briefPoll.Job.Id)
	must(t, err)
	spoil := func(blob []byte) [][]byte {
		blob[len(blob)/2] ^= 1
		return [][]byte{blob}
	}
	for _, lie := range []struct {
		name, method string
		fault        fault
		why          string
	}{
		{"counts", "GetJob", tamperWithJob(func(r *api.GetJobResponse) { r.Job.Final.Counts[0]++ }), "not the ones in the signed log"},
		{"options", "GetJob", tamperWithJob(func(r *api.GetJobResponse) {
			options := r.Job.Spec().Questions[0].Options
			options[0], options[1] = options[1], options[0]
		}), "not the ones in the signed log"},
		{"log", "GetJob", tamperWithJob(func(r *api.GetJobResponse) {
			if leaves := r.GetProof().GetLeaves(); len(leaves) > 0 {
				final := leaves[len(leaves)-2].Data
				final[len(final)-1]++
			}
		}), "inclusion proof"},
		{"signers", "GetJob", tamperWithJob(func(r *api.GetJobResponse) {
			if r.Proof != nil {
				r.Proof.Checkpoint = checkpointtest.RepeatSigner(r.Proof.Checkpoint)
			}
		}), "too few replicas"},
		{"no seal", "GetJob", tamperWithJob(func(r *api.GetJobResponse) {
			if r.Proof != nil {
				r.Proof.Leaves = slices.Delete(r.Proof.Leaves, 3, 4)
			}
		}), "not the milestones"},
		{"total", "GetJob", tamperWithJob(func(r *api.GetJobResponse) {
			if len(r.Total) > 0 {
				r.Total[0] ^= 1
			}
		}), "wrong total"},
		{"proof", "GetBlobs", tamperWithBlob(job.Shares[0].ProofHash, spoil), "wrong share"},
		{"no proof", "GetBlobs", tamperWithBlob(job.Shares[0].ProofHash, func([]byte) [][]byte { return nil }), "wrong share"},
		{"slices", "GetSlices", spoilSlice, "wrong share"},
	} {
		t.Run(lie.name, func(t *testing.T) {
			line := w.phone(t)
			line.set(lie.method, lie.fault)
			page := line.open(desktop, fmt.Sprint("/polls/", w.briefPoll.Job.Id))
			page.click("#verify")
			page.await("#verdict .notice:not(.busy)", "")
			wantAll(t, page.text("#verdict"), "This result is refused", lie.why)
		})
	}
}
