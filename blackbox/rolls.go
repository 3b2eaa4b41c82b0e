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
	roll := w.makeRoll(w.registrar, long[0].voters+3, &w.Roll)
	for i, p := range long {
		p.roll, p.half, p.registrar = roll, i, w.registrar
	}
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

// move asks, at about a poll's first close, for the later one. Its voters come for that, whatever the answer.
func (w *world) move(p *plan, at int64) (isMoved bool) {
	sleepUntil(at)
	write := &api.Write{Action: &api.Write_Move{Move: &api.Move{Job: uint64(p.ID), Number: 1, ClosesMs: p.Close}}}
	return w.submit(w.sign(p.key, p.expiry(), write), &p.Move).Says == "ok"
}

// revoke withdraws a voter's first pass. But for a carried poll's, revocations race for a revision of the roll, and the loser tries the next.
func (b *booth) revoke(p *plan, serial int64) {
	for range 100 {
		r := &Revoke{Job: p.ID, Serial: serial, Follows: b.revision.Load()}
		write := &api.Write{Action: &api.Write_Revoke{Revoke: &api.Revoke{Job: uint64(p.ID), Serials: []uint32{uint32(serial)}}}}
		if !p.Old {
			raised := []*api.Generation{{Serial: uint32(serial), Generation: 1}}
			write.Action = &api.Write_ChangeRoll{ChangeRoll: &api.ChangeRoll{Roll: uint64(cmp.Or(p.roll, p.ID)), Registrar: p.registrar[32:], Follows: uint64(r.Follows), Generations: raised}}
		}
		if p.roll != 0 {
			write.GetChangeRoll().UnlessVotedIn = []uint64{uint64(p.ID)}
		}
		b.record(func() { b.Revokes = append(b.Revokes, r) })
		says := b.submit(b.sign(p.registrar, p.expiry(), write), &r.Answers).Says
		if says == "ok" || says == "Stale" {
			b.revision.CompareAndSwap(r.Follows, r.Follows+1)
		}
		if says != "Stale" {
			return
		}
	}
}
