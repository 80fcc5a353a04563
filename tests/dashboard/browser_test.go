//go:build browser

// Package dashboard_test opens the dashboard of real and mock networks in headless Chromium:
//
//	go test -tags browser ./tests/dashboard
//
// It saves screenshots in the directory PUDDLEWICK_SCREENSHOT_DIR, if that is set.
package dashboard_test

import (
	"os"
	"path/filepath"
	"regexp"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"

	"puddlewick.example/puddlewick/tests/shell"
)

const viewportWidth, viewportHeight = 1400, 980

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
	page := rod.New().Context(s.Ctx).WithPanic(fail).ControlURL(controlURL).MustConnect().MustPage().MustSetViewport(viewportWidth, viewportHeight, 1, false)
	// The content security policy reports each inline script and each external asset in this log.
	go page.EachEvent(func(event *proto.LogEntryAdded) {
		if event.Entry.Source != proto.LogLogEntrySourceNetwork { // A test stops the dashboard.
			s.Errorf("browser log=%+v, expected none", event.Entry)
		}
	}, func(event *proto.RuntimeExceptionThrown) {
		s.Errorf("script exception=%+v, expected none", event.ExceptionDetails)
	})()
	return browser{s, page.MustNavigate(url).MustWaitLoad()}
}

// hasText reports whether the text of the first element with selector matches pattern. It is false during a navigation.
func (b browser) hasText(selector, pattern string) bool {
	result, err := b.page.Eval(`selector => document.querySelector(selector)?.textContent ?? ""`, selector)
	return err == nil && regexp.MustCompile(pattern).MatchString(result.Value.Str())
}

func (b browser) waitForText(selector, pattern string) {
	b.Helper()
	b.WaitUntil(selector+" matches "+pattern, func() bool { return b.hasText(selector, pattern) })
}

// expectValue evaluates a JavaScript expression in the page.
func (b browser) expectValue(expression, expected string) {
	b.Helper()
	if actual := b.page.MustEval("() => String(" + expression + ")").Str(); actual != expected {
		b.Errorf("%s=%q, expected %q", expression, actual, expected)
	}
}

func (b browser) submitSearch(query string) {
	b.page.MustElement("header input").MustSelectAllText().MustInput(query).MustType(input.Enter)
}

func (b browser) saveScreenshot(name string) {
	if directory := os.Getenv("PUDDLEWICK_SCREENSHOT_DIR"); directory != "" {
		b.page.MustScreenshot(filepath.Join(directory, name+".png"))
	}
}
