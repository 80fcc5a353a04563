package dashboard

import (
	"bytes"
	_ "embed" // For the templates and the style sheet.
	"html/template"
	"net"
	"net/http"
	"net/url"
	"strings"

	"puddlewick.example/puddlewick/sdk"
)

// contentPolicy has the browser refuse every script and every other origin.
const contentPolicy = "default-src 'none'; style-src 'self'; img-src data:; frame-src 'self'; frame-ancestors 'self'; form-action 'self'; base-uri 'none'"

var (
	//go:embed page.html
	templateText string
	//go:embed style.css
	styleSheet []byte
	templates  = template.Must(template.New("").Parse(templateText))
)

// frame is the input of the page template. The overview reloads in an iframe, so that the search field keeps its text.
type frame struct {
	Query, GenesisRoot string
	IsDevelopment      bool
	Cards              []card
}

func render(name string, input any) ([]byte, error) {
	var page bytes.Buffer
	err := templates.ExecuteTemplate(&page, name, input)
	return page.Bytes(), err
}

// ServeHTTP implements http.Handler.
func (d *Dashboard) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Cache-Control", "no-store")
	if !isHostAllowed(request) {
		http.Error(writer, "expected localhost or a loopback address in the Host header", http.StatusForbidden)
		return
	}
	var body []byte
	var err error
	switch latest := d.latest.Load(); request.URL.Path {
	case "/":
		input := frame{Query: strings.TrimSpace(request.URL.Query().Get("q")), GenesisRoot: abbreviateRoot(d.network.GenesisRoot), IsDevelopment: d.network.Config.IsDevelopment}
		if input.Query != "" {
			s := searcher{ctx: request.Context(), config: d.network.Config}
			if latest != nil {
				s.clients = latest.searchClients
			}
			input.Cards = s.search(input.Query)
		}
		body, err = render("page", input)
	case "/overview":
		if latest == nil {
			body, err = render("loading", nil)
		} else {
			body = latest.page
		}
	case "/style.css":
		header.Set("Content-Type", "text/css; charset=utf-8")
		header.Set("Cache-Control", "max-age=600")
		body = styleSheet
	default:
		http.NotFound(writer, request)
		return
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = writer.Write(body) // The browser may have left.
}

// isHostAllowed keeps other web sites from reading a dashboard on loopback through DNS rebinding, as API-AUTH-1 does.
func isHostAllowed(request *http.Request) bool {
	if address, isTCP := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr); isTCP && !address.IP.IsLoopback() {
		return true
	}
	return sdk.IsLoopback((&url.URL{Host: request.Host}).Hostname())
}
