package console

import "testing"

func TestThePageGetsNoTotalThatItWouldRound(t *testing.T) {
	const saved = `[{"total":287104476244868865},{"total":-9007199254740993},{"total":9007199254740991,"option":"\"total\":287104476244868865"}]`
	const want = `[{"total":"287104476244868865"},{"total":"-9007199254740993"},{"total":9007199254740991,"option":"\"total\":287104476244868865"}]`
	if got := string(withExactTotals([]byte(saved))); got != want {
		t.Errorf("got %s", got)
	}
}
