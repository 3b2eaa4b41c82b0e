package browsertest

import (
	"fmt"
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

const unionsExport = "No de membre,Prénom,Nom,Courriel,Langue,Adresse postale\n" +
	"001,Marie,Roy,roy@example.org,FR,1 rue Haute\n002,Jean,Roy,roy@example.org,EN,1 rue Haute\n003,Marie,Roy,,FR,9 rue Basse\n004,Luc,Li,li@example.org,EN,5 quai\n005,Zoë,Lee,,EN,6 quai\n"

func (o *office) file(name string, content []byte) string {
	path := filepath.Join(o.t.TempDir(), name)
	must(o.t, os.WriteFile(path, content, 0o600))
	return path
}

func TestARealRollInTwoLanguagesWithProxies(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.visit("#/")
	o.click("#new-roll")
	o.await("h1", "Untitled roll")
	o.click("#more")
	o.fill("poll-title", "The union", "poll-committee", "3")
	o.click("#tab-import")
	o.upload("file", o.file("membres.csv", []byte(unionsExport)))
	o.await("#import", "choose a column under Member number")
	o.fill("column-member", "1", "column-language", "5", "column-postal-0", "6")
	o.await("#column-postal-1", "")
	o.click("#decide-header_chosen-true")
	o.await("#import", "Next: launch")
	o.inspectAtBothWidths("roll-import")
	o.launchAsItIs()
	roll := strings.Split(o.hash(), "/")[2]
	o.click("#wording", "#wording-fr")
	o.await("#fr-invitation-body", "Voici votre lien")
	o.inspectAtBothWidths("roll-wording")
	o.click("#close")

	o.click("#tab-voters", "#update-roll")
	o.upload("update-file", o.file("later.csv", []byte(strings.NewReplacer("\n00", "\n", "Zoë,Lee,,", "Zoë,Lee,zoe@example.org,", "5 quai", "7 quai").Replace(unionsExport)+"6,Marie,Roy,,FR,3 rue Neuve\n")))
	o.await("dialog", "Who gets a new link")
	o.inspectAtBothWidths("roll-update")
	o.click("#confirm")
	o.await("main", "005 · zoe@example.org")
	o.inspectAtBothWidths("roll-members")

	o.click("#tab-proxies")
	for _, giver := range []string{"3", "li@example.org", "5"} {
		o.click("#new-proxy")
		if giver == "3" {
			o.fill("proxy-ends", time.Now().Add(48*time.Hour).Format("2006-01-02T15:04"))
		}
		o.fill("proxy-giver", giver, "proxy-holder", "1")
		if giver == "3" {
			o.inspectAtBothWidths("proxy-give")
		}
		o.click("#give-proxy")
		o.await("#outcome", "The proxy is given")
	}
	o.await("main", "3 proxies are held")
	o.inspectAtBothWidths("proxies")
	o.click("#tab-invitations")
	links := o.savedLinks()
	if len(links) != 3 {
		t.Fatalf("givers have links: %v", links)
	}
	o.click("#tab-proxies", "#withdraw-4", "#confirm")
	o.await("main", "2 proxies are held")

	o.click("#tab-meeting", "#new-poll-on-roll", "#more")
	o.fill("poll-title", "The kitchen", "poll-min_ballots", "1", "q0-text", "What shall we serve?", "q0-options", "Soup\nSalad")
	o.upload("poll-logo", o.file("logo.png", plainPicture(t, 400, png.Encode)))
	o.await("#poll-logo-remove", "")
	o.click("#q0-more")
	o.upload("q0-option0-picture", o.file("soup.png", plainPicture(t, 90, png.Encode)))
	o.await("#q0-option0-picture-remove", "")
	o.click("#languages")
	o.fill("language-other", "FR")
	o.click("#add-language", "#translate-fr")
	o.fill("phrase-0", "La cuisine", "phrase-2", "Soupe", "phrase-3", "Salade")
	o.inspectAtBothWidths("translate")
	o.click("#translated")
	o.fill("q0-options", "Salad\nSoup", "earliest_close-choice", "0s") // the translations and the picture follow their options
	o.inspectAtBothWidths("write-languages")
	o.click("#tab-launch")
	o.await("main", "In fr, voters will see 1 text untranslated")
	o.launchAsItIs()

	holder := o.browser.incognito(t, "").open(t, phone, "about:blank")
	holder.prefer("fr")
	holder.do(chromedp.Navigate(links[0]))
	holder.await("h1", "La cuisine")
	holder.wantTexts(contestTitles, "Votre propre vote", "Procuration de Marie Roy (003)", "Procuration de Luc Li (004)")
	holder.wantTexts("#c1-q0 .option", "Salade", "Soupe")
	holder.wantPictures(4)
	holder.click(input("c0-q0", 1), "#c0-same", input("c2-q0", 0))
	holder.inspect("holder-questions")
	holder.encrypt()
	holder.wantTexts("dl.answers dd", "Soupe", "Soupe", "Salade")
	holder.inspect("holder-review")
	holder.cast()
	holder.awaitScreen("counted")
	holder.inspect("holder-counted")

	o.click("#tab-turnout")
	o.await("main", "3 of 6 voters")
	o.click("#close-early", "#confirm")
	holder.await("#c0-result", "Soupe")
	holder.inspect("holder-result")
	holder.do(chromedp.Navigate(o.gateway + "/results/2"))
	holder.await("h1", "La cuisine")
	holder.await("#answers", "Soupe")
	holder.wantTexts("#answers .facts div", "Salade1", "Soupe2")
	holder.click("#verify")
	holder.await("#verdict", "a réussi")
	holder.inspect("results-french")
	holder.speak("en")
	holder.await("#answers", "Soup: 2 votes")
	holder.inspect("results-english")

	o.visit("#/poll/" + roll + "/proxies")
	o.click("#end-proxies", "#confirm")
	o.await("main", "Nobody has given a proxy")
}

// officeWithGroups has made a standing roll.
func officeWithGroups(t *testing.T, members string) *office {
	if testing.Short() {
		t.Skip("the console is a process of its own, where the race detector does not look")
	}
	o := newSmallOffice(t, devnet.Config{})
	o.visit("#/")
	o.click("#new-roll")
	o.await("h1", "Untitled roll")
	o.click("#more")
	o.fill("poll-title", "The union", "poll-committee", "3")
	o.click("#tab-import")
	o.upload("file", o.file("members.csv", []byte("name,email,group\n"+members)))
	o.await("#import", "Next: launch")
	o.launchAsItIs()
	return o
}

func TestAHolderCastsAGiversOwnContestsInTheirLanguage(t *testing.T) {
	o := officeWithGroups(t, "Ann,ann@example.org,North\nBo,bo@example.org,South\nCy,cy@example.org,North\nDi,di@example.org,South\n")
	o.click("#tab-proxies", "#new-proxy")
	o.fill("proxy-ends", time.Now().Add(48*time.Hour).Format("2006-01-02T15:04"), "proxy-giver", "bo@example.org", "proxy-holder", "ann@example.org")
	o.click("#give-proxy")
	o.await("#outcome", "The proxy is given")
	o.click("#tab-invitations")
	links := o.savedLinks()

	o.click("#tab-meeting", "#new-election-on-roll", "#add-contest", "#more")
	o.fill("poll-title", "Elections", "poll-min_ballots", "1", "c0-title", "President", "c0-q0-options", "Ada\nBram")
	o.click("#add-each-0")
	o.fill("c1-q0-options", "Chen\nDara")
	o.click("#c2")
	o.fill("c2-q0-options", "Eve\nFinn")
	o.click("#languages")
	o.fill("language-other", "fr")
	o.click("#add-language", "#translate-fr")
	o.await("#phrase-1", "")
	for own, other := range map[string]string{"Elections": "Élections", "President": "Présidence", "Seat for South": "Siège du Sud"} {
		o.fill(evaluate[string](o.tab, fmt.Sprintf(`[...document.querySelectorAll("dialog input")].find((field) => field.labels[0].querySelector("bdi").textContent === %q).id`, own)), other)
	}
	o.click("#translated")
	o.launchAsItIs()

	holder := o.browser.incognito(t, "").open(t, phone, "about:blank")
	holder.prefer("fr")
	holder.do(chromedp.Navigate(links[0]))
	holder.await("h1", "Élections")
	holder.wantTexts("#c1-q0 .option", "Chen", "Dara")
	holder.wantTexts("#c3-q0 .option", "Eve", "Finn")
	wantAll(t, holder.text("main"), "Présidence", "Seat for North", "Siège du Sud", "Procuration de Bo")
	holder.click(input("c0-q0", 0), input("c1-q0", 1), input("c2-q0", 1), input("c3-q0", 0))
	holder.inspect("holder-election")
	holder.encrypt()
	holder.wantTexts("dl.answers dd", "Ada", "Dara", "Bram", "Eve")
	holder.cast()
	holder.awaitScreen("counted")
	o.click("#tab-turnout")
	o.await(".tiles", "2 of 4")
}

func TestAHolderIsShownEveryContestThatAwaitsAGiver(t *testing.T) {
	o := officeWithGroups(t, "Ann,ann@example.org,North\nBo,bo@example.org,South\nCy,cy@example.org,South\nDi,di@example.org,South\n")
	roll := "#/poll/" + strings.Split(o.hash(), "/")[2]
	// give returns the links of those who still have one.
	give := func(giver, holder string, isFirst bool) []string {
		o.visit(roll + "/proxies")
		o.click("#new-proxy", "#proxy-other_polls_too")
		if isFirst {
			o.fill("proxy-ends", time.Now().Add(48*time.Hour).Format("2006-01-02T15:04"))
		}
		o.fill("proxy-giver", giver+"@example.org", "proxy-holder", holder+"@example.org")
		o.click("#give-proxy")
		o.await("table", giver+"@example.org")
		o.click("#tab-invitations")
		defer os.Remove(filepath.Join(o.downloads, "poll-1-links.csv"))
		return o.savedLinks()
	}
	links := give("bo", "ann", true)

	o.click("#tab-meeting", "#new-election-on-roll", "#more")
	o.fill("poll-title", "Elections", "poll-min_ballots", "1")
	o.click("#add-each-0", "#c0-remove", "#confirm")
	o.await("#c0", "Seat for South")
	o.await("body:not(:has(dialog[open]))", "")
	o.click("#c0")
	o.fill("c0-q0-options", "Eve\nFinn")
	o.launchAsItIs()

	holder := o.browser.incognito(t, "").open(t, phone, links[0])
	holder.await("h1", "Elections")
	holder.wantTexts(contestTitles, "Proxy for Bo · Seat for South")
	holder.click(input("c0-q0", 0))
	holder.encrypt()
	holder.cast()
	holder.awaitScreen("counted")

	// One who has voted is then given a proxy.
	voter := o.browser.incognito(t, "").open(t, phone, links[1])
	voter.click(input("c0-q0", 1))
	voter.encrypt()
	voter.cast()
	voter.awaitScreen("counted")
	later := give("di", "cy", false)[1]
	voter.do(chromedp.Navigate("about:blank"), chromedp.Navigate(later))
	voter.wantTexts(contestTitles, "Proxy for Di · Seat for South")
	voter.click(input("c1-q0", 1))
	voter.encrypt()
	voter.cast()
	voter.awaitScreen("counted")
}

func TestAHolderIsToldThatAProxyHasEnded(t *testing.T) {
	o := officeWithGroups(t, "Ann,ann@example.org,North\nBo,bo@example.org,North\nCy,cy@example.org,South\nDi,di@example.org,South\n")
	roll := "#/poll/" + strings.Split(o.hash(), "/")[2]
	o.click("#tab-proxies", "#new-proxy")
	o.fill("proxy-ends", time.Now().Add(48*time.Hour).Format("2006-01-02T15:04"), "proxy-giver", "bo@example.org", "proxy-holder", "ann@example.org")
	o.click("#give-proxy")
	o.await("#outcome", "The proxy is given")
	o.click("#proxy-rules")
	o.fill("proxy-ends", time.Now().Add(24*time.Hour).Format("2006-01-02T15:04"))
	o.click("#save-proxy-rules")
	o.await("body:not(:has(dialog[open]))", "")
	o.click("#tab-invitations")
	links := o.savedLinks()
	o.click("#tab-meeting", "#new-poll-on-roll", "#more")
	o.fill("poll-title", "The kitchen", "poll-min_ballots", "1", "q0-text", "What shall we serve?", "q0-options", "Soup\nSalad")
	o.launchAsItIs()

	holder := o.browser.incognito(t, "").open(t, phone, links[0])
	holder.wantTexts(contestTitles, "Your own vote", "Proxy for Bo")
	holder.click(input("c0-q0", 0), input("c1-q0", 1))
	holder.encrypt()
	o.visit(roll + "/proxies")
	o.click("#end-proxies", "#confirm")
	o.await("main", "Nobody has given a proxy")
	holder.cast()
	holder.await("#c1-fate", "This proxy has ended")
	holder.do(chromedp.Navigate("about:blank"), chromedp.Navigate(links[0]))
	holder.await("#former-proxies", "Bo")
}
