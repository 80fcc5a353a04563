package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

// pipeListener accepts connections in memory, so that a test can use simulated time.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	connection, isOpen := <-l
	if !isOpen {
		return nil, net.ErrClosed
	}
	return connection, nil
}

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// startServer requires that Serve returns expectedError, which may be nil, by the end of the test.
func (f *fixture) startServer(listener net.Listener, expectedError error) {
	serverError := make(chan error, 1)
	go func() { serverError <- f.Serve(f.t.Context(), listener) }()
	f.t.Cleanup(func() {
		if err := <-serverError; !errors.Is(err, expectedError) {
			f.t.Errorf("Serve returned error=%v, expected %v", err, expectedError)
		}
	})
}

// connectHTTP2 returns a client with one unencrypted HTTP/2 connection.
func (f *fixture) connectHTTP2() *http.Client {
	listener := make(pipeListener)
	f.t.Cleanup(func() { time.Sleep(time.Minute) }) // Simulated. It ends the connection's timers.
	f.startServer(listener, nil)
	transport := &http.Transport{MaxConnsPerHost: 1, Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		listener <- server
		return client, nil
	}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	f.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func checkPost(t *testing.T, client *http.Client, url string, body io.Reader, expectedStatus int, expectedText string) {
	t.Helper()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, url, body)
	request.RequestURI = ""
	request.Header.Set("Authorization", "Bearer "+callerToken)
	response, err := client.Do(request)
	if err != nil {
		t.Error(err)
		return
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus || !strings.Contains(string(content), expectedText) {
		t.Errorf("status=%d body=%s error=%v, expected %d and %q", response.StatusCode, content, err, expectedStatus, expectedText)
	}
}

func TestHTTP2IsServedByXNet(t *testing.T) {
	certificateSource := httptest.NewUnstartedServer(nil)
	certificateSource.EnableHTTP2 = true
	certificateSource.StartTLS()
	defer certificateSource.Close()
	for _, scheme := range []string{"http", "https"} {
		f := newFixture(t, sdktest.NewNetwork(1, 1), 0, defaultLimits)
		f.router.HandleFunc("/stack", func(writer http.ResponseWriter, _ *http.Request) { writeData(writer, string(debug.Stack())) })
		listener, err := Listen("127.0.0.1:0", "", "", DefaultLimits)
		requireNoError(t, err)
		transport := certificateSource.Client().Transport.(*http.Transport).Clone()
		if scheme == "https" {
			listener = tls.NewListener(listener, certificateSource.TLS)
		} else {
			transport = &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetUnencryptedHTTP2(true)
		}
		f.startServer(listener, nil)
		checkPost(t, &http.Client{Transport: transport}, scheme+"://"+listener.Addr().String()+"/stack", nil, 200, "golang.org/x/net/http2.")
		transport.CloseIdleConnections()
	}
}

const dryRunURL = "http://gateway/v1/payment-files?dry_run=true"

func formatLargeMessage() string {
	return formatMessage("<GrpHdr>", strings.Repeat("<!-- padding -->", 1<<17)+"<GrpHdr>")
}

func TestWaitingUploadsNeitherBlockTheirConnectionNorTimeOut(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 0, defaultLimits)
		client := f.connectHTTP2()
		requireNoError(t, f.largeFilePermits.Acquire(t.Context(), maxLargeFileCount))
		const uploadCount = 20
		completions := make(chan struct{}, uploadCount+1)
		postFile := func(content string) {
			checkPost(t, client, dryRunURL, strings.NewReader(content), 200, "")
			completions <- struct{}{}
		}
		largeMessage := formatLargeMessage()
		for range uploadCount {
			go postFile(largeMessage)
			synctest.Wait()
		}
		go postFile(formatMessage())
		time.Sleep(2 * transferTimeout)
		if len(completions) != 1 {
			t.Errorf("%d uploads have ended, expected only the small one", len(completions))
		}
		f.largeFilePermits.Release(maxLargeFileCount)
		for range uploadCount + 1 {
			<-completions
		}
	})
}

func TestUploadTimesOutOnlyWithoutProgress(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		client := newFixture(t, network, 0, defaultLimits).connectHTTP2()
		for interval, expectedStatus := range map[time.Duration]int{transferTimeout / 3: 200, transferTimeout * 2: 503} {
			reader, writer := io.Pipe()
			go func() {
				content := strings.NewReader(formatLargeMessage())
				for range 4 {
					if _, err := io.CopyN(writer, content, minProgressBytes); err != nil {
						return
					}
					time.Sleep(interval)
				}
				_, err := io.Copy(writer, content)
				writer.CloseWithError(err)
			}()
			checkPost(t, client, dryRunURL, reader, expectedStatus, "")
		}
	})
}
