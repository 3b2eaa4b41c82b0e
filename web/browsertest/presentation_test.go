package browsertest

import (
	"bytes"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"image/png"
	"io"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func plainPicture(t testing.TB, width int, encode func(io.Writer, image.Image) error) []byte {
	picture, file := image.NewRGBA(image.Rect(0, 0, width, 96)), new(bytes.Buffer)
	draw.Draw(picture, picture.Rect, image.NewUniform(color.RGBA{200, 90, 60, 255}), image.Point{}, draw.Src)
	must(t, encode(file, picture))
	return file.Bytes()
}

// wantPictures waits until so many have been decoded.
func (page *tab) wantPictures(count int) {
	page.t.Helper()
	if !eventually(func() bool {
		return evaluate[int](page, "[...document.images].filter(i => i.naturalWidth > 0).length") == count
	}) {
		page.t.Fatalf("the page does not show %d pictures", count)
	}
}

func TestWhatDetailsAddToABallot(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 3, 1)
	logo := plainPicture(t, 400, png.Encode)
	portrait := plainPicture(t, 80, func(w io.Writer, picture image.Image) error { return jpeg.Encode(w, picture, nil) })

	t.Run("an election in the voter's language, with pictures", func(t *testing.T) {
		u := n.unite(t, 2, 0)
		u.specs[board].Questions = []*api.Question{{Kind: api.Question_KIND_MOTION, Options: []string{"For", "Against", "Abstain"}, Min: 1, Max: 1}}
		for _, details := range u.details {
			details.Language, details.Logo = "en", logo
			details.Translations = []*api.Translation{{Language: "cy", ElectionTitle: "Etholiadau 2027"}, {Language: "fr-CA", ElectionTitle: "Élections de 2027"}}
		}
		u.details[president].Options = []*api.Details_Option{{Description: "An engineer", Picture: portrait}, {Option: 1, Picture: portrait}}
		french := u.details[president].Translations[1]
		french.Title, french.Questions = "La présidence", []*api.Translation_Texts{{Options: []string{"Mme Ada", ""}}}
		french.Options = []*api.Details_Option{{Description: "Une ingénieure"}}
		u.details[board].Translations[1].Questions = []*api.Translation_Texts{{Options: []string{"Pour", "Contre", "Abstention"}}}
		u.launch()

		page := b.incognito(t, "").open(t, phone, "about:blank")
		page.prefer("cy")
		page.do(chromedp.Navigate(n.gateway + u.pathOf(0, 0)))
		page.await("h1", "Etholiadau 2027")
		page.await("#language [value=cy]:checked", "")
		page.wantPictures(3)
		page.wantTexts("form button[id$=describe]", "Show descriptions")
		page.click(input("c0-q0", 0), input("c1-q0", 0), input("c2-q0", 1))
		page.speak("fr")
		page.await("h1", "Élections de 2027")
		page.wantTexts(contestTitles, "La présidence", "The board", "Seat for Region 0")
		page.wantTexts("#c1-q0 .option", "Pour", "Contre", "Abstention")
		page.click("#c0-q0-describe")
		page.await(".about", "Une ingénieure")
		page.inspect("details-french")
		page.encrypt()
		page.wantTexts(".answers dd", "Mme Ada", "Pour", "Dara")
		page.cast()
		page.await("#c0-fate.good", "La présidence")
		u.closeNow(t, u.polls[president])
		page.await("#c0-result p", "Mme Ada")
		wantAll(t, page.text("#c0-result"), "La présidence", "Mme Ada1Bram0")
		page.click("#to-agenda")
		page.wantTexts(".agenda strong", "Élections de 2027")
		page.speak("de")
		page.wantTexts(".agenda strong", "Etholiadau 2027") // the browser's own comes next
	})

	t.Run("a question that is skipped loses its answer, even if the details come late", func(t *testing.T) {
		spec := chaired()
		spec.Committee, spec.Threshold, spec.MinBallots, spec.Unweighted, spec.MaxWeight, spec.Registrar = 3, 2, 1, true, 0, keyfile.Public(n.Treasury)
		spec.Questions = []*api.Question{
			{Text: "Do you cycle?", Options: []string{"Yes", "No"}, Min: 1, Max: 1},
			{Text: "Where to?", Options: []string{"Work", "The shops"}, Min: 1, Max: 1, Optional: true},
			{Text: "How safe is the way to work?", Kind: api.Question_KIND_SCALE, Max: 4, Optional: true},
		}
		details := &api.Details{Logo: logo, Conditions: []*api.Condition{{Question: 1, Options: []uint32{0}}, {Question: 2, Earlier: 1, Options: []uint32{0}}}}
		encoded, err := organising.Describe(spec, details)
		must(t, err)
		id, err := organising.New(n.client).RequestWithDetails(t.Context(), n.Treasury, spec, encoded)
		must(t, err)
		poll, err := voting.New(n.client).Open(t.Context(), id)
		must(t, err)

		line := b.newDevice(t, n.gateway)
		release := line.withhold(t, "GetBlobs")
		page := line.open(phone, "/vote#"+n.pass(poll, 0).Text())
		const asked = "fieldset.card:not([hidden]) > legend bdi"
		page.click(input("q1", 1), input("q0", 1))
		release()
		page.wantTexts(asked, "Do you cycle?")
		page.wantPictures(1)
		page.await(input("q0", 1)+":focus:checked", "")
		page.click(input("q0", 0))
		page.wantTexts("#q1:not([hidden]):not(:has(:checked)) > legend bdi", "Where to?")
		page.click(input("q1", 0), input("q2-0", 4))
		page.inspect("details-conditions")
		page.click(input("q0", 1))
		page.wantTexts(asked, "Do you cycle?")
		page.encrypt()
		page.wantTexts(".answers > *", "Do you cycle?", "No")
		page.click("summary")
		page.click("#challenge")
		page.awaitScreen("challenged")
		file := page.download("#save", strings.TrimPrefix(page.text(".command"), "quorumglass ballot check "))
		if held := n.cli(t, "ballot", "check", file); !strings.Contains(held, "No") || strings.Contains(held, "Work") || strings.Contains(held, "shops") {
			t.Errorf("the ballot holds: %s", held)
		}
	})
}
