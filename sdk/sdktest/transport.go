package sdktest

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"puddlewick.example/puddlewick/sdk"
)

// URL returns the name under which Network.RoundTrip reaches the node.
func (n *Node) URL() string { return fmt.Sprintf("http://node%d.invalid", n.index) }

// NewClient returns a client of the node that uses no socket, and so works inside testing/synctest.
func (n *Node) NewClient() *sdk.Client {
	client, err := sdk.NewClient(n.URL(), sdk.Options{Transport: n.network})
	if err != nil {
		panic(err)
	}
	return client
}

// NewPool returns a pool of every node, starting with the one at firstIndex. All count as the bank's own.
// transport wraps the network's RoundTrip, or is the network itself.
func (n *Network) NewPool(firstIndex int, transport http.RoundTripper) *sdk.Pool {
	var nodeURLs []string
	for offset := range n.Nodes {
		nodeURLs = append(nodeURLs, n.Nodes[(firstIndex+offset)%len(n.Nodes)].URL())
	}
	verifier := sdk.NewVerifierFromGenesis(n.Chain, n.builder.Origin.State)
	verifier.SetClock(n.GetSlotAt)
	pool, err := sdk.NewPool(nodeURLs, sdk.Options{Transport: transport, GenesisRoot: n.GenesisRoot,
		Verifier: verifier, OwnNodeCount: len(n.Nodes), Archive: n.Archive})
	if err != nil {
		panic(err)
	}
	return pool
}

var errConnectionReset = errors.New("connection reset")

// RoundTrip implements http.RoundTripper for the URLs of the nodes.
func (n *Network) RoundTrip(request *http.Request) (*http.Response, error) {
	var index int
	if _, err := fmt.Sscanf(request.URL.Host, "node%d.invalid", &index); err != nil || index >= len(n.Nodes) {
		return nil, fmt.Errorf("host=%q, expected that of a Node.URL", request.URL.Host)
	}
	if n.Nodes[index].getBehavior().IsPaused {
		<-request.Context().Done()
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	bodyReader, bodyWriter := io.Pipe()
	writer := &pipeResponse{body: bodyWriter, started: make(chan struct{}), response: http.Response{Header: http.Header{}, Body: bodyReader, Request: request}}
	go func() {
		defer func() {
			if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
				panic(cause)
			}
			writer.WriteHeader(0)
			bodyWriter.Close()
		}()
		n.Nodes[index].ServeHTTP(writer, request.Clone(request.Context()))
	}()
	<-writer.started
	if writer.response.StatusCode == 0 {
		return nil, errConnectionReset
	}
	return &writer.response, nil
}

// pipeResponse streams a handler's response. The status 0 means that the handler aborted.
type pipeResponse struct {
	response http.Response
	body     *io.PipeWriter
	start    sync.Once
	started  chan struct{}
}

func (p *pipeResponse) Header() http.Header { return p.response.Header }
func (p *pipeResponse) Flush()              {}

func (p *pipeResponse) WriteHeader(status int) {
	p.start.Do(func() {
		p.response.StatusCode = status
		close(p.started)
	})
}

func (p *pipeResponse) Write(data []byte) (int, error) {
	p.WriteHeader(http.StatusOK)
	return p.body.Write(data)
}

// TransportFunc makes a function an http.RoundTripper.
type TransportFunc func(*http.Request) (*http.Response, error)

// RoundTrip implements http.RoundTripper.
func (f TransportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }
