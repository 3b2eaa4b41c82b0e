//go:build linux

package main

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

var breakdowns = []*api.Breakdown{{Name: "region", Groups: groups}}

// shareRoll makes a standing roll for the two long polls. Each of them replaces passes in its own half of it.
func (w *world) shareRoll(script []*plan) {
	long := script[len(script)-2:]
	roll := w.makeRoll(w.registrar, long[0].voters+3, &w.Rolls[0])
	for i, p := range long {
		p.roll, p.half, p.registrar = roll, i, w.registrar
	}
	w.callMeeting(script)
}

func (w *world) makeRoll(registrar ed25519.PrivateKey, size int64, answers *[]Answer) (number int64) {
	write := &api.Write{Action: &api.Write_MakeRoll{MakeRoll: &api.MakeRoll{Registrar: registrar[32:], Size: uint32(size), Breakdowns: breakdowns}}}
	return w.submit(w.sign(registrar, now()+longLife, write), answers).Number
}

// signRequest adds the registrar's word, if the poll is on a standing roll: docs/formats-3.md.
func (w *world) signRequest(p *plan, spec *api.JobSpec) *api.SubmitRequest {
	write := &api.Write{Action: &api.Write_Request{Request: spec}}
	signed := w.sign(p.key, p.expiry(), write)
	if p.roll == 0 {
		return signed
	}
	write.Countersignature = ed25519.Sign(p.registrar, slices.Concat([]byte("quorumglass/v3/countersignature\n"), p.key[32:], signed.Write.Write))
	return signBytes(p.key, must(proto.Marshal(write)))
}

// requestOnRoll names the roll's present revision, and tries again if a change overtakes it.
func (w *world) requestOnRoll(p *plan, spec *api.JobSpec) Answer {
	for {
		var r api.GetRollResponse
		w.persist("GetRoll", 300, &api.GetRollRequest{Id: spec.Roll}, &r)
		spec.RollRevision = r.Roll.GetRevision()
		try := &Revoke{Follows: int64(spec.RollRevision)}
		a := w.submit(w.signRequest(p, spec), &try.Answers)
		w.record(func() { p.Requests = append(p.Requests, try) })
		if a.Says != "Stale" || now() > p.Close {
			return a
		}
	}
}

// revoke withdraws a voter's first pass.
func (b *booth) revoke(p *plan, serial int64) {
	b.changeRoll(p, serial, &b.Revokes, func(change *api.ChangeRoll) {
		change.Generations = []*api.Generation{{Serial: uint32(serial), Generation: 1}}
		if p.roll != 0 {
			change.UnlessVotedIn = []uint64{uint64(p.ID)}
		}
	})
}

// changeRoll races others for a revision of the roll, and tries the next if it loses. A carried poll has no roll, and can only revoke.
func (b *booth) changeRoll(p *plan, serial int64, tries *[]*Revoke, fill func(*api.ChangeRoll)) (isMade bool) {
	for range 100 {
		r := &Revoke{Job: p.ID, Serial: serial, Follows: b.revision.Load()}
		write := &api.Write{Action: &api.Write_Revoke{Revoke: &api.Revoke{Job: uint64(p.ID), Serials: []uint32{uint32(serial)}}}}
		if !p.Old {
			change := &api.ChangeRoll{Roll: uint64(cmp.Or(p.roll, p.ID)), Registrar: p.registrar[32:], Follows: uint64(r.Follows)}
			fill(change)
			write.Action = &api.Write_ChangeRoll{ChangeRoll: change}
		}
		b.record(func() { *tries = append(*tries, r) })
		says := b.submit(b.sign(p.registrar, p.expiry(), write), &r.Answers).Says
		if says == "ok" || says == "Stale" {
			b.revision.CompareAndSwap(r.Follows, r.Follows+1)
		}
		if says != "Stale" {
			return says == "ok"
		}
	}
	return false
}
