package casting_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

func TestAnUploadThatIsHeldUpKeepsItsVoterAwaited(t *testing.T) {
	const heldUp = 3 * intake.W
	for name, c := range map[string]struct {
		showsTicket, breaksOff bool
		seal                   time.Duration
		counted                uint32
	}{
		"with its ticket":      {true, false, heldUp, 1},
		"sent beside its stub": {false, false, heldUp, 1},
		"until it breaks off":  {true, true, heldUp + intake.W, 0},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, bubble.Config{}, func(r *rig) {
				p := r.poll(open, func(s *api.JobSpec) { s.DecryptWindowMs *= 3 })
				r.cast(0, p.ballot(0)).receipt()
				data, url := p.ballot(1), r.Genesis.Gateways[0].URL+rpc.CastPath
				p.at(-prompt)
				if ticket := r.stub(0, data).room(); c.showsTicket {
					url += "?ticket=" + ticket
				}
				body, pipe := io.Pipe()
				go func() {
					defer pipe.Close()
					pipe.Write(data[:len(data)/2])
					if time.Sleep(heldUp); c.breaksOff {
						pipe.CloseWithError(errors.New("the page was closed"))
					}
					pipe.Write(data[len(data)/2:])
				}()
				if response, err := r.http.Post(url, "", body); err == nil {
					response.Body.Close()
				}
				if troubles := p.sealed(1+c.counted, c.seal-3*prompt, c.seal+3*prompt); len(troubles) != int(1-c.counted) {
					r.t.Errorf("the seal warns of %v", troubles)
				}
			})
		})
	}
}

func TestASlowVoterWhoIsCountedElsewhereLeavesNoWarning(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open, withAnHourToDecrypt)
		data := p.ballot(0)
		p.at(-prompt)
		r.stub(1, data).room()
		r.stub(0, data).room()
		p.at(2 * time.Second)
		r.stub(0, data).room()
		r.Gateways[1].Host.SetLag(2 * roundTrip)
		p.at(intake.W + time.Second)
		r.cast(0, data).receipt()
		p.sealedCleanly(1, intake.W, 2*intake.W)
	})
}

func TestAChangesUploadKeepsItsNoticeAwaited(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p, notice, data := r.noticeAndChange()
		p.at(-time.Second)
		url := r.Genesis.Gateways[0].URL
		ticket := r.post(url, rpc.StubPath, notice.Bytes()).room()
		body, pipe := io.Pipe()
		go func() {
			defer pipe.Close()
			pipe.Write(data[:len(data)/2])
			time.Sleep(2 * intake.W)
			pipe.Write(data[len(data)/2:])
		}()
		must(r.http.Post(url+rpc.CastPath+"?ticket="+ticket, "", body)).Body.Close()
		p.sealedCleanly(1, intake.W, 2*intake.W)
	})
}

func (r *rig) noticeAndChange() (*poll, ballot.Stub, []byte) {
	p := r.poll(open, withAnHourToDecrypt, func(spec *api.JobSpec) { spec.Changes = 1 })
	pass, code, answers := p.pass(0), ballot.NewChangeCode(), []voting.Answer{{1}}
	first := must(p.MakeChangeable(pass, code, answers)).Data
	r.cast(0, first).receipt()
	notice, finish, err := p.Crypto().MakeNotice(pass, code, answers, "salt")
	must(0, err)
	data, _, err := finish(must(ballot.StubOf(first)))
	must(0, err)
	return p, notice, data
}

func TestAChangeIsDatedByItsNoticeThoughTheTicketNeverCame(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p, notice, data := r.noticeAndChange()
		p.at(-prompt)
		r.post(r.Genesis.Gateways[0].URL, rpc.StubPath, notice.Bytes()).room()
		p.at(prompt)
		r.cast(0, data).receipt()
		p.sealedCleanly(1, prompt, intake.W)
	})
}

func TestALateNoticeDoesNotKeepACountedOneAwaited(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open, withAnHourToDecrypt, func(spec *api.JobSpec) { spec.Changes = 2 })
		pass, code, answers := p.pass(0), ballot.NewChangeCode(), []voting.Answer{{1}}
		first := must(p.MakeChangeable(pass, code, answers)).Data
		r.cast(0, first).receipt()
		timely, finish, err := p.Crypto().MakeNotice(pass, code, answers, "timely")
		must(0, err)
		change, _, err := finish(must(ballot.StubOf(first)))
		must(0, err)
		late, _, err := p.Crypto().MakeNotice(pass, code, answers, "late")
		must(0, err)

		url := r.Genesis.Gateways[0].URL
		p.at(-prompt)
		ticket := r.post(url, rpc.StubPath, timely.Bytes()).room()
		p.at(prompt)
		r.cast(1, change, ticket).receipt()
		p.at(time.Second)
		held := r.post(url, rpc.StubPath, late.Bytes())
		p.sealedCleanly(1, prompt, 2*intake.W)
		held.refused(api.Reason_REASON_TOO_LATE)
	})
}

func TestBugAStrangerAtAVanishedVotersAddressHoldsTheSeal(t *testing.T) {
	if bugtest.Open(t, `the seal came after \d\d\S* with 1 voters`) {
		return
	}
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open, withAnHourToDecrypt)
		r.cast(0, p.ballot(0)).receipt()
		data := p.ballot(1)
		p.at(-prompt)
		r.stub(0, data).room()
		r.trickle(data, "", 40*time.Second)
		p.sealed(1, intake.W-2*prompt, intake.W+3*prompt)
	})
}

func TestBugAnUploadAheadOfItsStubKeepsNoVoterAwaited(t *testing.T) {
	if bugtest.Open(t, `NotCounted: the ballot came in time.*want a receipt`) {
		return
	}
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open, withAnHourToDecrypt)
		r.cast(0, p.ballot(0)).receipt()
		data := p.ballot(1)
		p.at(-prompt)
		ticket := r.stub(1, data).room()
		r.trickle(data, "", 3*intake.W) // to gateway 0, on a link that lets nothing else through meanwhile
		r.cast(1, data, ticket).receipt()
	})
}
