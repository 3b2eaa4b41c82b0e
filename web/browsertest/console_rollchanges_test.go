package browsertest

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

func TestARollChangesOnlyAsTheOrganiserWasShown(t *testing.T) {
	const owners = "email,share,block\nann@example.org,1.123456789,East\nbo@example.org,2,East\ncy@example.org,3,West\n"
	o := newSmallOffice(t, devnet.Config{})
	o.visit("#/")
	o.click("#new-roll")
	o.await("h1", "Untitled roll")
	o.click("#more")
	o.fill("poll-title", "The owners", "poll-committee", "3")
	o.click("#tab-import")
	o.upload("file", o.file("owners.csv", []byte(owners)))
	o.fill("column-weight", "2")
	o.click("#import input[id$=votes_may_show]")
	o.fill("column-group", "3")
	o.await("#import", "West")
	o.launchAsItIs()

	o.click("#tab-voters", "#update-roll")
	o.upload("update-file", o.file("later.csv", []byte(owners+"di@example.org,4.987654321,West\n")))
	o.await("dialog", "The weights have up to 9 decimals, and are rounded")
	o.click("#confirm")
	o.await("main", "di@example.org")

	o.click("#voter-1", "#terms")
	if !evaluate[bool](o.tab, `fetch("/api/polls/" + location.hash.split("/")[2] + "/member", {
		method: "PUT", headers: {Authorization: "Bearer " + localStorage.token}, body: JSON.stringify({voter: 1, group: "West"})}).then(({ok}) => ok)`) {
		t.Fatal("a colleague could not move the member")
	}
	o.fill("terms-weight", "5")
	o.click("#change-terms")
	o.await("#outcome", "That is changed")
	o.click("#voter-1", "#terms")
	o.holds("terms-group-0", "West")
}
