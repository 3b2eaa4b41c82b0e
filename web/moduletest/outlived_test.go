package moduletest

import "testing"

func TestOutlivedPollsArePlacedAsInGo(t *testing.T) { runTests(t, "outlived.test.js") }
