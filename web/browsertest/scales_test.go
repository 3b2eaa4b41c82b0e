package browsertest

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

func TestAScaleFromZeroCountsFromZero(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.fill("poll-min_ballots", "1", "earliest_close-choice", "0s", "q0-options", "", "q0-kind", "scale")
	o.fill("q0-labels", strings.Join(strings.Fields("0 1 2 3 4 5 6 7 8 9 10"), "\n"))
	o.launchAsItIs()
	for i, link := range o.savedLinks()[:2] {
		page := o.browser.incognito(t, "").open(t, phone, link)
		page.await("#q0-hint", "Rate from 0 to 10")
		page.click(input("q0-0", 10*i))
		page.encrypt()
		page.wantTexts(".answers dd", []string{"0", "10"}[i])
		page.cast()
		page.awaitScreen("counted")
	}
	o.click("#tab-turnout", "#close-early", "#confirm")
	o.click("#tab-result")
	o.wantTexts("#answers dd", "5 on average", "On a scale from 0 to 10")
}
