package moduletest

import "testing"

func TestPapersAreJudgedAsInGo(t *testing.T) { runTests(t, "senders.test.js") }
