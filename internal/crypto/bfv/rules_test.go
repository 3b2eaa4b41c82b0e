package bfv

import (
	"reflect"
	"runtime"
	"testing"
	"weak"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

func TestThePollsThatANodeKeepsDoNotKeepTheirRules(t *testing.T) {
	var polls []*Params
	var written []weak.Pointer[question.Rule]
	for options := 2; options < 32; options++ {
		spec := panelSpec(Standard, 3, 2, options, 0)
		spec.Questions = append(spec.Questions, question.Question{Kind: question.Borda, Options: 36, Ties: true})
		p, err := NewParams(spec)
		if err != nil {
			t.Fatal(err)
		}
		if rule := p.rule(); rule.Bits != p.size.Bits || !reflect.DeepEqual(rule.Counters, question.RuleOf(spec.Questions).Counters) {
			t.Fatalf("the poll of %d options has another's rule", options)
		}
		polls, written = append(polls, p), append(written, weak.Make(p.rule()))
	}
	runtime.GC()
	kept := 0
	for _, pointer := range written {
		if rule := pointer.Value(); rule != nil {
			kept += rule.Memory()
		}
	}
	if kept > 64<<20 {
		t.Errorf("the rules of %d polls take %d MiB", len(polls), kept>>20)
	}
	runtime.KeepAlive(polls)
}
