package dashboard

import (
	"bytes"
	"context"
	_ "embed" // For the templates, the style sheet and the script.
	"html/template"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// contentPolicy has the browser refuse every inline script and every other origin.
const contentPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'; " +
	"form-action 'self'; base-uri 'none'"

const (
	overviewRefreshMs = 1000
	searchRefreshMs   = 2000
	// maxPollDuration covers a poll in which each of its steps times out.
	maxPollDuration = 7 * requestTimeout
	// searchTimeout lets a search pass two nodes that hang.
	searchTimeout = 3 * requestTimeout
	// navigationTimeout bounds the search for which a user waits. The page's refresh repeats it with the full timeout.
	navigationTimeout = 4 * time.Second
	// responseTimeout is how long the page waits for the dashboard, beyond the time that a search may take.
	responseTimeout = 5 * time.Second
)

var (
	//go:embed page.html
	templateText string
	//go:embed style.css
	styleSheet []byte
	//go:embed refresh.js
	refreshScript []byte
	templates     = template.Must(template.New("").Parse(templateText))
)

// page is the input of the page template. It has either Cards or Overview.
type page struct {
	Query, GenesisRoot, Time string
	IsDevelopment            bool
	// RefreshMs is 0 for content that cannot change.
	RefreshMs int
	// TimeoutMs is the timeout of a refresh.
	TimeoutMs int64
	// StaleCause is empty if the content is current.
	StaleCause string
	Cards      []card
	Overview   template.HTML
}

func renderTemplate(name string, input any) ([]byte, error) {
	var output bytes.Buffer
	err := templates.ExecuteTemplate(&output, name, input)
	return output.Bytes(), err
}

// ServeHTTP implements http.Handler.
func (d *Dashboard) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	if !isHostAllowed(request) {
		http.Error(writer, "expected localhost or a loopback address in the Host header", http.StatusForbidden)
		return
	}
	var body []byte
	var err error
	switch request.URL.Path {
	case "/":
		header.Set("Content-Type", "text/html; charset=utf-8")
		ctx := request.Context()
		if request.Header.Get("Sec-Fetch-User") == "?1" {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, navigationTimeout)
			defer cancel()
		}
		body, err = renderTemplate("page", d.buildPage(ctx, request.URL.Query(), time.Now()))
	case "/style.css":
		header.Set("Content-Type", "text/css; charset=utf-8")
		body = styleSheet
	case "/refresh.js":
		header.Set("Content-Type", "text/javascript; charset=utf-8")
		body = refreshScript
	default:
		http.NotFound(writer, request)
		return
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = writer.Write(body) // The browser may have disconnected.
}

func (d *Dashboard) buildPage(ctx context.Context, parameters url.Values, now time.Time) page {
	latest := d.latest.Load()
	result := page{
		Query: strings.TrimSpace(parameters.Get("q")), GenesisRoot: abbreviateRoot(d.network.GenesisRoot),
		IsDevelopment: d.network.Config.IsDevelopment, Time: formatTime(now), TimeoutMs: responseTimeout.Milliseconds(),
	}
	if result.Query == "" {
		result.Overview, result.Time, result.RefreshMs = latest.overview, formatTime(latest.startTime), overviewRefreshMs
		result.StaleCause = latest.explainStaleness(now)
		return result
	}
	pageNumber, _ := strconv.Atoi(parameters.Get("page")) // An invalid number selects the nearest page.
	timeout := searchTimeout
	if _, _, isUETR := parseUETRQuery(normalizeQuery(result.Query)); isUETR {
		timeout += lookupTimeout
	}
	result.TimeoutMs += timeout.Milliseconds()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s := searcher{
		ctx: ctx, config: d.network.Config, core: latest.core, clients: latest.searchClients, allClients: latest.allClients,
		forkBlocks: latest.forkBlocks, timelineRoots: latest.timelineRoots, findPayment: d.findPayment, pageNumber: pageNumber,
	}
	result.Cards = s.findCards(result.Query)
	for index, found := range result.Cards {
		if found.canChange {
			result.RefreshMs, result.Cards[index].Warning = searchRefreshMs, latest.searchWarning
		}
	}
	return result
}

func (p *publication) explainStaleness(now time.Time) string {
	switch {
	case p.pollErr != nil:
		return "The dashboard cannot poll the nodes: " + p.pollErr.Error()
	case now.Sub(p.endTime) > 2*p.pollInterval+maxPollDuration:
		return "The dashboard's polls have stopped."
	}
	return ""
}

// isHostAllowed keeps other web sites from reading a dashboard on loopback through DNS rebinding, as API-AUTH-1 does.
func isHostAllowed(request *http.Request) bool {
	if address, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr); isTCP && !address.IP.IsLoopback() {
		return true
	}
	return sdk.IsLoopback((&url.URL{Host: request.Host}).Hostname())
}
