package browsertest

import (
	"testing"
	"time"
)

// offerProxy fills in the dialog, with the meeting's end if that is asked for.
func (o *office) offerProxy(giver, holder string) {
	o.click("#new-proxy")
	o.fill("proxy-giver", giver, "proxy-holder", holder)
	if len(o.texts("#proxy-ends")) > 0 {
		o.fill("proxy-ends", time.Now().Add(48*time.Hour).Format("2006-01-02T15:04"))
	}
}

func TestAProxyIsTakenOnlyFromTheMemberWhoWasMeant(t *testing.T) {
	o := officeWithGroups(t, "John Smith,john@example.org,North\nJohn Smith,,South\nAnn Berg,ann@example.org,North\nBo,bo@example.org,South\n")
	o.click("#tab-proxies")
	o.offerProxy("John Smith", "Ann Berg")
	o.click("#give-proxy")
	o.await("dialog", "Several members have “John Smith”")
	const offer = "John Smith (no address)"
	o.await(`#proxy-giver-offers option[value="`+offer+`"]`, "")
	o.fill("proxy-giver", offer)
	o.click("#give-proxy")
	o.await("#outcome", "Ann Berg (ann@example.org) votes for John Smith (no address)")
	o.await("#withdraw-1", "")

	o.offerProxy("Smith", "Bo")
	o.click("#give-proxy")
	o.await("dialog", "No member has the name, address or number “Smith”")
	o.fill("proxy-giver", "john@example.org")
	o.click("#give-proxy")
	o.await("#outcome", "Bo (bo@example.org) votes for John Smith (john@example.org)")
	o.click("#withdraw-1", "#confirm")
	o.await("main:not(:has(#withdraw-1)) #withdraw-0", "")
}
