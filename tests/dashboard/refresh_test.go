//go:build browser

package dashboard_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
)

func TestResultUpdatesAfterItsSelectionEnds(t *testing.T) {
	s, network := shell.New(t), newMockNetwork(t)
	id := network.submitTransfers(1)
	network.AddBlock()
	server := httptest.NewServer(network.board)
	t.Cleanup(server.Close)
	p := pageTest{openBrowser(s, server.URL), network}
	p.pollUntilText("#ready", "600 of 600")
	p.submitSearch(id.String())
	p.waitForText(".result", "may still be reverted")
	p.page.MustWaitLoad().MustEval(`() => getSelection().selectAllChildren(document.querySelector(".result dd"))`)
	network.FinalizeHead()
	p.waitForText(".result.paused", "may still be reverted")
	p.expectValue(`document.body.dataset.refreshMs`, "2000")
	p.page.MustEval(`() => getSelection().removeAllRanges()`)
	p.waitForText(".result", "settled")
}

// Only node 5 holds the transfer, and a search first asks nodes 0 to 2.
func TestOpenResultFollowsAPendingTransferThroughAnOutage(t *testing.T) {
	s := shell.New(t)
	s.Run("devnet up --dir net --detach --nodes 6 --members 6 --validators 60 --accounts 200 --slot-duration 500ms --slots-per-epoch 8 --clients " +
		strings.Join(s.Clients, ","))
	s.RunAtCleanup("devnet down --dir net")
	s.Start("dashboard", "puddlewick dashboard --devnet net --listen 127.0.0.1:0")
	b := openBrowser(s, waitForDashboardURL(s))
	b.waitForText("#verdict", "^Finalizing")
	b.submitSearch(paidUETR)
	b.waitForText(".result", "no payment has been sent through this outbox")
	b.page.MustElement(".brand").MustClick()

	const allNodes = " --dir net --node 0,1,2,3,4,5"
	s.Run("devnet kill --process signer" + allNodes)
	var status sdk.TransferStatus
	s.RunJSON("transfer send --devnet net --from 5 --to 1 --amount 1234 --wait acknowledged --uetr "+paidUETR, &status)
	b.submitSearch(status.ID.String())
	b.waitForText(".result", "(?s)Transfer.*pending")
	b.saveScreenshot("pending")
	b.submitSearch(paidUETR)
	b.waitForText(".result", "(?s)Payment.*pending")
	s.Run("devnet kill --process node" + allNodes)
	b.waitForText(".result", "cannot answer|has not answered")
	s.Run("devnet restart" + allNodes)
	b.waitForText(".result", "the money has moved")
}
