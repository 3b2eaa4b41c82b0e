package browsertest

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
)

func (page *tab) awaitRefusal(heading string) {
	page.t.Helper()
	page.await("main[data-screen=refused] h1", heading)
}

func (w *world) voteLate(t *testing.T) {
	w.awaitResult(t, w.briefPoll)
	pass := w.pass(w.briefPoll, 0)
	w.phone(t).booth(pass).awaitRefusal("This poll has closed")

	// Once the poll's rows are dropped, nothing shows that a voter was not counted.
	longAfter := w.phone(t)
	longAfter.set("GetReceipt", func(forward func() []byte) []byte {
		forward()
		return []byte(`{"code": "not_found", "message": "Gone: it has outlived the retention", "details": [{}]}`)
	})
	longAfter.booth(pass).awaitRefusal("This poll ended long ago")

	// This voter got the questions while the poll was open, and then dawdled.
	line := w.phone(t)
	line.set("GetJob", func(func() []byte) []byte { return asJSON(w.whileOpen) })
	page := line.booth(pass)
	page.answer()
	page.encrypt()
	page.cast()
	page.awaitRefusal("This poll has closed")
	page.inspect("late")
	if evaluate[int](page, "localStorage.length") > 0 {
		t.Error("the refused ballot is still waiting to be sent")
	}
}

func (w *world) voteEarly(t *testing.T) {
	spec := townMeeting(2 * time.Hour)
	spec.OpensMs = time.Now().Add(time.Hour).UnixMilli()
	page := w.phone(t).booth(w.pass(w.open(t, spec), 0))
	page.await(".notice", "It opens on")
	page.answer()
	page.encrypt()
	page.cast()
	page.awaitRefusal("This poll is not open yet")
	if evaluate[int](page, "localStorage.length") > 0 {
		t.Error("the refused ballot is still waiting to be sent")
	}
	page.click("button.primary")
	page.await("main[data-screen=review]", "A market hall")
}

func (w *world) badLinks(t *testing.T) {
	page := w.browser.open(t, phone, w.gateway+"/vote#"+w.pass(w.openPoll, 6).Text()[:100])
	page.awaitRefusal("not a whole voting link")
	forged := w.pass(w.openPoll, 6)
	forged.Weight = 9
	for fragment, heading := range map[string]string{
		forged.Text(): "This link cannot vote in this poll",
		organising.New(w.client).Issue(w.Treasury, 999, 0, 1).Text(): "This poll does not exist here",
		fmt.Sprint(w.openPoll.Job.Id, "/7"):                          "No ballot has been counted",
	} {
		evaluate[string](page, fmt.Sprintf("location.hash = %q", fragment))
		page.awaitRefusal(heading)
	}
}

func (w *world) revoked(t *testing.T) {
	pass := w.pass(w.openPoll, 12)
	page := w.phone(t).booth(pass)
	page.answer()
	page.encrypt()
	must(t, organising.New(w.client).Revoke(t.Context(), w.Treasury, pass.RollID(), pass.Serial))
	page.cast()
	page.awaitRefusal("This link has been withdrawn")
	page.inspect("revoked")
	// From then on the link says so as it opens.
	w.phone(t).booth(pass).awaitRefusal("This link has been withdrawn")
}

func (w *world) slowStart(t *testing.T) {
	line := w.phone(t)
	line.set("worker.js", loseRequest)
	line.set("GetReceipt", loseRequest)
	line.set("GetJob", loseRequest)
	page := line.booth(w.pass(w.openPoll, 9))
	page.awaitScreen("unreachable")
	page.inspect("unreachable")
	line.set("GetJob", tamperWithJob(func(r *api.GetJobResponse) { r.Proof.Leaves = r.Proof.Leaves[:2] })) // as before the key
	page.await("h1", "about to open")
	line.set("GetJob", nil)

	// The form needs neither the prover nor the look-up of a receipt.
	page.answer()
	page.click("#encrypt")
	page.awaitRefusal("The encryption did not load")
	line.set("worker.js", nil)
	page.click("button.primary")
	page.awaitScreen("review")
}

func (w *world) lyingGateway(t *testing.T) {
	pass := w.pass(w.openPoll, 8)
	for name, change := range map[string]func(*api.GetJobResponse){
		"another poll's key": func(r *api.GetJobResponse) { r.Key = w.whileOpen.Key },
		"other questions": func(r *api.GetJobResponse) {
			r.Proof.Leaves[0].Data = bytes.Replace(r.Proof.Leaves[0].Data, []byte("A sauna"), []byte("A tower"), 1)
		},
		"a signature too few": func(r *api.GetJobResponse) { r.Proof.Checkpoint = checkpointtest.DropSigner(r.Proof.Checkpoint) },
		"one signer twice":    func(r *api.GetJobResponse) { r.Proof.Checkpoint = checkpointtest.RepeatSigner(r.Proof.Checkpoint) },
		"a forged signature":  func(r *api.GetJobResponse) { r.Proof.Checkpoint = checkpointtest.ForgeSigner(r.Proof.Checkpoint) },
	} {
		t.Log(name)
		line := w.phone(t)
		line.set("GetJob", tamperWithJob(change))
		line.booth(pass).awaitRefusal("false answer")
	}

	// What is said beside the proof is not even read.
	line := w.phone(t)
	line.set("GetJob", tamperWithJob(func(r *api.GetJobResponse) { r.Job.Spec().Questions[0].Options[2] = "A tower" }))
	page := line.booth(pass)
	page.await("form", "A sauna")

	// A receipt that is not in the log is no reason to give up the ballot.
	line.set("cast", func(func() []byte) []byte {
		answer, _ := proto.Marshal(&api.CastResponse{Receipt: &api.Receipt{Job: pass.RollID(), Serial: pass.Serial}})
		return answer
	})
	page.answer()
	fingerprint := page.encrypt()
	page.cast()
	page.awaitRefusal("false answer")
	line.set("cast", nil)
	page.click("button.primary")
	page.wantReceipt("counted", fingerprint)
}

func (w *world) hostileText(t *testing.T) {
	const markup = `"><img src=x onerror=alert(1)><script>alert(2)</script>`
	spec := townMeeting(time.Hour)
	spec.Title = markup + "\u202e" + strings.Repeat("W", 150)
	spec.Questions[0].Text, spec.Questions[0].Options[1], spec.Questions[2].Options[0] = markup, spec.Title, markup
	poll := w.open(t, spec)
	check := func(page *tab, name string) {
		page.await("main", markup)
		if evaluate[int](page, `document.querySelectorAll("main img, main script").length`) > 0 {
			t.Errorf("%s: the poll's text became markup", name)
		}
		page.inspect(name)
	}
	page := w.phone(t).booth(w.pass(poll, 0))
	check(page, "hostile-questions")
	page.answer()
	page.encrypt()
	check(page, "hostile-review")
	check(w.browser.open(t, phone, fmt.Sprint(w.gateway, "/polls/", poll.Job.Id)), "hostile-poll")
	check(w.browser.open(t, phone, w.gateway), "hostile-polls")
}

func (w *world) failedPoll(t *testing.T) {
	poll := w.open(t, townMeeting(time.Hour))
	page := w.browser.open(t, desktop, fmt.Sprint(w.gateway, "/polls/", poll.Job.Id))
	page.await(".state", "Voting")
	voter := w.phone(t).booth(w.pass(poll, 1))
	voter.answer()
	voter.encrypt()
	must(t, organising.New(w.client).Cancel(t.Context(), w.Treasury, poll.Job.Id))
	voter.cast()
	voter.await("main[data-screen=failed]", "cancelled it")
	page.await(".notice", "This poll was cancelled")
	page.await(".card", "1,000 refunded to the organiser")
	page.inspect("failed-poll")
	w.phone(t).booth(w.pass(poll, 0)).await("main[data-screen=failed]", "cancelled it")
}
