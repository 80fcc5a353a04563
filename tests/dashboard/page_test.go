//go:build browser

package dashboard_test

import (
	"errors"
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"

	"puddlewick.example/puddlewick/tests/shell"
)

// pageTest is a browser on the dashboard of a mock network.
type pageTest struct {
	browser
	network *mockNetwork
}

func TestPageWith600MockNodes(t *testing.T) {
	s := shell.New(t)
	network := newMockNetwork(t)
	for range 70 { // The timeline is full, so each block shifts it.
		network.finalizeNextBlock()
	}
	server := httptest.NewServer(network.board)
	t.Cleanup(server.Close)
	p := pageTest{openBrowser(s, server.URL), network}
	// On a small machine the first polls spend their timeout on TLS handshakes.
	p.pollUntilText("#ready", "600 of 600")
	p.pollUntilText("#verdict.good", "^Finalizing.*protocol version 2")
	p.checkAbsentMembers()
	p.checkUpgrade()
	p.checkFailedPolls()
	p.checkRefreshKeepsInteraction()
	p.checkSearch()
	p.checkUnreachableNodes()
}

func (p pageTest) pollUntilText(selector, pattern string) {
	p.Helper()
	p.WaitUntil(selector+" matches "+pattern, func() bool {
		p.network.runPoll()
		return p.hasText(selector, pattern)
	})
}

func (p pageTest) checkAbsentMembers() {
	for _, step := range []struct {
		absentMemberCount uint64
		selector, pattern string
	}{
		{1, "#verdict.warning", `^Groups are not voting97.5%.*"Bank 0"\.`},
		{13, "#verdict.warning", `^Finality is at risk67.5%.*"Bank 12"\.`},
		{20, "#verdict.bad", `^Finality has stalled50.0%.*"Bank 0".*"Bank 19"\.`},
		{0, "#verdict.good", "^Finalizing"},
	} {
		p.network.absentMemberCount.Store(step.absentMemberCount)
		p.pollUntilText(step.selector, step.pattern)
		p.expectValue(`document.querySelectorAll("#members .bad").length`, fmt.Sprint(step.absentMemberCount))
		p.saveScreenshot(fmt.Sprint("absent-", step.absentMemberCount))
	}
}

func (p pageTest) checkUpgrade() {
	p.network.isUpgradeScheduled.Store(true)
	p.pollUntilText("#upgrade", `(?s)version 3 is scheduled for epoch 1000.*1 of 600 nodes lack it.*Bank 7 \(7\)coot/1 at n7.example:9000`)
	p.waitForText("#verdict.warning", "^Nodes need an upgrade")
	p.saveScreenshot("upgrade")
	p.network.isUpgradeScheduled.Store(false)
}

func (p pageTest) checkFailedPolls() {
	p.network.inventoryErr = errors.New("the manifest is unreadable")
	p.pollUntilText(".stale #stale", "out of date.*the manifest is unreadable")
	p.expectValue(`document.querySelector("#stale").checkVisibility()`, "true")
	p.network.inventoryErr = nil
	p.pollUntilText("body:not(.stale) #verdict", "^Finalizing")
	p.expectValue(`document.querySelector("#stale").checkVisibility()`, "false")
}

// showNextBlock returns once the page has refreshed.
func (p pageTest) showNextBlock() {
	p.network.finalizeNextBlock()
	p.pollUntilText("#verdict .clock", fmt.Sprintf("slot %d ", p.network.getHeadSlot()))
}

func (p pageTest) findTimelineLink(slot int) *rod.Element {
	return p.page.MustElement(fmt.Sprintf(`#timeline a[id="block-%.12s"]`, p.network.GetFinalizedChain()[slot].Block.Root().String()))
}

func (p pageTest) checkRefreshKeepsInteraction() {
	p.page.MustSetViewport(390, 800, 1, false)
	p.expectValue(`[...document.querySelectorAll("section")].filter(section => section.scrollWidth > section.clientWidth).map(section => section.id)`, "")
	// No section scrolls on a phone, so the test widens one.
	p.page.MustEval(`() => {
		const sheet = new CSSStyleSheet()
		sheet.insertRule("#members .stake { min-width: 600px }")
		document.adoptedStyleSheets = [sheet]
	}`)
	p.page.MustEval(`() => { getSelection().selectAllChildren(document.querySelector("#agreement code")); document.querySelector("#members").scrollLeft = 40 }`)
	selectedRoot := p.page.MustElement("#agreement code").MustText()
	p.showNextBlock()
	p.expectValue(`getSelection().toString()`, selectedRoot)
	p.expectValue(`document.querySelector("#members").scrollLeft`, "40")
	p.expectValue(`document.documentElement.scrollWidth <= innerWidth`, "true")
	p.saveScreenshot("phone")
	p.page.MustEval(`() => getSelection().removeAllRanges()`)
	p.waitForText("#agreement:not(.paused) .number + td", "^0x")
	p.expectValue(`document.querySelector("#agreement td.number").textContent`, fmt.Sprint(p.network.getHeadSlot(), ", segment 1"))

	p.page.MustSetViewport(viewportWidth, viewportHeight, 1, false)
	p.findTimelineLink(39).MustFocus()
	p.page.Keyboard.MustType(input.Tab)
	p.showNextBlock()
	p.page.Keyboard.MustType(input.Enter)
	p.waitForText(".result h2", "^Block at slot 40$")

	p.page.MustElement(".brand").MustClick()
	p.findTimelineLink(50).MustClick()
	p.waitForText(".result h2", "^Block at slot 50$")
	p.expectValue(`location.search.startsWith("?q=slot") && document.querySelectorAll("header").length`, "1")
}

func (p pageTest) checkSearch() {
	id := p.network.submitTransfers(320)
	p.network.AddBlock()
	p.submitSearch(id.String())
	p.waitForText(".result", "(?s)may still be reverted.*included")
	p.waitForText("#page-time", "^as of .* UTC")
	p.network.FinalizeHead()
	p.waitForText(".result", `settled.*account 0 of Bank 0 \(0\).*account 1 of Bank 1 \(1\).*12.34 EUR`)

	p.page.MustElementR(".result a", "^slot").MustClick()
	for _, lastIndex := range []string{"^99$", "^199$", "^299$"} {
		p.waitForText(".result tr:last-child td", lastIndex)
		p.page.MustElement("a[rel=next]").MustClick()
	}
	p.waitForText(".result tr:last-child td", "^319$")
	p.saveScreenshot("block")

	id[len(id)-1] ^= 1
	p.submitSearch(id.String())
	p.waitForText(".result", "No finalized transfer has this id.*Do not pay again")
	p.expectValue(`document.body.textContent.includes("rejected")`, "false")
	p.submitSearch("account 1")
	p.waitForText(".result", `13,948.80 EUR.*Bank 1 \(1\)`)
	p.submitSearch("1,024")
	p.waitForText(".result", "(?s)Account 1024.*No finalized account")
	p.submitSearch("acount 1")
	p.waitForText(".result", "Search for “account 7”")
	p.page.MustElement(".brand").MustClick()
}

func (p pageTest) checkUnreachableNodes() {
	stopNodes := func(firstIndex, stride int) {
		for index := firstIndex; index < mockNodeCount; index += stride {
			_ = p.network.servers[index].Config.Close() // It may be closed already.
		}
	}
	stopNodes(1, 3)
	p.pollUntilText("#verdict.warning", "^Nodes do not answer200 of 600")
	p.pollUntilText("#problems", `Bank 1 \(1\)coot unreachableconnection refused`)
	p.saveScreenshot("unreachable")
	stopNodes(0, 1)
	p.submitSearch("account 1")
	p.waitForText(".result", "No node can answer at the moment")
}
