package bfv

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// A rule may take megabytes, and a node may know thousands of polls. So rules belong to no poll:
// the process keeps ruleBytes of them, and writes any other again, in some milliseconds.
const ruleBytes = 64 << 20

type ruleName = [sha256.Size]byte

var rules = struct {
	sync.Mutex
	kept  map[ruleName]*question.Rule
	bytes int
}{kept: map[ruleName]*question.Rule{}}

// ruleOf returns what gives the rule of some questions.
func ruleOf(questions []question.Question) func() *question.Rule {
	name := sync.OnceValue(func() ruleName { return sha256.Sum256(fmt.Appendf(nil, "%#v", questions)) })
	return func() *question.Rule {
		rules.Lock()
		rule := rules.kept[name()]
		rules.Unlock()
		if rule == nil {
			rule = question.RuleOf(questions)
			keepRule(name(), rule)
		}
		return rule
	}
}

// keepRule makes room by dropping others at random.
func keepRule(name ruleName, rule *question.Rule) {
	rules.Lock()
	defer rules.Unlock()
	if rules.kept[name] != nil {
		return
	}
	rules.bytes += rule.Memory()
	for other, dropped := range rules.kept {
		if rules.bytes <= ruleBytes {
			break
		}
		rules.bytes -= dropped.Memory()
		delete(rules.kept, other)
	}
	rules.kept[name] = rule
}
