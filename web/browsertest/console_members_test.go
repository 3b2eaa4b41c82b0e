package browsertest

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
)

func TestTheConsoleAsksAboutANamesake(t *testing.T) {
	o := newSmallOffice(t, devnet.Config{})
	o.makeRoll(10)
	add := func(email string) {
		o.click("#add-voter")
		o.fill("new-name", "Ann Berg", "new-email", email)
		o.click("#add")
	}
	o.click("#tab-voters")
	add("ann@example.org")
	o.await("#outcome", "is added")
	add("berg@example.org")
	o.await("dialog", "If it is the same person")
	o.click("#new-different_people", "#add")
	o.await("table", "berg@example.org")
}
