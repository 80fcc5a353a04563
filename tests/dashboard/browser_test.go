//go:build browser

// Package dashboard_test opens the dashboard of a real devnet in headless Chromium:
//
//	make build && go test -tags browser ./tests/dashboard
//
// It saves screenshots in the directory PUDDLEWICK_SCREENSHOT_DIR, if that is set.
package dashboard_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
)

type browser struct {
	*shell.Shell
	page *rod.Page
}

func openBrowser(s *shell.Shell, url string) browser {
	program, isInstalled := launcher.LookPath()
	if !isInstalled {
		s.Fatal("no browser found, expected Chromium on PATH")
	}
	// The resolver rule keeps Chromium's own background requests on this machine.
	process := launcher.New().Bin(program).Leakless(false).NoSandbox(true).Set("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
	controlURL, err := process.Launch()
	s.Must(err)
	s.Cleanup(func() { process.Kill(); process.Cleanup() })
	fail := func(value any) { s.Fatal(value) }
	page := rod.New().Context(s.Ctx).WithPanic(fail).ControlURL(controlURL).MustConnect().MustPage().MustSetViewport(1400, 980, 1, false)
	// The content security policy reports each script and each external asset in this log.
	go page.EachEvent(func(event *proto.LogEntryAdded) { s.Errorf("browser log=%+v, expected none", event.Entry) })()
	return browser{s, page.MustNavigate(url).MustWaitLoad()}
}

// waitForText waits until an element of the page or of its iframe matches pattern.
func (b browser) waitForText(selector, pattern string) {
	b.Helper()
	b.WaitUntil(selector+" matches "+pattern, func() bool {
		result, err := b.page.Eval(`selector => (frames[0] ?? window).document.querySelector(selector)?.textContent ?? ""`, selector)
		return err == nil && regexp.MustCompile(pattern).MatchString(result.Value.Str())
	})
}

func (b browser) saveScreenshot(name string) {
	if directory := os.Getenv("PUDDLEWICK_SCREENSHOT_DIR"); directory != "" {
		b.page.MustScreenshot(filepath.Join(directory, name+".png"))
	}
}

func TestDashboardShowsFinalitySearchAndStall(t *testing.T) {
	s := shell.New(t)
	s.Run("devnet up --dir net --detach --nodes 6 --members 6 --validators 60 --accounts 200 --slot-duration 500ms --slots-per-epoch 8 --slots-per-checkpoint 1 --clients " + strings.Join(s.Clients, ","))
	s.RunAtCleanup("devnet down --dir net")
	s.Start("dashboard", "puddlewick dashboard --devnet net --listen 127.0.0.1:0")
	s.WaitUntil("the dashboard prints its URL", func() bool { return strings.HasSuffix(s.ReadFile("dashboard.log"), "\n") })
	b := openBrowser(s, strings.Fields(s.ReadFile("dashboard.log"))[1])

	var status sdk.TransferStatus
	s.RunJSON("transfer send --devnet net --from 0 --to 1 --amount 1234 --wait finalized", &status)
	b.page.MustElement("input").MustInput(status.ID.String())
	b.waitForText("#verdict", "^Finalizing")
	b.waitForText("#ready", "6 of 6")
	b.waitForText("#latency", "median")
	b.waitForText("#participation", "% of stake")
	b.waitForText("#timeline", fmt.Sprintf(`Slot %d: finalized, \w+, 1 transfer,`, status.BlockSlot))
	for _, client := range s.Clients {
		b.waitForText("#agreement", fmt.Sprintf(`%s\w+%d agreeing`, client, 6/len(s.Clients)))
	}
	b.saveScreenshot("healthy")
	s.Run("devnet add --dir net --count 1")
	b.waitForText("#ready", "7 of 7")

	// The search field has kept its text while the overview reloaded.
	b.page.MustElement("input").MustType(input.Enter)
	b.waitForText(".result", "settled.*12.34 EUR")
	b.page.MustElementR(".result a", "^slot").MustClick()
	b.waitForText(".result", "(?s)Block at slot.*finalized.*12.34 EUR")
	b.saveScreenshot("block")
	b.page.MustElementR(".result td a", "^1$").MustClick()
	b.waitForText(".result", "(?s)Account 1.*1000000012.34 EUR")
	b.page.MustElement(".brand").MustClick()

	s.Run("devnet kill --dir net --node 3,4,5")
	b.waitForText("#verdict", "^Finality has stalled")
	b.waitForText("#problems", "node 3.*unreachable")
	b.waitForText("#participation", "last certificate for slot")
	b.waitForText("#timeline a.unfinalized", "unfinalized")
	b.waitForText("#timeline a.missed", "no block")
	b.saveScreenshot("stall")
	s.Run("devnet restart --dir net --node 3,4,5")
	b.waitForText("#verdict", "^Finalizing")
}
