package rules_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func (c *commands) reportLoss(signer []byte, id uint64) *rulespb.Command {
	return c.write(signer, &api.Write{Action: &api.Write_ReportLoss{ReportLoss: &api.ReportLoss{Job: id}}})
}

// anchorOrLoss sometimes ends the member's epoch first, as an anchor far from the close would.
func (p *player) anchorOrLoss(member []byte, id uint64) *rulespb.Command {
	switch op := p.state.Operator(member); p.below(4) {
	case 0:
		return p.reportLoss(member, id)
	case 1, 2:
		if op != nil {
			p.send(p.rotate(nameOf(member), op.Key.Epoch+1))
		}
	}
	return p.anchor(member, id, int(p.below(2)))
}

func describeFreed(freed *api.Freed) string {
	text := fmt.Sprintf("%s: epoch %d is free", nameOf(freed.Operator), freed.Epoch)
	for _, anchor := range freed.Anchors {
		text += fmt.Sprint(", anchored in job ", anchor.Job)
	}
	return text
}

// checkEpochs holds the log to freeing each epoch once, as soon as nothing needs
// its key and no sooner, and to naming every anchor that must then stand in for it.
func (w *world) checkEpochs(saved rules.Saved) {
	type name struct {
		operator string
		epoch    uint64
	}
	needed, freed := make(map[name]bool), make(map[name]*api.Freed)
	for _, event := range w.log {
		if op := event.GetOperator(); op != nil {
			needed[name{string(op.Identity), op.Key.Epoch}] = false
		}
		if leaf := event.GetFreed(); leaf != nil {
			key := name{string(leaf.Operator), leaf.Epoch}
			w.require(freed[key] == nil && len(leaf.Anchors) == int(leaf.AnchorsInAll), "%s, twice or in part", describeFreed(leaf))
			freed[key] = leaf
		}
	}
	for _, op := range saved.Operators {
		needed[name{string(op.Identity), op.Key.Epoch}] = !op.Left
	}
	for _, record := range saved.Jobs {
		j := record.Job
		for i, member := range j.GetDrawn().GetCommittee() {
			key, anchor := name{string(member.Operator), member.Key.Epoch}, j.AnchorOf(i+1)
			if j.HasLost(i + 1) {
				continue
			}
			needed[key] = needed[key] || (anchor == nil && !slices.Contains(j.Stored, uint32(i+1)))
			named := slices.ContainsFunc(freed[key].GetAnchors(), func(a *api.Freed_Anchored) bool {
				return a.Job == j.Id && bytes.Equal(a.Hash, anchor)
			})
			w.require(freed[key] == nil || named, "%s may erase the key of job %d", nameOf(member.Operator), j.Id)
		}
	}
	for key, isNeeded := range needed {
		w.require(isNeeded == (freed[key] == nil), "epoch %d of %s: needed is %v, and so is freed", key.epoch, nameOf([]byte(key.operator)), isNeeded)
	}
}

func TestALongListOfAnchorsTakesSeveralLeaves(t *testing.T) {
	anchors := make([]*api.Freed_Anchored, 2500)
	for i := range anchors {
		anchors[i] = &api.Freed_Anchored{Job: 1<<60 + uint64(i), Hash: hashOf(i)}
	}
	var joined []*api.Freed_Anchored
	for _, leaf := range rules.FreedLeaves(keyOf("op1"), 1, anchors, 0) {
		if proto.Size(leaf) > 60<<10 || int(leaf.AnchorsInAll) != len(anchors) {
			t.Errorf("a leaf has %d bytes, and says that there are %d anchors", proto.Size(leaf), leaf.AnchorsInAll)
		}
		joined = append(joined, leaf.Anchors...)
	}
	if !slices.Equal(joined, anchors) {
		t.Error("the leaves do not add up to the list")
	}
}
