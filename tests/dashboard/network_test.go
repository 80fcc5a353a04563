//go:build browser

package dashboard_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/go-rod/rod/lib/input"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/launch/consortium"
	"puddlewick.example/puddlewick/tests/shell"
)

const (
	paidUETR   = "00000000-0000-4000-8000-000000000001"
	unpaidUETR = "00000000-0000-4000-8000-000000000002"
)

func (b browser) checkUETRSearch() {
	b.submitSearch(strings.ToUpper(paidUETR))
	b.waitForText(".result", "(?s)Payment.*settled.*12.34 EUR")
	b.submitSearch(unpaidUETR)
	b.waitForText(".result", "knows no payment with this UETR.*Do not pay again")
}

func waitForDashboardURL(s *shell.Shell) string {
	s.WaitUntil("the dashboard prints its URL", func() bool { return strings.HasSuffix(s.ReadFile("dashboard.log"), "\n") })
	return strings.Fields(s.ReadFile("dashboard.log"))[1]
}

func TestDevnetWithOutbox(t *testing.T) {
	s := shell.New(t)
	s.Run("devnet up --dir net --detach --nodes 6 --members 6 --validators 60 --accounts 200 --slot-duration 500ms --slots-per-epoch 8 --clients " +
		strings.Join(s.Clients, ","))
	s.RunAtCleanup("devnet down --dir net")
	s.Start("dashboard", "puddlewick dashboard --devnet net --listen 127.0.0.1:0")
	b := openBrowser(s, waitForDashboardURL(s))

	b.waitForText("#ready", "6 of 6") // The dashboard has read the metrics, so it counts the next transfer.

	var status sdk.TransferStatus
	s.RunJSON("transfer send --devnet net --from 0 --to 1 --amount 1234 --uetr "+paidUETR, &status)
	b.page.MustElement("input").MustInput(status.ID.String())
	b.waitForText("#verdict", "^Finalizing")
	b.waitForText("#latency", "s median.* 1 transfer")
	b.waitForText("#pending", "transfers0 ")
	b.waitForText("#full", "blocks0 in")
	b.waitForText("#participation", "100.0% of stake")
	b.waitForText("#timeline", fmt.Sprintf(`Slot %d: finalized, \w+, 1 transfer,`, status.BlockSlot))
	for _, client := range s.Clients {
		b.waitForText("#agreement", fmt.Sprintf(`%s\d+(, segment \d+( of view \d)?)?0x\w+%d agreeing`, client, 6/len(s.Clients)))
	}
	s.Run("devnet add --dir net --count 1")
	b.waitForText("#ready", "7 of 7")

	// The search field has kept its text while the overview refreshed.
	b.page.MustElement("input").MustType(input.Enter)
	b.waitForText(".result", "settled.*12.34 EUR")
	b.page.MustElementR(".result a", "^slot").MustClick()
	b.waitForText(".result", "(?s)Block at slot.*finalized.*12.34 EUR")
	b.page.MustElementR(".result td a", "^1$").MustClick()
	b.waitForText(".result", "(?s)Account 1.*1,000,000,012.34 EUR")
	status.ID[len(status.ID)-1] ^= 1
	b.submitSearch(status.ID.String())
	b.waitForText(".result", "No finalized transfer has this id")
	b.checkUETRSearch()
	b.page.MustElement(".brand").MustClick()

	s.Run("devnet kill --dir net --node 3,4,5")
	b.waitForText("#verdict", "^Finality has stalled")
	b.waitForText("#problems", "node 3.*unreachable")
	b.waitForText("#participation", "50.0% of stake")
	b.waitForText("#timeline a.unfinalized", "unfinalized")
	b.waitForText("#timeline a.missed", "no block")
	s.Run("devnet restart --dir net --node 3,4,5")
	b.waitForText("#verdict", "^Finalizing")
}

func TestRealNetworkWithTLSAndGateway(t *testing.T) {
	c := consortium.Launch(t, consortium.Options{NodeCounts: []int{3, 1, 1, 1}})
	online := c.Members[0].GetOnlineFlags()
	c.Run("transfer send --from 0 --to 1 --amount 1234 --key alder/accounts --outbox outbox.db --uetr " + paidUETR + " " + online)
	gatewayAddress := fmt.Sprint("127.0.0.1:", c.ReservePort())
	c.Must(os.WriteFile(c.GetPath("caller.token"), []byte(strings.Repeat("0123456789abcdef", 4)), 0o600))
	c.Start("gateway", fmt.Sprintf("puddlewick gateway --listen %s --caller-token-file caller.token --member 0 --key alder/accounts --outbox gateway.db %s",
		gatewayAddress, online))
	c.WaitUntil("the gateway answers", func() bool {
		_, err := c.Try(fmt.Sprintf("transfer status %s --gateway http://%s --caller-token-file caller.token %s", paidUETR, gatewayAddress, online))
		return err == nil
	})
	dashboardLine := fmt.Sprintf("puddlewick dashboard --listen 127.0.0.1:%d --gateway http://%s --caller-token-file caller.token %s",
		c.ReservePort(), gatewayAddress, online)
	killDashboard := c.Start("dashboard", dashboardLine)
	b := openBrowser(c.Shell, waitForDashboardURL(c.Shell))
	b.waitForText("#ready", "3 of 3")
	b.checkUETRSearch()
	b.page.MustElement(".brand").MustClick()

	birch, cedar := c.Members[1].Nodes[0], c.Members[2].Nodes[0]
	birch.KillSigner()
	b.waitForText("#verdict.warning", `^Finality is at risk.*from "birch"\.`)
	cedar.KillSigner()
	b.waitForText("#verdict.bad", `^Finality has stalled.*from "birch", "cedar"\.`)
	b.saveScreenshot("stall")
	birch.StartSigner()
	cedar.StartSigner()
	b.waitForText("#verdict.good", "^Finalizing")

	killDashboard()
	b.waitForText(".stale #stale", "The dashboard does not answer")
	killDashboard = c.Start("dashboard", dashboardLine+" --token-file "+c.Members[1].TokenPath)
	b.waitForText("body:not(.stale) #problems", "it refuses the token")
	killDashboard()
	c.Start("dashboard", dashboardLine)
	b.waitForText("body:not(.stale) #verdict", "^Finalizing")
}
